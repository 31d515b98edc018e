#include "rpc/client_channel.h"

#include "rpc/handshake.h"
#include "rpc/history_codec.h"

namespace gyrefs::rpc {
namespace {

constexpr int kTicksPerPeerTimeout = 4;
constexpr Duration kIdleTimeout = 60s;

}  // namespace

ClientChannel::ClientChannel(RpcClient& client, RpcClient::ChannelKey key)
    : client_(client),
      key_(std::move(key)),
      tick_interval_(LeaseTiming(client.environment_.config).peer_timeout / kTicksPerPeerTimeout),
      tasks_(client.environment_.runtime) {
  client_.channels_[key_] = this;
}

ClientChannel::~ClientChannel() { close("the client has shut down"); }

Task<> ClientChannel::run(std::unique_ptr<ClientChannel> channel) {
  channel->tasks_.spawn(channel->receive_frames());
  co_await channel->monitor_peer();
  if (channel->connection_ == nullptr) co_return;
  channel->client_.connection_log_.add_receive_error(channel->key_.first.to_string(), *channel->connection_);
}

void ClientChannel::start_call(PendingCall& call) {
  call.id = ++call_count_;
  set_call_id(call.frame.header, call.id);
  calls_.push_back(call);
  if (is_established_) connection_->send(std::move(call.frame));
  activity_.notify_all();
}

Task<Status> ClientChannel::connect() {
  const auto& [address, lane] = key_;
  const Environment& environment = client_.environment_;
  client_.handshake_errors_.erase(address);
  environment.count_event("rpc_connection_attempts");
  CO_ASSIGN_OR_RETURN(connection_, co_await environment.runtime.get_network().connect(address, lane));
  proto::RpcHello hello;
  hello.set_client_id(client_.client_id_);
  hello.set_lane(static_cast<uint32_t>(lane));
  hello.set_connection_number(++client_.connection_count_);
  hello.set_incarnation(client_.incarnation_);
  if (client_.history_ != nullptr) *hello.mutable_history() = encode_history(*client_.history_);
  hello.set_has_priority(client_.has_priority_);
  if (client_.has_priority_) connection_->raise_priority();
  const Status status = co_await authenticate_to_server(environment, *connection_, address, std::move(hello));
  if (!status.ok()) client_.handshake_errors_[address] = status;
  if (has_error(status, EACCES)) {
    client_.connection_log_.add_refusal(
        fmt::format("The handshake with {} failed: {}", address.to_string(), std::string(status.message())));
  }
  co_return status;
}

Task<> ClientChannel::receive_frames() {
  if (const Status status = co_await connect(); !status.ok()) co_return close(std::string(status.message()));
  is_established_ = true;
  client_.silent_peers_.erase(key_.first);
  for (PendingCall& call : calls_) connection_->send(std::move(call.frame));
  // A channel without calls was opened for the keepalives of the bulk lane.
  if (calls_.empty()) send_ping();
  while (std::optional<Frame> frame = co_await connection_->receive()) {
    if (!handle_frame(*std::move(frame))) co_return close("the peer sent a malformed frame");
  }
  close("the connection broke");
}

bool ClientChannel::handle_frame(Frame frame) {
  const auto prefix = decode_prefix(frame.header);
  if (!prefix) return false;
  has_received_frame_ = true;
  if (prefix->type == FrameType::kPong) {
    const auto bulk_channel = client_.channels_.find({key_.first, Lane::kBulk});
    if (bulk_channel != client_.channels_.end()) bulk_channel->second->has_received_pong_ = true;
  } else if (prefix->type != FrameType::kReply) {
    return false;
  }
  const auto call = calls_.find(prefix->call_id);
  if (call == calls_.end()) return true;
  last_reply_time_ = client_.environment_.runtime.get_time();
  if (prefix->error_code != 0) call->status = make_error(prefix->error_code, get_body(frame.header));
  call->frame = std::move(frame);
  call->finished.notify_all();
  calls_.erase(call);
  return true;
}

Task<> ClientChannel::monitor_peer() {
  Runtime& runtime = client_.environment_.runtime;
  while (!is_closed_) {
    co_await closed_.wait_until(runtime.get_time() + tick_interval_);
    if (is_closed_) break;
    if (!check_liveness()) {
      client_.environment_.count_event("probe_rpc_peer_timeout");
      close("the peer does not answer keepalives");
      client_.silent_peers_.insert(key_.first);
      co_return;
    }
    if (!calls_.empty() || silent_tick_count_ > 0) continue;
    const uint64_t idle_call_count = call_count_;
    co_await activity_.wait_until(runtime.get_time() + kIdleTimeout);
    if (call_count_ == idle_call_count) close("the connection is idle");
  }
}

bool ClientChannel::check_liveness() {
  const bool has_received_pong = std::exchange(has_received_pong_, false);
  if (std::exchange(has_received_frame_, false)) {
    silent_tick_count_ = peer_silent_tick_count_ = 0;
    return true;
  }
  ++silent_tick_count_;
  peer_silent_tick_count_ = has_received_pong ? 0 : peer_silent_tick_count_ + 1;
  send_ping();
  // That ping may wait behind payloads, so the control lane shows whether the peer is alive.
  if (key_.second == Lane::kBulk) client_.get_channel({key_.first, Lane::kControl}).send_ping();
  return peer_silent_tick_count_ < kTicksPerPeerTimeout &&
         silent_tick_count_ < kBulkStallTimeout / tick_interval_;
}

void ClientChannel::send_ping() {
  if (is_established_) connection_->send({encode_header({.type = FrameType::kPing})});
}

void ClientChannel::close(std::string_view reason) {
  if (std::exchange(is_closed_, true)) return;
  client_.channels_.erase(key_);
  client_.silent_peers_.erase(key_.first);
  const Status status =
      make_error(ClusterError::kUnreachable, fmt::format("{}: {}", key_.first.to_string(), reason));
  calls_.clear_and_dispose([&](PendingCall* call) {
    call->status = status;
    call->finished.notify_all();
  });
  closed_.notify_all();
  activity_.notify_all();
}

}  // namespace gyrefs::rpc
