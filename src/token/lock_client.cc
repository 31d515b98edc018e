#include "token/lock_client.h"

#include "runtime/combinators.h"
#include "token/deadlock_detector.h"
#include "token/lock_intents.h"
#include "token/mode_ranges.h"
#include "token/pending_calls.h"

namespace gyrefs::token {
namespace {

using OwnerKey = std::tuple<InodeId, LockFamily, uint64_t>;

OwnerKey get_owner_key(const auto& lock) { return {lock.inode, lock.family, lock.owner}; }

TokenMessage make_message(MessageType type, const FileLock& lock) {
  return {.type = type,
          .inode = lock.inode,
          .mode = lock.mode,
          .range = lock.range,
          .family = lock.family,
          .owner = lock.owner,
          .process_id = lock.process_id,
          .is_description_lock = lock.is_closed != nullptr};
}

}  // namespace

// A mode is raised when its grant arrives and lowered before its release is sent, so the claims that the
// nodes send to a new server never conflict.
class LockClient::Implementation : ShardClient::Handler {
 public:
  Implementation(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server)
      : environment_(environment),
        shards_(environment, membership, server, StreamEndpoint::kLockClient, *this),
        calls_(environment, shards_),
        intents_(environment, membership, shards_, std::bind_front(&Implementation::has_file_owner, this)),
        deadlocks_(environment.runtime, membership.get_incarnation(), shards_,
                   std::bind_front(&Implementation::has_process_locks, this)),
        tasks_(environment.tasks) {}

  void set_close_receiver(std::function<Task<>()> receive_closes) {
    receive_closes_ = std::move(receive_closes);
  }

  Task<Status> set_lock(FileLock lock, Event* cancellation, TimePoint deadline) {
    if (lock.range.is_empty()) co_return make_error(EINVAL, "the range of a lock is empty");
    // The server may defer a reclaim, which would then undo a later release.
    while (GYREFS_GUARD(reclaim_order) && reclaiming_owners_.contains(get_owner_key(lock)))
      co_await reclaim_finished_.wait();
    if (lock.mode != TokenMode::kNone && !is_held(lock) && lock.family == LockFamily::kFlock) {
      if (lock.handle_removal) lock.handle_removal();
      co_await lower_mode(lock, TokenMode::kNone);
    }
    // A release that crosses the grant, for another call of the owner, removes a part of it.
    while (lock.mode != TokenMode::kNone && !is_held(lock)) {
      const Status status =
          co_await run_until_first(environment_.runtime, request_lock(lock, cancellation, deadline),
                                   wait_for_timeout(cancellation, deadline));
      if (status.ok() || is_held(lock)) continue;
      if (GYREFS_GUARD(lock_withdrawal)) withdraw_request(lock);
      if (has_error(status, EINTR)) deadlocks_.record_interruption(lock.process_key);
      co_return status;
    }
    if (lock.mode != TokenMode::kNone) owners_.at(get_owner_key(lock)).is_closed = lock.is_closed;
    if (lock.handle_change) lock.handle_change();
    if (lock.mode != TokenMode::kWrite) co_await lower_mode(lock, lock.mode);
    co_return Status();
  }

  Task<Status> reclaim_locks(FileLock lock, ModeRanges ranges, std::set<Incarnation> incarnations) {
    const OwnerKey key = get_owner_key(lock);
    std::vector<Task<Status>> requests;
    TokenMessage request = make_message(MessageType::kAcquire, lock);
    request.policy = AcquirePolicy::kReclaim;
    request.holders = std::move(incarnations);
    ranges.visit_ranges([&](Range range, TokenMode mode) {
      request.range = range;
      request.mode = mode;
      requests.push_back(send_request(request, nullptr));
    });
    if (requests.empty()) co_return Status();
    Owner& owner = owners_[key];
    owner.request_count += requests.size();
    owner.process_key = lock.process_key;
    owner.is_description_lock = request.is_description_lock;
    owner.is_closed = lock.is_closed;
    reclaiming_owners_.insert(key);
    co_await declare_intent(lock, ranges);
    const std::vector<Status> results = co_await collect_all(environment_.runtime, std::move(requests));
    const bool is_complete = std::ranges::all_of(results, &Status::ok);
    lock.range = kWholeRange;
    if (!is_complete) co_await lower_mode(lock, TokenMode::kNone);
    reclaiming_owners_.erase(key);
    reclaim_finished_.notify_all();
    co_return is_complete ? Status() : make_error(ENOLCK, "the lock server has not kept the lock");
  }

