#pragma once

#include "rpc/rpc_client.h"

namespace gyrefs::rpc {

// A call that waits for its reply. It lives in the caller's frame, so cancellation withdraws it.
struct PendingCall
    : boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  struct GetId {
    using type = uint64_t;
    uint64_t operator()(const PendingCall& call) const { return call.id; }
  };

  uint64_t id = 0;
  // The request until it is sent, and then the reply.
  Frame frame;
  Status status;
  // Notified when the call is unlinked.
  Condition finished;
};

// One connection of an RpcClient, from the connection attempt to its failure or idle timeout.
class ClientChannel {
 public:
  ClientChannel(RpcClient& client, RpcClient::ChannelKey key);
  ~ClientChannel();

  // Connects, and returns once the channel is closed.
  static Task<> run(std::unique_ptr<ClientChannel> channel);
  void start_call(PendingCall& call);
  TimePoint get_last_reply_time() const { return last_reply_time_; }

 private:
  Task<Status> connect();
  Task<> receive_frames();
  // Returns false after a protocol violation.
  bool handle_frame(Frame frame);
  Task<> monitor_peer();
  // Returns false if the peer has been silent for too long.
  bool check_liveness();
  void send_ping();
  void close(std::string_view reason);

  RpcClient& client_;
  RpcClient::ChannelKey key_;
  const Duration tick_interval_;
  std::unique_ptr<Connection> connection_;
  bool is_established_ = false;
  bool is_closed_ = false;
  Condition closed_;
  // Notified when a call starts or the channel closes.
  Condition activity_;
  uint64_t call_count_ = 0;
  TimePoint last_reply_time_ = TimePoint::min();
  boost::intrusive::set<PendingCall, boost::intrusive::key_of_value<PendingCall::GetId>,
                        boost::intrusive::constant_time_size<false>>
      calls_;

  // Silence is counted in ticks of monitor_peer, so a pause of this process counts as one tick at most.
  bool has_received_frame_ = false;
  // On either lane. Maintained for the bulk lane only.
  bool has_received_pong_ = false;
  int silent_tick_count_ = 0;
  int peer_silent_tick_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace gyrefs::rpc
