#pragma once

#include "cli/local_cluster/cluster_directory.h"
#include "cli/local_cluster/cluster_settings.h"

// The operations of `gyrefs cluster`. They print their results on standard output.
namespace gyrefs::cli {

// Creates the cluster if `directory` holds none, starts every dead process, and returns when all mounts work.
Status start_cluster(const ClusterDirectory& directory, const ClusterSettings& settings);
Status print_cluster_status(const ClusterDirectory& directory, bool prints_json);
// Fails if the process is alive.
Status restart_process(const ClusterDirectory& directory, const std::string& name);
Status stop_cluster(const ClusterDirectory& directory);
// Stops the cluster, and returns the exit code of `gyrefs fsck`.
Result<int> check_cluster(const ClusterDirectory& directory, bool repairs);

}  // namespace gyrefs::cli
