#pragma once

#include <functional>

#include "cluster/cluster_admin.h"

namespace gyrefs::cli {

// The connections of an administrative command, which is no member of the cluster.
struct AdminClient : Environment {
  rpc::RpcClient& rpc;

  const Environment& get_environment() const { return *this; }

  // Calls the leader of `view` once.
  template <typename Reply, typename Request>
  Task<Result<Reply>> call_leader(const cluster::ClusterView& view, const Request& request,
                                  Duration timeout) const {
    const cluster::Member* leader = view.find_active_member(view.leader);
    if (leader == nullptr) co_return make_error(ClusterError::kUnreachable, "the cluster has no leader");
    co_return co_await rpc.call<Reply>(rpc::Peer{leader->address}, request, {.timeout = timeout});
  }
};

// Loads the configuration file, and runs `command` on a new event loop.
Status run_admin_command(const std::string& config_path,
                         const std::function<Task<Status>(AdminClient)>& command);

}  // namespace gyrefs::cli
