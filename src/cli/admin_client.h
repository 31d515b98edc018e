#pragma once

#include <functional>

#include "cluster/cluster_admin.h"
#include "cluster/leader_call.h"

namespace gyrefs::cli {

// The connections of an administrative command, which is no member of the cluster.
struct AdminClient : Environment {
  rpc::RpcClient& rpc;

  const Environment& get_environment() const { return *this; }
};

// Loads the configuration file, and runs `command` on a new event loop.
Status run_admin_command(const std::string& config_path,
                         const std::function<Task<Status>(AdminClient)>& command);

}  // namespace gyrefs::cli
