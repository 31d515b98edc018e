#include "token/message_streams.h"

#include "proto/token.pb.h"
#include "runtime/backoff.h"

namespace gyrefs::token {
namespace {

constexpr size_t kMaxBatchMessageCount = 1024;

}  // namespace

MessageStreams::MessageStreams(const Environment& environment, cluster::Membership& membership,
                               rpc::RpcServer& server, StreamEndpoint endpoint, Receiver receiver)
    : environment_(environment),
      membership_(membership),
      receiver_(std::move(receiver)),
      service_(environment, server),
      tasks_(environment.tasks) {
  switch (endpoint) {
    case StreamEndpoint::kTokenClient:
      bind_batch_types<proto::TokenClientBatch, proto::TokenServerBatch>();
      break;
    case StreamEndpoint::kTokenServer:
      bind_batch_types<proto::TokenServerBatch, proto::TokenClientBatch>();
      break;
    case StreamEndpoint::kLockClient:
      bind_batch_types<proto::LockClientBatch, proto::LockServerBatch>();
      break;
    case StreamEndpoint::kLockServer:
      bind_batch_types<proto::LockServerBatch, proto::LockClientBatch>();
      break;
  }
}

template <typename Outgoing, typename Incoming>
void MessageStreams::bind_batch_types() {
  exchange_batches_ = &MessageStreams::exchange_batches<Outgoing, Incoming>;
  service_.add_method(this, &MessageStreams::serve_batch<Outgoing, Incoming>);
}

template <typename Outgoing, typename Incoming>
Task<Result<Outgoing>> MessageStreams::serve_batch(const Incoming& request, rpc::CallContext& context) {
  const uint64_t previous_count = get_received_count(context.caller);
  CO_RETURN_IF_ERROR(receive_batch(context.caller, request.batch()));
  Outgoing reply;
  const uint64_t end_sequence = fill_batch(context.caller, *reply.mutable_batch());
  // A call without new messages may be a late duplicate, whose reply is neither read nor requested again.
  Stream& stream = streams_.at(context.caller);
  if (stream.received_count > previous_count) stream.transmitted_count = end_sequence;
  co_return reply;
}

template <typename Outgoing, typename Incoming>
Task<Status> MessageStreams::exchange_batches(Incarnation peer) {
  Outgoing request;
  streams_.at(peer).transmitted_count = fill_batch(peer, *request.mutable_batch());
  CO_ASSIGN_OR_RETURN(const Incoming reply, co_await membership_.call_member<Incoming>(peer, request));
  co_return receive_batch(peer, reply.batch());
}

uint64_t MessageStreams::send(Incarnation peer, TokenMessage message) {
  if (tasks_.is_cancelled() || !is_active(peer)) return 0;
  Stream& stream = streams_[peer];
  stream.unacknowledged.push_back(std::move(message));
  if (!std::exchange(stream.is_transmitting, true)) tasks_.spawn(transmit_messages(peer));
  return stream.get_sent_count() - 1;
}

uint64_t MessageStreams::get_received_count(Incarnation peer) const {
  const auto stream = streams_.find(peer);
  return stream == streams_.end() ? 0 : stream->second.received_count;
}

bool MessageStreams::is_active(Incarnation peer) const {
  return peer != kNoIncarnation && membership_.get_view().get_state(peer) == cluster::MemberState::kActive;
}

void MessageStreams::remove_inactive_peers() {
  std::erase_if(streams_, [&](const auto& entry) { return !is_active(entry.first); });
}

Task<> MessageStreams::transmit_messages(Incarnation peer) {
  // A failed call is repeated even if its messages are acknowledged meanwhile: its reply may have had
  // messages.
  bool has_failed = false;
  Backoff backoff(environment_.runtime, kSlowRetry);
  while (is_active(peer)) {
    Stream& stream = streams_.at(peer);
    if (!has_failed && stream.transmitted_count == stream.get_sent_count()) {
      stream.is_transmitting = false;
      co_return;
    }
    const Status status = co_await (this->*exchange_batches_)(peer);
    has_failed = !status.ok();
    if (!has_failed) continue;
    environment_.count_event("probe_token_batch_retry");
    if (!has_error(status, ClusterError::kUnreachable)) {
      environment_.logger.warn("token batch for incarnation {} failed: {}", peer, status.ToString());
      co_await backoff.wait_for_retry();
    }
  }
}

uint64_t MessageStreams::fill_batch(Incarnation peer, proto::TokenStreamBatch& batch) const {
  const Stream& stream = streams_.at(peer);
  batch.set_first_sequence(stream.acknowledged_count);
  batch.set_received_count(stream.received_count);
  const size_t message_count = std::min(stream.unacknowledged.size(), kMaxBatchMessageCount);
  for (size_t index = 0; index < message_count; ++index) {
    encode_message(stream.unacknowledged[index], *batch.add_messages());
  }
  return stream.acknowledged_count + message_count;
}

Status MessageStreams::receive_batch(Incarnation peer, const proto::TokenStreamBatch& batch) {
  if (!is_active(peer))
    return make_error(ClusterError::kUnreachable, "the sender of a token batch is not an active member");
  Stream& stream = streams_[peer];
  if (batch.first_sequence() > stream.received_count || batch.received_count() > stream.get_sent_count()) {
    return make_error(EINVAL, "first_sequence or received_count of a token batch is ahead of its stream");
  }
  for (; stream.acknowledged_count < batch.received_count(); ++stream.acknowledged_count) {
    stream.unacknowledged.pop_front();
  }
  const auto message_count = static_cast<uint64_t>(batch.messages_size());
  for (uint64_t index = stream.received_count - batch.first_sequence(); index < message_count; ++index) {
    ASSIGN_OR_RETURN(const TokenMessage message, decode_message(batch.messages(static_cast<int>(index))));
    ++stream.received_count;
    receiver_(peer, message);
  }
  return {};
}

}  // namespace gyrefs::token
