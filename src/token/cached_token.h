#pragma once

#include <list>

#include "token/grant_policy.h"
#include "token/mode_ranges.h"
#include "token/token_client.h"

namespace gyrefs::token {

class CachedToken;

// A pin, or a local request for one. Destruction unpins or cancels.
struct PinRequest : ListHook {
  enum class State : uint8_t { kWaiting, kPinned, kDenied };

  PinRequest(TokenMode pin_mode, Range pin_range, AcquirePolicy acquire_policy)
      : mode(pin_mode), range(pin_range), policy(acquire_policy) {}
  PinRequest(const PinRequest&) = delete;
  PinRequest& operator=(const PinRequest&) = delete;
  ~PinRequest();

  TokenMode mode;
  Range range;
  AcquirePolicy policy;
  State state = State::kWaiting;
  // Valid while the request is linked.
  CachedToken* token = nullptr;
  // The unanswered server request that this one waits for, or 0.
  uint64_t request_id = 0;
  // The result of a denied kLocate request.
  Incarnation located_holder = kNoIncarnation;
  Condition finished;
};

// Waits until no part of `range` is being given up.
struct ReleaseWaiter : ListHook {
  Range range;
  Condition finished;
};

// What the tokens of one TokenClient share.
struct TokenCacheContext {
  Environment environment;
  ShardClient& shards;
  RevokeHandler& handler;
  TaskGroup& tasks;
  // Deletes the CachedToken of a key.
  std::function<void(TokenKey)> delete_token;
  uint64_t& request_count;
  uint64_t next_request_id = 1;
  // In ascending order of start_time.
  IntrusiveList<RemoteWait> remote_waits;
};

// The client's state of one TokenKey. Each non-const public method may delete the object.
class CachedToken {
 public:
  CachedToken(TokenCacheContext& context, TokenKey key) : context_(context), key_(key) {}

  // Pins `request` at once if possible, and queues it otherwise.
  void add_request(PinRequest& request);
  // Unpins or cancels `request`.
  void remove_request(PinRequest& request);
  // Starts giving up waiter.range. Returns true if the caller must wait for waiter.finished.
  bool start_release(ReleaseWaiter& waiter);
  void handle_message(const TokenMessage& message);
  // Sends the claims to a new server, and repeats the unanswered requests.
  void report_to_new_server();
  // Advances everything that a change may have unblocked.
  void update();

  bool can_pin(TokenMode mode, Range range) const;
  const ModeRanges& get_held_ranges() const { return held_; }

 private:
  struct ServerRequest {
    TokenMessage message;
    bool is_cancelled = false;
    RemoteWait wait;
  };

  // A running prepare_revoke call.
  struct Revocation {
    Range span;
    TokenMode retained_mode;
    // What was held in the span. It is claimed from a new server until the call returns.
    ModeRanges previously_held;
  };

  void handle_answer(const TokenMessage& answer);
  void handle_revoke(const TokenMessage& revoke);
  void mark_revoked(Range range, TokenMode retained_mode);

  void serve_waiter(PinRequest& waiter);
  void finish_waiter(PinRequest& waiter, PinRequest::State state);
  void send_request(PinRequest& waiter);
  void cancel_if_abandoned(uint64_t request_id);
  void start_revocations(TokenMode retained_mode);
  Task<> run_revocation(std::list<Revocation>::iterator revocation);

  // Considers the pins, and the waiters before `position` (all of them if it is null).
  bool has_local_conflict(TokenMode mode, Range range, const PinRequest* position) const;
  bool has_pin_above(TokenMode mode) const;
  // True if a part of `range` is marked or being lowered to a mode below `mode`.
  bool is_being_revoked(TokenMode mode, Range range) const;
  RangeSet& get_marks(TokenMode retained_mode) {
    return retained_mode == TokenMode::kNone ? revoke_marks_ : downgrade_marks_;
  }
  TokenMessage make_message(MessageType type, TokenMode mode, Range range) const;

  TokenCacheContext& context_;
  TokenKey key_;
  ModeRanges held_;
  // Held ranges that are lowered to kNone, and to kRead, as soon as their pins have drained.
  RangeSet revoke_marks_;
  RangeSet downgrade_marks_;
  std::list<Revocation> revocations_;
  IntrusiveList<PinRequest> pins_;
  IntrusiveList<PinRequest> waiters_;
  IntrusiveList<ReleaseWaiter> release_waiters_;
  std::map<uint64_t, ServerRequest> server_requests_;
  ReleaseLog release_log_;
  UsageHistory any_usage_;
  UsageHistory write_usage_;
};

}  // namespace gyrefs::token
