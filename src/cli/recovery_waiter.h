#pragma once

#include "fuse/supervisor/supervisor_process.h"

namespace gyrefs::cli {

// The fuse::RecoveryWaiter of the supervisor. It runs an event loop on the calling thread, and logs nothing.
bool block_until_recovered(const std::string& config_path, std::vector<Incarnation> incarnations,
                           const std::stop_token& stop_token);

}  // namespace gyrefs::cli
