#include "rpc/rpc_client.h"

#include "rpc/client_channel.h"

namespace gyrefs::rpc {

RpcClient::RpcClient(const Environment& environment, Incarnation incarnation)
    : environment_(environment),
      incarnation_(incarnation),
      client_id_(environment.runtime.get_random_number()),
      tasks_(environment.tasks) {}

RpcClient::~RpcClient() = default;

Task<Status> RpcClient::drain(Address address, Lane lane) {
  co_return (co_await exchange_frames(std::move(address), encode_header({.type = FrameType::kDrain}),
                                      {.lane = lane}))
      .status();
}

Task<Status> RpcClient::ping(Address address, Lane lane, Duration timeout) {
  co_return (co_await exchange_frames(std::move(address), encode_header({.type = FrameType::kPing}),
                                      {.lane = lane, .timeout = timeout}))
      .status();
}

Status RpcClient::get_handshake_error(const Address& address) const {
  const auto entry = handshake_errors_.find(address);
  return entry == handshake_errors_.end() ? Status() : entry->second;
}

TimePoint RpcClient::get_last_reply_time(const Address& address, Lane lane) const {
  const auto entry = channels_.find({address, lane});
  return entry == channels_.end() ? TimePoint::min() : entry->second->get_last_reply_time();
}

Task<Result<std::string>> RpcClient::exchange_frames(Address address, std::string header,
                                                     CallOptions options) {
  if (tasks_.is_cancelled()) co_return make_error(ClusterError::kUnreachable, "the client has shut down");
  if (address.port == 0) co_return make_error(ClusterError::kUnreachable, "the peer has no address");
  PendingCall call;
  call.frame = {std::move(header), std::move(options.payload), options.payload_check};
  CO_RETURN_IF_ERROR(check_frame_size(call.frame));
  get_channel({std::move(address), options.lane}).start_call(call);
  const bool has_timeout = options.timeout != Duration::max();
  co_await call.finished.wait_until(has_timeout ? environment_.runtime.get_time() + options.timeout
                                                : TimePoint::max());
  if (call.is_linked()) co_return make_error(ETIMEDOUT);
  CO_RETURN_IF_ERROR(call.status);
  if (options.reply_payload != nullptr) *options.reply_payload = concatenate_buffers(call.frame.payload);
  co_return std::move(call.frame.header);
}

ClientChannel& RpcClient::get_channel(ChannelKey key) {
  if (const auto entry = channels_.find(key); entry != channels_.end()) return *entry->second;
  auto channel = std::make_unique<ClientChannel>(*this, std::move(key));
  ClientChannel& result = *channel;
  tasks_.spawn(ClientChannel::run(std::move(channel)));
  return result;
}

}  // namespace gyrefs::rpc
