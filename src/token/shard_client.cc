#include "token/shard_client.h"

#include "base/check.h"

namespace gyrefs::token {

ShardClient::ShardClient(const Environment& environment, cluster::Membership& membership,
                         rpc::RpcServer& server, StreamEndpoint endpoint, Handler& handler)
    : membership_(membership),
      handler_(handler),
      shards_(membership.get_view().token_shards),
      streams_(environment, membership, server, endpoint,
               std::bind_front(&ShardClient::receive_message, this)),
      tasks_(environment.tasks) {
  GYREFS_CHECK(!shards_.empty());
  tasks_.spawn(watch_view());
}

uint64_t ShardClient::send(TokenMessage message) {
  const Incarnation server = get_server(message.inode);
  return streams_.send(server, std::move(message));
}

Task<> ShardClient::watch_view() {
  while (true) {
    streams_.remove_inactive_peers();
    for (size_t index = 0; index < shards_.size(); ++index) {
      adopt_shard(index, membership_.get_view().token_shards.at(index));
    }
    co_await membership_.get_view_condition().wait();
  }
}

void ShardClient::adopt_shard(size_t shard_index, cluster::TokenShard shard) {
  if (shard.epoch <= shards_[shard_index].epoch) return;
  shards_[shard_index] = shard;
  handler_.report_shard(shard_index);
}

void ShardClient::receive_message(Incarnation server, const TokenMessage& message) {
  if (message.type != MessageType::kSynchronize) {
    if (message.type == MessageType::kIntent || !GYREFS_GUARD(old_token_server) ||
        get_server(message.inode) == server)
      handler_.handle_message(message);
  } else if (message.shard_index < shards_.size()) {
    adopt_shard(message.shard_index, {server, message.shard_epoch});
    // A server that has already lost the shard has received no claims, and must not complete its rebuild.
    if (shards_[message.shard_index].server != server) return;
    streams_.send(server, {.type = MessageType::kSynchronized, .shard_index = message.shard_index});
  }
}

}  // namespace gyrefs::token
