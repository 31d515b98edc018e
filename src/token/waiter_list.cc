#include "token/waiter_list.h"

#include <set>

#include "proto/token.pb.h"

namespace gyrefs::token {

Task<Result<std::vector<WaiterDescription>>> list_token_waiters(rpc::RpcClient& client,
                                                                cluster::ClusterView view, Duration timeout) {
  std::set<Incarnation> servers;
  for (const cluster::TokenShard& shard : view.token_shards) {
    if (view.members.contains(shard.server)) servers.insert(shard.server);
  }
  std::vector<WaiterDescription> waiters;
  const proto::ListTokenWaitersRequest request;
  for (const Incarnation server : servers) {
    const rpc::Peer peer{view.members.at(server).address};
    const auto reply =
        co_await client.call<proto::ListTokenWaitersReply>(peer, request, {.timeout = timeout});
    if (!reply.ok()) continue;
    for (const proto::TokenWaiterEntry& entry : reply->waiters()) {
      CO_ASSIGN_OR_RETURN(TokenMessage message, decode_message(entry.request()));
      waiters.push_back({entry.requester(),
                         std::move(message),
                         entry.is_lock(),
                         Duration(entry.wait_nanoseconds()),
                         {entry.holders().begin(), entry.holders().end()}});
    }
  }
  std::ranges::sort(waiters, std::greater(), &WaiterDescription::wait_time);
  co_return waiters;
}

Task<Result<std::vector<HolderDescription>>> list_token_holders(cluster::Membership& membership,
                                                                InodeId inode) {
  const cluster::ClusterView& view = membership.get_view();
  const Incarnation server = view.token_shards[get_shard_index(inode, view.token_shards.size())].server;
  const cluster::Member* member = view.find_active_member(server);
  if (member == nullptr) co_return make_error(ClusterError::kUnavailable, "the token shard has no server");
  proto::ListTokenHoldersRequest request;
  request.set_inode(inode);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await membership.get_rpc_client().call<proto::ListTokenHoldersReply>(
                          {member->address, server}, request));
  std::vector<HolderDescription> holders;
  for (const auto& entry : reply.entries()) {
    CO_ASSIGN_OR_RETURN(const TokenMessage claim, decode_message(entry.claim()));
    holders.push_back({claim.holder, claim.kind, claim.mode, claim.range, entry.range_count()});
  }
  std::ranges::sort(holders, {}, [](const HolderDescription& entry) {
    return std::pair(-static_cast<int>(entry.kind), entry.holder);
  });
  co_return holders;
}

}  // namespace gyrefs::token
