#pragma once

#include "cli/local_cluster/cluster_directory.h"

namespace gyrefs::cli {

// Returns whether `process` is running or paused. Waits for a process that is exiting.
bool is_process_alive(const ClusterProcess& process);

// Starts the dead ones of `processes`, role by role and in parallel within a role, and returns when all of
// them are ready. If one fails, stops those that it started and returns the end of the failed one's log.
Status start_processes(const std::vector<ClusterProcess>& processes);

// Stops nodes, then managers, then block servers, removes the mounts, and removes the protection of their
// directories. A paused process is resumed, and
// one that outlives SIGTERM is killed.
Status stop_processes(const std::vector<ClusterProcess>& processes);

}  // namespace gyrefs::cli
