#include "token/cached_token.h"

#include "base/invariant.h"

namespace gyrefs::token {

PinRequest::~PinRequest() {
  if (is_linked()) token->remove_request(*this);
}

void CachedToken::add_request(PinRequest& request) {
  request.token = this;
  waiters_.push_back(request);
  serve_waiter(request);
  if (request.state == PinRequest::State::kDenied) update();
}

void CachedToken::remove_request(PinRequest& request) {
  request.unlink();
  if (context_.tasks.is_cancelled()) return;
  if (request.request_id != 0) cancel_if_abandoned(request.request_id);
  update();
}

bool CachedToken::start_release(ReleaseWaiter& waiter) {
  mark_revoked(waiter.range, TokenMode::kNone);
  release_waiters_.push_back(waiter);
  update();
  return waiter.is_linked();
}

void CachedToken::handle_message(const TokenMessage& message) {
  if (message.type == MessageType::kRevoke || message.type == MessageType::kRevokeIfUnpinned) {
    handle_revoke(message);
  } else {
    handle_answer(message);
  }
  update();
}

void CachedToken::report_to_new_server() {
  const TokenMessage claim = make_message(MessageType::kClaim, {}, {});
  held_.send_claims(context_.shards, claim);
  for (const Revocation& revocation : revocations_)
    if (GYREFS_GUARD(claim_during_revoke)) revocation.previously_held.send_claims(context_.shards, claim);
  server_requests_.clear();
  for (PinRequest& waiter : waiters_) waiter.request_id = 0;
  release_log_.clear();
  update();
}

void CachedToken::update() {
  if (context_.tasks.is_cancelled()) return;
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    PinRequest& waiter = *entry++;
    if (waiter.request_id == 0) serve_waiter(waiter);
  }
  start_revocations(TokenMode::kNone);
  start_revocations(TokenMode::kRead);
  release_waiters_.remove_and_dispose_if(
      [&](const ReleaseWaiter& waiter) { return !is_being_revoked(TokenMode::kRead, waiter.range); },
      [](ReleaseWaiter* waiter) { waiter->finished.notify_all(); });
  if (!server_requests_.empty()) return;
  release_log_.clear();
  if (held_.is_empty() && revocations_.empty() && waiters_.empty() && pins_.empty())
    context_.delete_token(key_);
}

bool CachedToken::can_pin(TokenMode mode, Range range) const {
  return held_.get_ranges(mode).contains(range) && !is_being_revoked(mode, range) &&
         !has_local_conflict(mode, range, nullptr);
}

void CachedToken::handle_answer(const TokenMessage& answer) {
  if (server_requests_.erase(answer.request_id) == 0) return;
  if (answer.type == MessageType::kGrant) {
    ModeRanges granted = release_log_.apply_to_grant(context_.environment, answer);
    for (const Revocation& revocation : revocations_)
      if (GYREFS_GUARD(grant_during_revoke)) granted.lower_mode(revocation.span, revocation.retained_mode);
    held_.merge(granted);
  }
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    PinRequest& waiter = *entry++;
    if (waiter.request_id != answer.request_id) continue;
    waiter.request_id = 0;
    waiter.located_holder = answer.holder;
    if (answer.type != MessageType::kGrant && waiter.policy != AcquirePolicy::kWait) {
      finish_waiter(waiter, PinRequest::State::kDenied);
    }
  }
}

// A range that is not held needs no answer: its release is already on the way to the server.
void CachedToken::handle_revoke(const TokenMessage& revoke) {
  if (revoke.mode == TokenMode::kWrite) return;
  const bool is_pinned = has_pin_above(revoke.mode);
  if (revoke.type == MessageType::kRevokeIfUnpinned && is_pinned) {
    context_.shards.send(revoke.make_reply(MessageType::kRefuseRevoke));
    return;
  }
  const Environment& environment = context_.environment;
  UsageHistory& usage = revoke.mode == TokenMode::kNone ? any_usage_ : write_usage_;
  const bool is_idle =
      !is_pinned && usage.record_revoke(environment.config.token_policy, environment.runtime.get_time());
  mark_revoked(is_idle ? kWholeRange : revoke.range, revoke.mode);
}

void CachedToken::mark_revoked(Range range, TokenMode retained_mode) {
  for (const Range& held : held_.get_ranges_above(retained_mode).get_ranges(range))
    get_marks(retained_mode).insert(held);
}

// A request goes to the server only when nothing local blocks it, so that its grant can be pinned on arrival.
void CachedToken::serve_waiter(PinRequest& waiter) {
  if (has_local_conflict(waiter.mode, waiter.range, &waiter)) {
    if (waiter.policy != AcquirePolicy::kWait) finish_waiter(waiter, PinRequest::State::kDenied);
  } else if (is_being_revoked(waiter.mode, waiter.range)) {
    if (waiter.policy == AcquirePolicy::kIfUncontended) finish_waiter(waiter, PinRequest::State::kDenied);
  } else if (held_.get_ranges(waiter.mode).contains(waiter.range)) {
    finish_waiter(waiter, PinRequest::State::kPinned);
  } else {
    send_request(waiter);
  }
}

