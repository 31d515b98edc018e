#include "token/waiter_list.h"

#include <set>

#include "proto/token.pb.h"

namespace gyrefs {

Task<Result<std::vector<WaiterDescription>>> list_token_waiters(RpcClient& client, ClusterView view) {
  std::set<Incarnation> servers;
  for (const TokenShard& shard : view.token_shards) {
    if (view.members.contains(shard.server)) servers.insert(shard.server);
  }
  std::vector<WaiterDescription> waiters;
  const proto::ListTokenWaitersRequest request;
  for (const Incarnation server : servers) {
    const Peer peer{view.members.at(server).address};
    CO_ASSIGN_OR_RETURN(const auto reply, co_await client.call<proto::ListTokenWaitersReply>(peer, request));
    for (const proto::TokenWaiterEntry& entry : reply.waiters()) {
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

}  // namespace gyrefs
