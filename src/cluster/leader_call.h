#pragma once

#include "cluster/cluster_view.h"
#include "rpc/rpc_client.h"

namespace gyrefs::cluster {

// Makes one call to a service of the member that `view` names as the leader. The requests that find the
// cluster manager without a view go through LeaderClient.
template <typename Reply, typename Request>
Task<Result<Reply>> call_leader(rpc::RpcClient& rpc, const ClusterView& view, const Request& request,
                                Duration timeout = Duration::max()) {
  const Member* leader = view.find_active_member(view.leader);
  if (leader == nullptr) co_return make_error(ClusterError::kUnreachable, "the cluster has no leader");
  // A server refuses a call that names its incarnation unless the caller is a member.
  const Incarnation target = rpc.get_incarnation() == kNoIncarnation ? kNoIncarnation : view.leader;
  co_return co_await rpc.call<Reply>({leader->address, target}, request, {.timeout = timeout});
}

}  // namespace gyrefs::cluster