  // An unfinished reclaim starts again.
  std::vector<HeldLocks> list_held_locks() const {
    std::vector<HeldLocks> locks;
    for (const auto& [key, owner] : owners_) {
      if (owner.held.is_empty() || reclaiming_owners_.contains(key)) continue;
      const auto [inode, family, owner_id] = key;
      locks.push_back({{.inode = inode,
                        .family = family,
                        .owner = owner_id,
                        .process_id = owner.process_id,
                        .process_key = owner.process_key,
                        .is_closed = owner.is_closed},
                       owner.held});
    }
    return locks;
  }

  Task<> inherit_locks(std::vector<HeldLocks> locks) {
    std::vector<Task<>> declarations;
    for (auto& [lock, ranges] : locks) {
      Owner& owner = owners_[get_owner_key(lock)];
      owner.held = std::move(ranges);
      owner.process_id = lock.process_id;
      owner.process_key = lock.process_key;
      owner.is_description_lock = lock.is_closed != nullptr;
      owner.is_closed = lock.is_closed;
      owner.held.send_claims(shards_, make_message(MessageType::kClaim, lock));
      declarations.push_back(declare_intent(lock, owner.held));
    }
    co_await run_all(environment_.runtime, std::move(declarations));
    if (!locks.empty() && GYREFS_GUARD(inherited_lock_claim)) co_await wait_for_servers(0);
  }

  Task<> wait_for_servers(Epoch epoch) {
    std::vector<Task<TokenMessage>> barriers;
    std::set<size_t> shard_indexes;
    // The inode of a message selects its shard.
    for (InodeId inode = 0; shard_indexes.size() < shards_.get_shard_count(); ++inode) {
      if (!shard_indexes.insert(shards_.get_shard_index(inode)).second) continue;
      barriers.push_back(
          calls_.call({.type = MessageType::kViewBarrier, .inode = inode, .shard_epoch = epoch}));
    }
    co_await collect_all(environment_.runtime, std::move(barriers));
  }

  Task<std::optional<FileLock>> find_conflict(FileLock lock) {
    const TokenMessage answer = co_await calls_.call(make_message(MessageType::kFindConflict, lock));
    if (answer.mode == TokenMode::kNone) co_return std::nullopt;
    co_return FileLock{lock.inode, lock.family, answer.owner, answer.process_id, answer.mode, answer.range};
  }

  bool has_owner(const OwnerKey& key) const { return owners_.contains(key); }

 private:
  // A request whose call has not withdrawn it yet.
  struct TimedRequest : ListHook {
    FileLock lock;
    TimePoint deadline;
  };

  struct Owner {
    ModeRanges held;
    uint32_t process_id = 0;
    uint64_t process_key = 0;
    bool is_description_lock = false;
    // That of the latest grant.
    std::shared_ptr<const bool> is_closed;
    // The number of unanswered kAcquire requests.
    size_t request_count = 0;
    IntrusiveList<TimedRequest> timed_requests;
    ReleaseLog release_log;
  };

  bool is_held(const FileLock& lock) const {
    const auto entry = owners_.find(get_owner_key(lock));
    return entry != owners_.end() && entry->second.held.get_ranges(lock.mode).contains(lock.range);
  }

  bool has_file_owner(LockedFile file) const {
    const auto entry = owners_.lower_bound({file.first, file.second, 0});
    return entry != owners_.end() && LockedFile(std::get<0>(entry->first), std::get<1>(entry->first)) == file;
  }

  Task<> declare_intent(const FileLock& lock, const ModeRanges& ranges) {
    return intents_.declare_intent({lock.inode, lock.family}, ranges.get_ranges(TokenMode::kWrite).is_empty()
                                                                  ? TokenMode::kRead
                                                                  : TokenMode::kWrite);
  }

