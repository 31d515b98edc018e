#pragma once

#include <set>

#include "base/range.h"
#include "base/result.h"
#include "token/token.h"

namespace gyrefs::proto {
class TokenStreamMessage;
}  // namespace gyrefs::proto

namespace gyrefs::token {
enum class MessageType : uint8_t {
  // From a client.
  kClaim,         // The sender holds `range` in `mode` from an earlier server.
  kSynchronized,  // All claims for `shard_index` have been sent.
  kAcquire,       // Answered with kGrant, kDeny or kLocated.
  kCancel,        // Asks for kDeny if request `request_id` still waits.
  kRelease,       // The sender holds at most `mode` on `range`.
  kRefuseRevoke,  // Answers kRevokeIfUnpinned: the token is pinned.
  kStillWaiting,  // Answers kProbe: the sender waits for another process.
  kListHolders,   // Answered with kHolders: those with at least `mode` above `range.begin`.
  kFindConflict,  // Answered with kConflict.
  kBarrier,       // Answered with kDeny, which shows that earlier releases have taken effect.
  kViewBarrier,   // Answered with kDeny once the server has the view of `shard_epoch`, also during a rebuild.
  kIntentsComplete,  // To any manager: all intents have been sent, and each later one awaits its
                     // confirmation.

  // From a server.
  kSynchronize,  // The sender serves `shard_index` since `shard_epoch`.
  kGrant,
  kDeny,
  kLocated,           // The metanode is `holder`.
  kRevoke,            // Asks for the kRelease of `range` to `mode`.
  kRevokeIfUnpinned,  // Like kRevoke, but may be refused.
  kProbe,             // A revoke of the token is overdue.
  kHolders,
  kConflict,  // The conflicting lock, or `mode` kNone.

  // In both directions.
  kCloseCheck,  // Asks the node of `owner` to release its locks if it is closed. Answered with kCloseCheck.
  kIntent,  // To the manager `holder`: no lock on the file exceeds `mode`. Echoed unless `request_id` is 0.
  kDeadlockProbe,  // From a client: `owner` waits for this lock. From a server: a request waits for `owner`.
};

// What kAcquire does about conflicts. Locks use kWait, kIfUncontended and kReclaim, which is granted only
// from a revocable lock of `owner` in one of the expelled incarnations `holders`.
enum class AcquirePolicy : uint8_t { kWait, kIfUncontended, kIfUnpinned, kLocate, kReclaim };

// See DeadlockDetector.
struct DeadlockProbe {
  // The request that has started the probe.
  Incarnation initiator = kNoIncarnation;
  uint64_t wait_id = 0;
  WallTime start_time = 0;
  uint64_t round = 0;
  // Identifies the sequence of requests that the probe has passed.
  uint64_t path_hash = 0;
  // An earlier probe of the request has returned, so a request on this path is about to fail.
  bool has_seen_cycle = false;
  // Nonzero if a request of an earlier cycle has got another holder. Each later request then probes at once.
  uint64_t trigger_id = 0;
};

// A message of the token protocol or of the lock protocol.
struct TokenMessage {
  TokenKey get_key() const { return {inode, kind}; }
  // Returns a message with the same token or lock owner and the same request_id.
  TokenMessage make_reply(MessageType reply_type) const;

  MessageType type{};
  InodeId inode = 0;
  TokenKind kind{};
  TokenMode mode = TokenMode::kNone;
  Range range;
  uint64_t request_id = 0;
  AcquirePolicy policy{};
  // kGrant: how many of the client's messages the server had processed.
  uint64_t processed_count = 0;
  Incarnation holder = kNoIncarnation;
  std::set<Incarnation> holders;

  LockFamily family{};
  uint64_t owner = 0;
  uint32_t process_id = 0;
  // The owner may be an open file description.
  bool is_description_lock = false;
  DeadlockProbe probe;

  uint32_t shard_index = 0;
  Epoch shard_epoch = 0;
};

void encode_message(const TokenMessage& message, proto::TokenStreamMessage& encoded);
// Fails with EINVAL if a field is out of range.
Result<TokenMessage> decode_message(const proto::TokenStreamMessage& encoded);

// Returns a hash whose every bit depends on every bit of `value` (the SplitMix64 finalizer).
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

constexpr size_t get_shard_index(InodeId inode, size_t shard_count) { return mix_bits(inode) % shard_count; }

}  // namespace gyrefs::token
