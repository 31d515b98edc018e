#include "token/token_message.h"

#include "proto/token.pb.h"

namespace gyrefs::token {
namespace {

template <typename Enum>
bool decode_enum(uint32_t value, Enum last, Enum& result) {
  result = static_cast<Enum>(value);
  return value <= static_cast<uint32_t>(last);
}

}  // namespace

TokenMessage TokenMessage::make_reply(MessageType reply_type) const {
  return {.type = reply_type,
          .inode = inode,
          .kind = kind,
          .request_id = request_id,
          .family = family,
          .owner = owner};
}

void encode_message(const TokenMessage& message, proto::TokenStreamMessage& encoded) {
  encoded.set_type(static_cast<uint32_t>(message.type));
  encoded.set_inode(message.inode);
  encoded.set_kind(static_cast<uint32_t>(message.kind));
  encoded.set_mode(static_cast<uint32_t>(message.mode));
  encoded.set_begin(message.range.begin);
  encoded.set_end(message.range.end);
  encoded.set_request_id(message.request_id);
  encoded.set_policy(static_cast<uint32_t>(message.policy));
  encoded.set_processed_count(message.processed_count);
  encoded.set_holder(message.holder);
  encoded.mutable_holders()->Add(message.holders.begin(), message.holders.end());
  encoded.set_family(static_cast<uint32_t>(message.family));
  encoded.set_owner(message.owner);
  encoded.set_process_id(message.process_id);
  encoded.set_shard_index(message.shard_index);
  encoded.set_shard_epoch(message.shard_epoch);
  encoded.set_is_description_lock(message.is_description_lock);
  if (message.type != MessageType::kDeadlockProbe) return;
  proto::LockDeadlockProbe& probe = *encoded.mutable_probe();
  probe.set_initiator(message.probe.initiator);
  probe.set_wait_id(message.probe.wait_id);
  probe.set_start_time(message.probe.start_time);
  probe.set_round(message.probe.round);
  probe.set_path_hash(message.probe.path_hash);
  probe.set_has_seen_cycle(message.probe.has_seen_cycle);
  probe.set_trigger_id(message.probe.trigger_id);
}

Result<TokenMessage> decode_message(const proto::TokenStreamMessage& encoded) {
  TokenMessage message{.inode = encoded.inode(),
                       .range = {encoded.begin(), encoded.end()},
                       .request_id = encoded.request_id(),
                       .processed_count = encoded.processed_count(),
                       .holder = encoded.holder(),
                       .owner = encoded.owner(),
                       .process_id = encoded.process_id(),
                       .is_description_lock = encoded.is_description_lock(),
                       .shard_index = encoded.shard_index(),
                       .shard_epoch = encoded.shard_epoch()};
  if (!decode_enum(encoded.type(), MessageType::kDeadlockProbe, message.type) ||
      !decode_enum(encoded.kind(), TokenKind::kMetanode, message.kind) ||
      !decode_enum(encoded.mode(), TokenMode::kWrite, message.mode) ||
      !decode_enum(encoded.policy(), AcquirePolicy::kReclaim, message.policy) ||
      !decode_enum(encoded.family(), LockFamily::kFlock, message.family)) {
    return make_error(EINVAL, "token message has an unknown type, kind, mode, policy or family");
  }
  const bool raises_mode = message.type == MessageType::kAcquire || message.type == MessageType::kClaim;
  if (raises_mode && (message.mode == TokenMode::kNone || message.range.is_empty())) {
    return make_error(EINVAL, "token request or claim has mode kNone or an empty range");
  }
  const proto::LockDeadlockProbe& probe = encoded.probe();
  message.probe = {probe.initiator(), probe.wait_id(),        probe.start_time(), probe.round(),
                   probe.path_hash(), probe.has_seen_cycle(), probe.trigger_id()};
  message.holders.insert(encoded.holders().begin(), encoded.holders().end());
  return message;
}

}  // namespace gyrefs::token