  Task<Status> request_lock(FileLock lock, Event* cancellation, TimePoint deadline) {
    co_await intents_.declare_intent({lock.inode, lock.family}, lock.mode);
    if (environment_.runtime.get_time() >= deadline) co_return make_error(EIO, "the lock request timed out");
    TokenMessage request = make_message(MessageType::kAcquire, lock);
    request.policy = cancellation != nullptr ? AcquirePolicy::kWait : AcquirePolicy::kIfUncontended;
    Owner& owner = owners_[get_owner_key(lock)];
    ++owner.request_count;
    owner.process_key = lock.process_key;
    owner.is_description_lock = request.is_description_lock;
    TimedRequest timed_request{.lock = lock, .deadline = deadline};
    owner.timed_requests.push_back(timed_request);
    if (cancellation == nullptr || lock.process_key == 0)
      co_return co_await send_request(request, cancellation);
    co_return co_await run_until_first(environment_.runtime, send_request(request, cancellation),
                                       fail_after_deadlock(lock.process_key, request));
  }

  Task<Status> fail_after_deadlock(uint64_t process_key, TokenMessage request) {
    co_await deadlocks_.wait_for_deadlock(process_key, std::move(request));
    co_return make_error(EDEADLK);
  }

  bool has_process_locks(uint64_t process_key) const {
    return std::ranges::any_of(owners_, [process_key](const auto& entry) {
      return entry.second.process_key == process_key && !entry.second.held.is_empty();
    });
  }

  Task<Status> send_request(TokenMessage request, Event* cancellation) {
    const TokenMessage answer = co_await calls_.call(std::move(request), cancellation);
    co_return answer.type == MessageType::kGrant ? Status()
                                                 : make_error(cancellation != nullptr ? EINTR : EAGAIN);
  }

  // Returns the error of a request that has no answer by then.
  Task<Status> wait_for_timeout(Event* cancellation, TimePoint deadline) {
    Runtime& runtime = environment_.runtime;
    if (cancellation != nullptr && co_await cancellation->wait_until(deadline)) {
      co_await runtime.sleep_until(std::min(deadline, runtime.get_time() + kCancellationTimeout));
      co_return make_error(EINTR);
    }
    co_await runtime.sleep_until(deadline);
    co_return make_error(EIO, "the lock request timed out");
  }

  // Releases what the server may still grant for `lock`. The releases precede the owner's next request.
  void withdraw_request(FileLock lock) {
    const auto entry = owners_.find(get_owner_key(lock));
    if (entry == owners_.end() || entry->second.request_count == 0) return;
    Owner& owner = entry->second;
    for (const Range range : owner.held.get_ranges(lock.mode).get_gaps(lock.range)) {
      const RangeSet& readable = owner.held.get_ranges(TokenMode::kRead);
      for (const Range part : readable.get_ranges(range)) send_release(owner, lock, part, TokenMode::kRead);
      for (const Range part : readable.get_gaps(range)) send_release(owner, lock, part, TokenMode::kNone);
    }
  }

  void send_release(Owner& owner, FileLock lock, Range range, TokenMode mode) {
    lock.range = range;
    lock.mode = mode;
    owner.held.lower_mode(range, mode);
    owner.release_log.record_release(shards_.send(make_message(MessageType::kRelease, lock)), range, mode);
  }

  // Returns after the server has applied the change, so that another node's next request sees it.
  Task<> lower_mode(FileLock lock, TokenMode mode) {
    const OwnerKey key = get_owner_key(lock);
    if (!has_owner(key)) co_return;
    Owner& owner = owners_.at(key);
    // The grant for a destroyed call may still be in flight, and the release must remove it too.
    if (owner.request_count == 0 && !owner.held.get_ranges_above(mode).overlaps(lock.range)) co_return;
    send_release(owner, lock, lock.range, mode);
    trim_owner(key);
    co_await calls_.call(make_message(MessageType::kBarrier, lock));
  }

  // The kernel reports the last close of a description only after close has returned.
  Task<> answer_close_check(TokenMessage check) {
    if (receive_closes_) co_await receive_closes_();
    const OwnerKey key = get_owner_key(check);
    if (const auto entry = owners_.find(key);
        entry != owners_.end() && entry->second.is_closed != nullptr && *entry->second.is_closed) {
      send_release(entry->second, {check.inode, check.family, check.owner}, kWholeRange, TokenMode::kNone);
      trim_owner(key);
    }
    shards_.send(std::move(check));
  }