void CachedToken::finish_waiter(PinRequest& waiter, PinRequest::State state) {
  waiter.unlink();
  waiter.state = state;
  waiter.finished.notify_all();
  if (state != PinRequest::State::kPinned) return;
  pins_.push_back(waiter);
  if (key_.kind != TokenKind::kData) return;
  const TimePoint now = context_.environment.runtime.get_time();
  any_usage_.record_use(now);
  if (waiter.mode == TokenMode::kWrite) write_usage_.record_use(now);
}

void CachedToken::send_request(PinRequest& waiter) {
  // Each rank of a job asks for the same optional read token, and none relies on a denial.
  const bool can_share = waiter.policy == AcquirePolicy::kWait || waiter.policy == AcquirePolicy::kLocate ||
                         (waiter.policy == AcquirePolicy::kIfUncontended && waiter.mode == TokenMode::kRead);
  for (const auto& [id, request] : server_requests_) {
    if (can_share && !request.is_cancelled && request.message.policy == waiter.policy &&
        request.message.mode >= waiter.mode && request.message.range.contains(waiter.range)) {
      waiter.request_id = id;
      return;
    }
  }
  waiter.request_id = context_.next_request_id++;
  ServerRequest& request = server_requests_[waiter.request_id];
  request.message = make_message(MessageType::kAcquire, waiter.mode, waiter.range);
  request.message.request_id = waiter.request_id;
  request.message.policy = waiter.policy;
  request.wait.start_time = context_.environment.runtime.get_time();
  request.wait.key = key_;
  context_.remote_waits.push_back(request.wait);
  ++context_.request_count;
  context_.shards.send(request.message);
}

// A cancelled request stays unanswered until kDeny or its grant arrives.
void CachedToken::cancel_if_abandoned(uint64_t request_id) {
  if (std::ranges::find(waiters_, request_id, &PinRequest::request_id) != waiters_.end()) return;
  ServerRequest& request = server_requests_.at(request_id);
  request.is_cancelled = true;
  context_.shards.send(request.message.make_reply(MessageType::kCancel));
}

// The marked ranges are split around pins, so that no part waits for the pins of another part.
void CachedToken::start_revocations(TokenMode retained_mode) {
  if (get_marks(retained_mode).is_empty()) return;
  RangeSet busy;
  for (const PinRequest& pin : pins_) {
    if (pin.mode > retained_mode) busy.insert(pin.range);
  }
  for (const Revocation& revocation : revocations_) busy.insert(revocation.span);
  const auto can_span_gap = [&](Range gap) {
    const auto is_requested = [&](const auto& entry) { return entry.second.message.range.overlaps(gap); };
    return !busy.overlaps(gap) && !held_.get_ranges_above(retained_mode).overlaps(gap) &&
           std::ranges::none_of(server_requests_, is_requested);
  };
  std::vector<Range> spans;
  for (const Range& mark : get_marks(retained_mode).get_ranges()) {
    for (const Range& part : busy.get_gaps(mark)) {
      if (!spans.empty() && can_span_gap({spans.back().end, part.begin})) {
        spans.back().end = part.end;
      } else {
        spans.push_back(part);
      }
    }
  }
  for (const Range& span : spans) {
    const auto revocation = revocations_.insert(revocations_.end(), {span, retained_mode, {}});
    revocation->previously_held.merge(held_, span);
    held_.lower_mode(span, retained_mode);
    downgrade_marks_.erase(span);
    if (retained_mode == TokenMode::kNone) revoke_marks_.erase(span);
    context_.tasks.spawn(run_revocation(revocation));
  }
}

Task<> CachedToken::run_revocation(std::list<Revocation>::iterator revocation) {
  const Range span = revocation->span;
  const TokenMode retained_mode = revocation->retained_mode;
  co_await context_.handler.prepare_revoke(key_, span, retained_mode).forbid_resource_waits();
  // Data that was cached or written under a newer grant in the span would not have been dropped or flushed.
  GYREFS_CHECK_INVARIANT(I5, !held_.get_ranges_above(retained_mode).overlaps(span));
  revocations_.erase(revocation);
  const uint64_t sequence = context_.shards.send(make_message(MessageType::kRelease, retained_mode, span));
  if (!server_requests_.empty()) release_log_.record_release(sequence, span, retained_mode);
  update();
}

bool CachedToken::has_local_conflict(TokenMode mode, Range range, const PinRequest* position) const {
  if (key_.kind == TokenKind::kMetanode) return false;
  const auto is_conflict = [&](const PinRequest& other) {
    return are_conflicting(mode, other.mode) && range.overlaps(other.range);
  };
  const auto end = position == nullptr ? waiters_.end() : waiters_.iterator_to(*position);
  return std::ranges::any_of(pins_, is_conflict) || std::any_of(waiters_.begin(), end, is_conflict);
}

bool CachedToken::has_pin_above(TokenMode mode) const {
  return std::ranges::any_of(pins_, [&](const PinRequest& pin) { return pin.mode > mode; });
}

bool CachedToken::is_being_revoked(TokenMode mode, Range range) const {
  return revoke_marks_.overlaps(range) || (mode == TokenMode::kWrite && downgrade_marks_.overlaps(range)) ||
         std::ranges::any_of(revocations_, [&](const Revocation& revocation) {
           return revocation.retained_mode < mode && revocation.span.overlaps(range);
         });
}

TokenMessage CachedToken::make_message(MessageType type, TokenMode mode, Range range) const {
  return {.type = type, .inode = key_.inode, .kind = key_.kind, .mode = mode, .range = range};
}

}  // namespace gyrefs::token
