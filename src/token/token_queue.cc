#include "token/token_queue.h"

#include "base/invariant.h"

namespace gyrefs::token {

TokenQueue::TokenQueue(TokenQueueContext& context, TokenKey key)
    : context_(context),
      key_(key),
      policy_(key.kind == TokenKind::kData ? context.environment.config.token_policy
                                           : TokenPolicy::kAdaptive) {}

void TokenQueue::handle_message(Incarnation client, const TokenMessage& message) {
  switch (message.type) {
    case MessageType::kClaim:
      add_claim(client, message);
      break;
    case MessageType::kAcquire:
      add_waiter(client, message);
      break;
    case MessageType::kCancel:
      cancel_request(client, message.request_id);
      break;
    case MessageType::kRelease:
      release_range(client, message.range, message.mode);
      break;
    case MessageType::kRefuseRevoke:
      if (waiters_.contains(message.request_id)) deny_request(waiters_.at(message.request_id));
      break;
    case MessageType::kListHolders: {
      TokenMessage reply = message.make_reply(MessageType::kHolders);
      for (const auto& [holder, state] : holders_) {
        if (table_.get_end(holder, message.mode) > message.range.begin) reply.holders.insert(holder);
      }
      context_.shards.send(client, std::move(reply));
      break;
    }
    default:
      break;
  }
  examine_ready_waiters();
}

void TokenQueue::handle_view_change() {
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    Waiter& waiter = (entry++)->second;
    if (!context_.shards.is_active(waiter.client) ||
        (waiter.request.policy == AcquirePolicy::kIfUnpinned && has_dead_conflict(waiter))) {
      deny_request(waiter);
    }
  }
  examine_ready_waiters();
}

void TokenQueue::release_range(Incarnation client, Range range, TokenMode retained_mode) {
  const auto entry = holders_.find(client);
  if (entry == holders_.end() || retained_mode == TokenMode::kWrite) return;
  Holder& holder = entry->second;
  const bool is_voluntary_write_release =
      holder.revoked_writes.is_empty() && table_.get_end(client, TokenMode::kWrite) > 0;
  table_.lower_mode(client, range, retained_mode);
  if (is_voluntary_write_release && table_.get_end(client, TokenMode::kWrite) == 0 &&
      !table_.find_conflict({client, TokenMode::kRead, kWholeRange})) {
    policy_.record_end_of_writes();
  }
  holder.revoked_writes.erase(range);
  if (retained_mode == TokenMode::kNone) holder.revoked_reads.erase(range);
  const bool is_last_range = !table_.has_holder(client);
  holder.blocked_waiters.remove_and_dispose_if(
      [&](const Waiter& waiter) { return is_last_range || waiter.request.range.overlaps(range); },
      [&](Waiter* waiter) { ready_waiters_.push_back(*waiter); });
  if (is_last_range) {
    holders_.erase(entry);
    context_.keys_by_holder.erase({client, key_});
  }
  examine_ready_waiters();
}

void TokenQueue::check_revokes(absl::FunctionRef<void(Incarnation, uint32_t&)> visit) {
  for (auto& [id, waiter] : waiters_) {
    if (context_.shards.is_active(waiter.blocking_holder))
      visit(waiter.blocking_holder, ++waiter.check_count);
  }
}

void TokenQueue::list_waiters(std::vector<WaiterDescription>& descriptions) const {
  for (const auto& [id, waiter] : waiters_) {
    if (descriptions.size() >= kMaxListedWaiterCount) return;
    const auto holders = table_.list_conflicting_holders(waiter.get_required(), kMaxListedHolderCount);
    descriptions.push_back({.requester = waiter.client,
                            .request = waiter.request,
                            .wait_time = get_time() - waiter.arrival_time,
                            .holders = {holders.begin(), holders.end()}});
  }
}

void TokenQueue::list_holders(std::vector<HolderDescription>& descriptions) const {
  for (const auto& [client, holder] : holders_) {
    std::vector<Range> ranges = table_.get_ranges_above(client, kWholeRange, TokenMode::kRead);
    const TokenMode mode = ranges.empty() ? TokenMode::kRead : TokenMode::kWrite;
    if (ranges.empty()) ranges = table_.get_ranges_above(client, kWholeRange, TokenMode::kNone);
    if (ranges.empty()) continue;
    descriptions.push_back(
        {client, key_.kind, mode, {ranges.front().begin, ranges.back().end}, ranges.size()});
  }
}