  void handle_message(const TokenMessage& answer) override {
    if (answer.type == MessageType::kIntent) return intents_.handle_confirmation(answer);
    if (answer.type == MessageType::kCloseCheck) return tasks_.spawn(answer_close_check(answer));
    if (answer.type == MessageType::kDeadlockProbe) {
      if (const auto entry = owners_.find(get_owner_key(answer)); entry != owners_.end())
        deadlocks_.forward_probe(entry->second.process_key, answer.probe);
      return;
    }
    const auto request = calls_.handle_answer(answer);
    if (!request || request->type != MessageType::kAcquire) return;
    Owner& owner = owners_.at(get_owner_key(*request));
    if (answer.type == MessageType::kGrant) {
      // A call fails at its deadline, even if its coroutine runs only after this grant (I14).
      for (const TimedRequest& timed_request : owner.timed_requests) {
        if (GYREFS_GUARD(late_lock_grant) && environment_.runtime.get_time() >= timed_request.deadline)
          withdraw_request(timed_request.lock);
      }
      owner.held.merge(owner.release_log.apply_to_grant(environment_, answer));
      owner.process_id = request->process_id;
    }
    --owner.request_count;
    trim_owner(get_owner_key(*request));
  }

  void report_shard(size_t shard_index) override {
    for (auto& [key, owner] : owners_) {
      const auto [inode, family, owner_id] = key;
      if (shards_.get_shard_index(inode) != shard_index) continue;
      owner.release_log.clear();
      TokenMessage claim = make_message(MessageType::kClaim, {inode, family, owner_id, owner.process_id});
      claim.is_description_lock = owner.is_description_lock;
      owner.held.send_claims(shards_, std::move(claim));
    }
    for (const TokenMessage& denial : calls_.repeat_requests(shard_index)) handle_message(denial);
  }

  void trim_owner(const OwnerKey& key) {
    Owner& owner = owners_.at(key);
    if (owner.request_count > 0) return;
    owner.release_log.clear();
    if (owner.held.is_empty()) owners_.erase(key);
  }

  Environment environment_;
  ShardClient shards_;
  PendingCalls calls_;
  IntentClient intents_;
  std::map<OwnerKey, Owner> owners_;
  std::set<OwnerKey> reclaiming_owners_;
  Condition reclaim_finished_;
  DeadlockDetector deadlocks_;
  std::function<Task<>()> receive_closes_;
  TaskGroup tasks_;
};

LockClient::LockClient(const Environment& environment, cluster::Membership& membership,
                       rpc::RpcServer& server)
    : implementation_(std::make_unique<Implementation>(environment, membership, server)) {}

LockClient::~LockClient() = default;

void LockClient::set_close_receiver(std::function<Task<>()> receive_closes) {
  implementation_->set_close_receiver(std::move(receive_closes));
}

Task<Status> LockClient::set_lock(FileLock lock, Event* cancellation, TimePoint deadline) {
  return implementation_->set_lock(lock, cancellation, deadline);
}

Task<Status> LockClient::reclaim_locks(FileLock lock, const ModeRanges& ranges,
                                       std::set<Incarnation> incarnations) {
  return implementation_->reclaim_locks(std::move(lock), ranges, std::move(incarnations));
}

std::vector<HeldLocks> LockClient::list_held_locks() const { return implementation_->list_held_locks(); }

Task<> LockClient::inherit_locks(std::vector<HeldLocks> locks) {
  return implementation_->inherit_locks(std::move(locks));
}

Task<> LockClient::wait_for_servers(Epoch epoch) { return implementation_->wait_for_servers(epoch); }

Task<std::optional<FileLock>> LockClient::find_conflict(FileLock lock) {
  return implementation_->find_conflict(lock);
}

bool LockClient::has_locks(InodeId inode, LockFamily family, uint64_t owner) const {
  return implementation_->has_owner({inode, family, owner});
}

}  // namespace gyrefs::token
