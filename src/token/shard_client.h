#pragma once

#include "token/message_streams.h"

namespace gyrefs::token {

// Routes a client's messages to the server of each inode's shard, and follows shards to new servers. Messages
// from a shard's earlier servers are discarded (I13).
class ShardClient {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    virtual void handle_message(const TokenMessage& message) = 0;
    // Called when the shard has a new server. Sends its claims, and then repeats its unanswered requests.
    virtual void report_shard(size_t shard_index) = 0;
  };

  ShardClient(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
              StreamEndpoint endpoint, Handler& handler);

  // Returns the sequence number of the message in the stream to the shard's server.
  uint64_t send(TokenMessage message);
  // For the messages of IntentClient, which belong to no shard.
  void send_to_manager(Incarnation manager, TokenMessage message) {
    streams_.send(manager, std::move(message));
  }
  Incarnation get_server(InodeId inode) const { return shards_[get_shard_index(inode)].server; }
  size_t get_shard_count() const { return shards_.size(); }
  size_t get_shard_index(InodeId inode) const { return token::get_shard_index(inode, shards_.size()); }

 private:
  Task<> watch_view();
  void adopt_shard(size_t shard_index, cluster::TokenShard shard);
  void receive_message(Incarnation server, const TokenMessage& message);

  cluster::Membership& membership_;
  Handler& handler_;
  std::vector<cluster::TokenShard> shards_;
  MessageStreams streams_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::token
