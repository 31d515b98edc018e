#pragma once

#include "fuse/supervisor/supervisor_process.h"

namespace gyrefs::cli {

// The fuse::ClusterTaskRunner of the supervisor. It runs an event loop on the calling thread, and logs
// nothing.
bool run_cluster_task(const std::string& config_path, const fuse::ClusterTaskFactory& make_task,
                      const std::stop_token& stop_token);

}  // namespace gyrefs::cli
