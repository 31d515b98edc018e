#pragma once

#include <deque>
#include <functional>
#include <map>

#include "cluster/membership.h"
#include "token/token_message.h"

namespace gyrefs::proto {
class TokenStreamBatch;
}  // namespace gyrefs::proto

namespace gyrefs::token {
enum class StreamEndpoint : uint8_t { kTokenClient, kTokenServer, kLockClient, kLockServer };

// One message stream to, and one from, the opposite endpoint of each peer. Messages are delivered exactly
// once and in order, for as long as both members are active. Each call carries a batch, and its reply carries
// a batch of the opposite stream.
class MessageStreams {
 public:
  using Receiver = std::function<void(Incarnation peer, const TokenMessage& message)>;

  MessageStreams(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
                 StreamEndpoint endpoint, Receiver receiver);

  // Returns the zero-based sequence number of the message. Discards it if `peer` is not active.
  uint64_t send(Incarnation peer, TokenMessage message);
  // Includes the message that is being delivered.
  uint64_t get_received_count(Incarnation peer) const;
  bool is_active(Incarnation peer) const;
  void remove_inactive_peers();

 private:
  struct Stream {
    uint64_t get_sent_count() const { return acknowledged_count + unacknowledged.size(); }

    std::deque<TokenMessage> unacknowledged;
    uint64_t acknowledged_count = 0;
    // Messages before this one need no new call: they were in a call or a reply, and calls are retried.
    uint64_t transmitted_count = 0;
    uint64_t received_count = 0;
    bool is_transmitting = false;
  };

  template <typename Outgoing, typename Incoming>
  void bind_batch_types();
  template <typename Outgoing, typename Incoming>
  Task<Result<Outgoing>> serve_batch(const Incoming& request, rpc::CallContext& context);
  template <typename Outgoing, typename Incoming>
  Task<Status> exchange_batches(Incarnation peer);

  Task<> transmit_messages(Incarnation peer);
  // Starts at the first unacknowledged message. Returns the sequence number after the batch's last message.
  uint64_t fill_batch(Incarnation peer, proto::TokenStreamBatch& batch) const;
  Status receive_batch(Incarnation peer, const proto::TokenStreamBatch& batch);

  Environment environment_;
  cluster::Membership& membership_;
  Receiver receiver_;
  Task<Status> (MessageStreams::*exchange_batches_)(Incarnation) = nullptr;
  std::map<Incarnation, Stream> streams_;
  rpc::RpcService service_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::token