void TokenQueue::add_claim(Incarnation client, const TokenMessage& claim) {
  Holder& holder = add_holder(client);
  table_.raise_mode(client, claim.range, claim.mode);
  if (key_.kind != TokenKind::kData) return;
  holder.history.record_claim(claim.range, claim.mode);
  // The conflicts that the previous server saw are unknown.
  if (claim.mode == TokenMode::kWrite && holders_.size() > 1) policy_.record_conflict(claim.mode, get_time());
}

void TokenQueue::add_waiter(Incarnation client, const TokenMessage& request) {
  const uint64_t id = context_.next_waiter_id++;
  Waiter& waiter = waiters_[id];
  waiter.id = id;
  waiter.client = client;
  waiter.request = request;
  waiter.request.range = policy_.round_request(request.range);
  waiter.arrival_time = get_time();
  if (request.policy == AcquirePolicy::kWait)
    policy_.record_request(client, request.mode, waiter.arrival_time);
  ready_waiters_.push_back(waiter);
}

void TokenQueue::cancel_request(Incarnation client, uint64_t request_id) {
  const auto entry = std::ranges::find_if(waiters_, [&](const auto& candidate) {
    return candidate.second.client == client && candidate.second.request.request_id == request_id;
  });
  if (entry != waiters_.end()) deny_request(entry->second);
}

TokenQueue::Holder& TokenQueue::add_holder(Incarnation client) {
  const auto [entry, is_new] = holders_.try_emplace(client);
  if (is_new) context_.keys_by_holder.emplace(client, key_);
  return entry->second;
}

void TokenQueue::examine_ready_waiters() {
  while (!ready_waiters_.empty()) {
    Waiter& waiter = ready_waiters_.front();
    ready_waiters_.pop_front();
    examine_waiter(waiter);
  }
}

void TokenQueue::examine_waiter(Waiter& waiter) {
  const AcquirePolicy policy = waiter.request.policy;
  Waiter* const earlier = find_earlier_conflict(waiter);
  const auto conflict = earlier != nullptr ? std::nullopt : table_.find_conflict(waiter.get_required());
  // kIfUnpinned does not wait for a request that waits for pins. It waits for another kIfUnpinned request,
  // which may fail because of a pin that this waiter's node has dropped since.
  const bool is_denied =
      (policy == AcquirePolicy::kIfUncontended &&
       (earlier != nullptr || conflict || policy_.expects_conflict(waiter.request.mode, get_time()))) ||
      (policy == AcquirePolicy::kIfUnpinned && earlier != nullptr && earlier->request.policy != policy);
  if (is_denied) {
    deny_request(waiter);
  } else if (earlier != nullptr) {
    block_waiter(waiter, earlier->blocked_waiters);
  } else if (conflict) {
    wait_for_holder(waiter, static_cast<Incarnation>(conflict->holder));
  } else {
    grant_request(waiter);
  }
}

void TokenQueue::wait_for_holder(Waiter& waiter, Incarnation holder) {
  if (waiter.request.policy == AcquirePolicy::kLocate) {
    if (context_.shards.is_active(holder) && holders_.at(holder).revoked_writes.is_empty()) {
      TokenMessage reply = waiter.request.make_reply(MessageType::kLocated);
      reply.holder = holder;
      context_.shards.send(waiter.client, std::move(reply));
      remove_waiter(waiter);
      return;
    }
  } else if (!std::exchange(waiter.has_sent_revokes, true)) {
    // One round of revokes suffices: while the waiter is queued, no conflicting range is granted.
    if (waiter.request.policy == AcquirePolicy::kIfUnpinned && has_dead_conflict(waiter)) {
      deny_request(waiter);
      return;
    }
    for (const HolderId client : table_.list_conflicting_holders(waiter.get_required())) {
      send_revoke(static_cast<Incarnation>(client), waiter);
    }
  }
  if (std::exchange(waiter.blocking_holder, holder) != holder) waiter.check_count = 0;
  block_waiter(waiter, holders_.at(holder).blocked_waiters);
}

