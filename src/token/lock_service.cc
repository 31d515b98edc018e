#include "token/lock_service.h"

namespace gyrefs::token {
namespace {

// A request that conflicts with no lock yields to earlier waiters for about this long. Without a limit,
// fairness could close a wait cycle through other files or through the application's own synchronization.
constexpr Duration kFairnessTimeout = 2s;
// A holder whose node does not answer in this time counts as open.
constexpr Duration kCloseCheckTimeout = 2s;

}  // namespace

HeldRange LockService::File::describe_request(Incarnation client, const TokenMessage& request) const {
  const auto id = owner_ids.find({client, request.owner});
  return {id == owner_ids.end() ? 0 : id->second, request.mode, request.range};
}

void LockService::File::add_lock(Incarnation client, const TokenMessage& request) {
  const auto& [key, id] = *owner_ids.try_emplace({client, request.owner}, next_owner_id++).first;
  owners[id] = {key, request.process_id, request.is_description_lock};
  table.raise_mode(id, request.range, request.mode);
}

void LockService::File::release_lock(OwnerKey owner, Range range, TokenMode retained_mode) {
  const auto id = owner_ids.find(owner);
  if (id == owner_ids.end()) return;
  table.lower_mode(id->second, range, retained_mode);
  if (table.has_holder(id->second)) return;
  owners.erase(id->second);
  owner_ids.erase(id);
}

void LockService::File::erase_waiters_if(absl::FunctionRef<bool(Waiter&)> predicate) {
  std::erase_if(waiters, [&](Waiter& waiter) {
    if (!predicate(waiter)) return false;
    waiter_index.erase({waiter.client, waiter.request.request_id});
    return true;
  });
}

LockService::LockService(const Environment& environment, cluster::Membership& membership,
                         rpc::RpcServer& server)
    : environment_(environment),
      shards_(environment, membership, server, StreamEndpoint::kLockServer, *this),
      intents_(environment, membership),
      tasks_(environment.tasks) {}

std::vector<WaiterDescription> LockService::list_waiters() const {
  std::vector<WaiterDescription> descriptions;
  for (const auto& [key, file] : files_) {
    for (const Waiter& waiter : file.waiters) {
      if (descriptions.size() == kMaxListedWaiterCount) break;
      descriptions.push_back({.requester = waiter.client,
                              .request = waiter.request,
                              .wait_time = environment_.runtime.get_time() - waiter.arrival_time});
      const HeldRange required = file.describe_request(waiter.client, waiter.request);
      for (const HolderId id : file.table.list_conflicting_holders(required, kMaxListedHolderCount)) {
        descriptions.back().holders.push_back(file.owners.at(id).key.first);
      }
    }
  }
  std::ranges::move(shards_.list_deferred_requests(), std::back_inserter(descriptions));
  for (WaiterDescription& description : descriptions) description.is_lock = true;
  return descriptions;
}

void LockService::handle_message(Incarnation client, const TokenMessage& message) {
  const FileKey key{message.inode, message.family};
  if (message.type == MessageType::kIntent || message.type == MessageType::kIntentsComplete) {
    intents_.apply_message(client, message);
    if (message.request_id != 0) shards_.send(client, message);
    return;
  }
  if (message.type == MessageType::kCloseCheck) {
    const auto check = close_checks_.find(message.request_id);
    if (check != close_checks_.end() && check->second.holder == OwnerKey(client, message.owner))
      finish_close_check(check->first);
    return;
  }
  if (message.type == MessageType::kDeadlockProbe) {
    if (files_.contains(key)) forward_deadlock_probe(files_.at(key), client, message);
    return;
  }
  if (message.type == MessageType::kAcquire && message.policy == AcquirePolicy::kReclaim) {
    if (!try_to_answer_reclaim(client, message)) deferred_reclaims_.emplace_back(client, message);
    return;
  }
  File& file = files_[key];
  const auto is_cancelled = [&](const auto& entry) {
    return entry.second.client == client && entry.second.request.request_id == message.request_id;
  };
  switch (message.type) {
    case MessageType::kClaim:
      file.add_lock(client, message);
      break;
    case MessageType::kAcquire:
      add_request(file, client, message);
      break;
    case MessageType::kRelease:
      file.release_lock({client, message.owner}, message.range, message.mode);
      break;
    case MessageType::kCancel:
      if (cancel_waiter(file, client, message.request_id) || std::erase_if(close_checks_, is_cancelled) == 0)
        break;
      [[fallthrough]];
    case MessageType::kBarrier:
      shards_.send(client, message.make_reply(MessageType::kDeny));
      break;
    case MessageType::kFindConflict:
      answer_request(file, client, message);
      break;
    default:
      break;
  }
  schedule_waiter_scan(key);
}

bool LockService::cancel_waiter(File& file, Incarnation client, uint64_t request_id) {
  const auto entry = file.waiter_index.extract({client, request_id});
  if (entry.empty()) return false;
  const TokenMessage& request = entry.mapped()->request;
  if (file.table.find_conflict(file.describe_request(client, request))) {
    shards_.send(client, request.make_reply(MessageType::kDeny));
  } else {
    // A periodic signal would otherwise restart the kFairnessTimeout of a request without limit.
    grant_request(file, client, request);
  }
  file.waiters.erase(entry.mapped());
  return true;
}

void LockService::handle_view_change() {
  intents_.remove_clients([this](Incarnation client) { return shards_.is_released(client, {}); });
  for (auto entry = files_.begin(); entry != files_.end();) {
    auto& [key, file] = *entry++;
    file.erase_waiters_if([&](const Waiter& waiter) { return !shards_.is_active(waiter.client); });
    for (auto id = file.owner_ids.begin(); id != file.owner_ids.end();) {
      const auto [owner, holder] = *id++;
      if (!shards_.is_released(owner.first, {})) continue;
      revocable_locks_.add_owner(key, owner, file.table, holder);
      file.release_lock(owner, kWholeRange, TokenMode::kNone);
    }
    serve_waiters(key);
  }
  // The waiters come first, so that an expulsion frees each lock that another node requests.
  std::erase_if(deferred_reclaims_, [this](const auto& reclaim) {
    return !shards_.is_active(reclaim.first) || try_to_answer_reclaim(reclaim.first, reclaim.second);
  });
}

// A node can rejoin before its old incarnation is recovered, whose locks stay held until then (I12).
bool LockService::try_to_answer_reclaim(Incarnation client, const TokenMessage& request) {
  const auto file = files_.find({request.inode, request.family});
  const auto is_held = [&](Incarnation holder) {
    return file != files_.end() && file->second.owner_ids.contains({holder, request.owner});
  };
  if (GYREFS_GUARD(reclaim_wait) && std::ranges::any_of(request.holders, is_held)) return false;
  if (revocable_locks_.take_range(request)) {
    environment_.count_event("probe_lock_reclaim");
    grant_request(files_[{request.inode, request.family}], client, request);
  } else {
    shards_.send(client, request.make_reply(MessageType::kDeny));
  }
  return true;
}

// As POSIX specifies, a request that does not wait fails only because of a lock, never because of a waiter.
void LockService::add_request(File& file, Incarnation client, const TokenMessage& request) {
  if (request.policy == AcquirePolicy::kWait) {
    file.waiters.push_back({client, request, environment_.runtime.get_time(), std::nullopt});
    file.waiter_index[{client, request.request_id}] = std::prev(file.waiters.end());
  } else {
    answer_request(file, client, request);
  }
}

// The release of a description's locks follows the return of its close, so its node is asked first.
void LockService::answer_request(File& file, Incarnation client, const TokenMessage& request,
                                 std::optional<OwnerKey> checked_holder) {
  const std::optional<HeldRange> conflict = file.table.find_conflict(file.describe_request(client, request));
  const Owner* const holder = conflict ? &file.owners.at(conflict->holder) : nullptr;
  if (holder != nullptr && holder->is_description_lock && holder->key != checked_holder &&
      shards_.is_active(holder->key.first)) {
    close_checks_[next_check_id_] = {client, request, holder->key,
                                     environment_.runtime.get_time() + kCloseCheckTimeout};
    shards_.send(holder->key.first, {.type = MessageType::kCloseCheck,
                                     .inode = request.inode,
                                     .request_id = next_check_id_++,
                                     .family = request.family,
                                     .owner = holder->key.second});
    if (!std::exchange(has_check_timer_, true)) tasks_.spawn(expire_close_checks());
  } else if (request.type == MessageType::kFindConflict) {
    send_conflict(file, client, request);
  } else if (conflict) {
    shards_.send(client, request.make_reply(MessageType::kDeny));
  } else {
    grant_request(file, client, request);
  }
}

void LockService::finish_close_check(uint64_t check_id) {
  const CloseCheck check = std::move(close_checks_.extract(check_id).mapped());
  if (!shards_.is_active(check.client)) return;
  const FileKey key{check.request.inode, check.request.family};
  answer_request(files_[key], check.client, check.request, check.holder);
  schedule_waiter_scan(key);
}

Task<> LockService::expire_close_checks() {
  while (!close_checks_.empty()) {
    const uint64_t check_id = close_checks_.begin()->first;
    co_await environment_.runtime.sleep_until(close_checks_.begin()->second.deadline);
    if (close_checks_.contains(check_id)) finish_close_check(check_id);
  }
  has_check_timer_ = false;
}

// As in Linux, a request waits only for its oldest conflicting holder, and a lock of an open file description
// is no part of a deadlock. A later holder may have a running thread that releases its lock meanwhile.
void LockService::forward_deadlock_probe(File& file, Incarnation client, const TokenMessage& message) {
  const HolderId holder_id =
      file.table.find_lowest_conflicting_holder(file.describe_request(client, message));
  if (holder_id == 0) return;
  const Owner& holder = file.owners.at(holder_id);
  if (holder.is_description_lock || !shards_.is_active(holder.key.first)) return;
  for (auto entry = file.waiter_index.lower_bound({client, 0});
       message.probe.has_seen_cycle && entry != file.waiter_index.end() && entry->first.first == client;
       ++entry) {
    Waiter& waiter = *entry->second;
    if (waiter.request.owner == message.owner && waiter.request.range == message.range)
      waiter.cycle_holder = holder_id;
  }
  TokenMessage probe = message;
  probe.owner = holder.key.second;
  shards_.send(holder.key.first, std::move(probe));
}

// The victim of a deadlock usually releases its locks, which can close the next cycle without a new request.
void LockService::trigger_deadlock_probe(File& file, Waiter& waiter) {
  const HeldRange required = file.describe_request(waiter.client, waiter.request);
  if (file.table.find_lowest_conflicting_holder(required) == waiter.cycle_holder) return;
  waiter.cycle_holder = 0;
  TokenMessage message = waiter.request;
  message.type = MessageType::kDeadlockProbe;
  // Without a start time, the probe precedes every request.
  message.probe = {.trigger_id = environment_.runtime.get_random_number() | 1};
  forward_deadlock_probe(file, waiter.client, message);
}

void LockService::grant_request(File& file, Incarnation client, const TokenMessage& request) {
  if (GYREFS_GUARD(lock_revocation)) revocable_locks_.revoke_conflicts(request);
  file.add_lock(client, request);
  shards_.send_grant(client, request, request.range);
}

void LockService::send_conflict(const File& file, Incarnation client, const TokenMessage& request) {
  TokenMessage reply = request.make_reply(MessageType::kConflict);
  if (const auto conflict = file.table.find_conflict(file.describe_request(client, request))) {
    const Owner& owner = file.owners.at(conflict->holder);
    reply.mode = conflict->mode;
    reply.range = conflict->range;
    reply.owner = owner.key.second;
    reply.process_id = owner.key.first == client ? owner.process_id : 0;
  } else if (GYREFS_GUARD(lock_query_revocation)) {
    // The client may act on the answer that nobody holds the range.
    revocable_locks_.revoke_conflicts(request);
  }
  shards_.send(client, std::move(reply));
}

void LockService::serve_waiters(FileKey key) {
  File& file = files_.at(key);
  const TimePoint now = environment_.runtime.get_time();
  RangeSet awaited;
  RangeSet awaited_for_writing;
  environment_.metrics.get_counter("lock_waiter_visit_count") += file.waiters.size();
  file.erase_waiters_if([&](Waiter& waiter) {
    const HeldRange required = file.describe_request(waiter.client, waiter.request);
    if (!file.table.find_conflict(required)) {
      // Short locks of others do not restart this time, because the request would then yield without limit.
      if (!waiter.overtake_time) waiter.overtake_time = now + kFairnessTimeout;
      // An owner of locks on the file does not yield, because the earlier waiters may be waiting for it.
      const bool yields =
          required.holder == 0 && now < *waiter.overtake_time &&
          (required.mode == TokenMode::kWrite ? awaited : awaited_for_writing).overlaps(required.range);
      if (!yields) {
        grant_request(file, waiter.client, waiter.request);
        return true;
      }
      if (!std::exchange(file.has_timer, true)) tasks_.spawn(serve_waiters_later(key));
    }
    if (waiter.cycle_holder != 0) trigger_deadlock_probe(file, waiter);
    awaited.insert(required.range);
    if (required.mode == TokenMode::kWrite) awaited_for_writing.insert(required.range);
    return false;
  });
  if (file.is_unused()) files_.erase(key);
}

void LockService::schedule_waiter_scan(FileKey key) {
  File& file = files_.at(key);
  if (file.is_unused()) {
    files_.erase(key);
  } else if (!file.waiters.empty() && !std::exchange(file.is_scan_scheduled, true)) {
    tasks_.spawn(run_waiter_scan(key));
  }
}

Task<> LockService::run_waiter_scan(FileKey key) {
  co_await environment_.runtime.yield();
  files_.at(key).is_scan_scheduled = false;
  serve_waiters(key);
}

Task<> LockService::serve_waiters_later(FileKey key) {
  co_await environment_.runtime.sleep_for(kFairnessTimeout);
  files_.at(key).has_timer = false;
  serve_waiters(key);
}

}  // namespace gyrefs::token