void TokenQueue::block_waiter(Waiter& waiter, WaiterList& blocker_list) {
  if (key_.kind == TokenKind::kData) policy_.record_conflict(waiter.request.mode, get_time());
  if (!std::exchange(waiter.is_indexed, true)) {
    get_waiter_index(waiter.request.mode).insert(waiter.request.range, waiter.id);
  }
  blocker_list.push_back(waiter);
}

// Among equal ranges the index yields the latest waiter first, so a convoy forms a chain and each grant wakes
// one waiter.
TokenQueue::Waiter* TokenQueue::find_earlier_conflict(const Waiter& waiter) {
  Waiter* earlier = nullptr;
  const auto is_blocker = [&](Range, uint64_t id) {
    if (id < waiter.id && waiters_.at(id).client != waiter.client) earlier = &waiters_.at(id);
    return earlier != nullptr;
  };
  if (!write_waiters_.find_overlap(waiter.request.range, is_blocker) &&
      waiter.request.mode == TokenMode::kWrite) {
    read_waiters_.find_overlap(waiter.request.range, is_blocker);
  }
  return earlier;
}

bool TokenQueue::has_dead_conflict(const Waiter& waiter) const {
  return !std::ranges::all_of(table_.list_conflicting_holders(waiter.get_required()), [&](HolderId holder) {
    return context_.shards.is_active(static_cast<Incarnation>(holder));
  });
}

void TokenQueue::send_revoke(Incarnation client, const Waiter& waiter) {
  TokenMessage revoke{.type = MessageType::kRevokeIfUnpinned,
                      .inode = key_.inode,
                      .kind = key_.kind,
                      .mode = get_compatible_mode(waiter.request.mode),
                      .range = waiter.request.range,
                      .request_id = waiter.id};
  if (waiter.request.policy == AcquirePolicy::kWait) {
    Holder& holder = holders_.at(client);
    const RangeSet& revoked = revoke.mode == TokenMode::kNone ? holder.revoked_reads : holder.revoked_writes;
    const auto is_revoked = [&](Range range) { return revoked.contains(range); };
    if (std::ranges::all_of(table_.get_ranges_above(client, revoke.range, revoke.mode), is_revoked)) return;
    revoke.type = MessageType::kRevoke;
    revoke.range = policy_.select_revoke_range(revoke.range, revoke.mode, holder.history);
    for (const Range& range : table_.get_ranges_above(client, revoke.range, revoke.mode)) {
      holder.revoked_writes.insert(range);
      if (revoke.mode == TokenMode::kNone) holder.revoked_reads.insert(range);
    }
  }
  context_.shards.send(client, std::move(revoke));
}

void TokenQueue::grant_request(Waiter& waiter) {
  const HeldRange required = waiter.get_required();
  Holder& holder = add_holder(waiter.client);
  Range range = required.range;
  const bool is_being_revoked = !holder.revoked_writes.is_empty() || !holder.revoked_reads.is_empty();
  if (!is_being_revoked && policy_.should_widen_grant(required.mode, get_time())) {
    range = write_waiters_.widen_range(required.range, table_.widen_range(required), waiter.id);
    if (required.mode == TokenMode::kWrite)
      range = read_waiters_.widen_range(required.range, range, waiter.id);
  }
  // A kIfUncontended request only fills a cache, so the first conflict takes back all of its grant.
  const bool is_speculative = waiter.request.policy == AcquirePolicy::kIfUncontended;
  holder.history.record_grant(is_speculative ? Range() : required.range, range, required.mode);
  GYREFS_CHECK_INVARIANT(I12, !table_.find_conflict({required.holder, required.mode, range}));
  table_.raise_mode(waiter.client, range, required.mode);
  context_.shards.send_grant(waiter.client, waiter.request, range);
  remove_waiter(waiter);
}

void TokenQueue::deny_request(Waiter& waiter) {
  context_.shards.send(waiter.client, waiter.request.make_reply(MessageType::kDeny));
  remove_waiter(waiter);
}

void TokenQueue::remove_waiter(Waiter& waiter) {
  if (waiter.is_indexed) get_waiter_index(waiter.request.mode).erase(waiter.request.range, waiter.id);
  ready_waiters_.splice(ready_waiters_.end(), waiter.blocked_waiters);
  const uint64_t id = waiter.id;
  waiters_.erase(id);
}

}  // namespace gyrefs::token
