#include "token/lock_intents.h"

#include "base/guard.h"
#include "cluster/peer_monitor.h"
#include "proto/cluster.pb.h"
#include "runtime/backoff.h"

namespace gyrefs::token {
namespace {

// An intent outlasts the last lock on its file by one to two such intervals, so a loop of locks declares one.
constexpr Duration kIntentRemovalInterval = 1s;
constexpr Duration kLockFilterRetryInterval = 200ms;

// Returns the bits of `file` in Member::lock_filter. The cluster record stores them, so they must not change.
uint64_t get_lock_filter_bits(LockedFile file) {
  const uint64_t hash = mix_bits(mix_bits(file.first) + static_cast<uint64_t>(file.second));
  return uint64_t{1} << (hash % 64) | uint64_t{1} << (hash / 64 % 64);
}

}  // namespace

IntentClient::IntentClient(const Environment& environment, cluster::Membership& membership,
                           ShardClient& shards, std::function<bool(LockedFile)> has_owner)
    : runtime_(environment.runtime),
      membership_(membership),
      shards_(shards),
      has_owner_(std::move(has_owner)),
      probe_timeout_(LeaseTiming(environment.config).probe_timeout),
      can_lapse_(membership.get_view().members.contains(membership.get_incarnation()) &&
                 membership.get_view().members.at(membership.get_incarnation()).expulsion_timeout > 0s),
      tasks_(environment.tasks) {
  if (can_lapse_) tasks_.spawn(watch_managers());
}

Task<> IntentClient::declare_intent(LockedFile file, TokenMode mode) {
  while (can_lapse_) {
    if (intents_.empty()) tasks_.spawn(remove_unused_intents());
    Intent& intent = intents_[file];
    intent.is_recently_used = true;
    if (intent.mode < mode) {
      intent.mode = mode;
      intent.request_id = ++last_request_id_;
      for (const auto& [manager, confirmed_id] : confirmed_ids_) send_intent(manager, file, intent);
    }
    if (is_confirmed(file.first, intent) || !GYREFS_GUARD(lock_intent_wait)) break;
    co_await confirmed_.wait();
  }
}

void IntentClient::handle_confirmation(const TokenMessage& confirmation) {
  const auto entry = confirmed_ids_.find(confirmation.holder);
  if (entry == confirmed_ids_.end()) return;
  entry->second = std::max(entry->second, confirmation.request_id);
  confirmed_.notify_all();
}

void IntentClient::send_intent(Incarnation manager, LockedFile file, const Intent& intent) {
  shards_.send_to_manager(manager, {.type = MessageType::kIntent,
                                    .inode = file.first,
                                    .mode = intent.mode,
                                    .request_id = intent.request_id,
                                    .holder = manager,
                                    .family = file.second});
}

// The server of the shard gets the intent before the request, because both are in one stream.
bool IntentClient::is_confirmed(InodeId inode, const Intent& intent) const {
  return std::ranges::all_of(confirmed_ids_, [&](const auto& entry) {
    return entry.second >= intent.request_id || entry.first == shards_.get_server(inode);
  });
}

// A message to a manager that this node cannot reach would get one of them expelled, although the manager may
// serve no shard.
Task<> IntentClient::add_manager(Incarnation manager) {
  const cluster::ClusterView& view = membership_.get_view();
  for (Backoff backoff(runtime_, kSlowRetry);; co_await backoff.wait_for_retry()) {
    const auto reply =
        co_await cluster::probe_member(membership_.get_rpc_client(), view, manager, {}, probe_timeout_);
    if (view.find_active_member(manager) == nullptr) co_return;
    if (reply.ok()) break;
  }
  confirmed_ids_[manager] = last_request_id_;
  for (const auto& [file, intent] : intents_) send_intent(manager, file, {.mode = intent.mode});
  shards_.send_to_manager(manager, {.type = MessageType::kIntentsComplete});
}

Task<> IntentClient::watch_managers() {
  for (Incarnation next_incarnation = kNoIncarnation;;) {
    const cluster::ClusterView& view = membership_.get_view();
    std::erase_if(confirmed_ids_,
                  [&](const auto& entry) { return view.find_active_member(entry.first) == nullptr; });
    for (auto entry = view.members.lower_bound(next_incarnation); entry != view.members.end(); ++entry) {
      if (entry->second.role == cluster::MemberRole::kManager) tasks_.spawn(add_manager(entry->first));
    }
    next_incarnation = view.next_incarnation;
    confirmed_.notify_all();
    co_await membership_.get_view_condition().wait();
  }
}

Task<> IntentClient::remove_unused_intents() {
  do {
    co_await runtime_.sleep_for(kIntentRemovalInterval);
    for (auto entry = intents_.begin(); entry != intents_.end();) {
      const auto current = entry++;
      auto& [file, intent] = *current;
      if (std::exchange(intent.is_recently_used, false) || has_owner_(file) ||
          !is_confirmed(file.first, intent))
        continue;
      for (const auto& [manager, confirmed_id] : confirmed_ids_) send_intent(manager, file, {});
      intents_.erase(current);
    }
  } while (!intents_.empty());
}

IntentTable::IntentTable(const Environment& environment, cluster::Membership& membership)
    : runtime_(environment.runtime), membership_(membership), tasks_(environment.tasks) {
  if (GYREFS_GUARD(lock_filter)) tasks_.spawn(store_lock_filters());
}

auto IntentTable::find_complete_intents(Incarnation client) const -> const ClientIntents* {
  const auto intents = clients_.find(client);
  return intents != clients_.end() && intents->second.is_complete ? &intents->second : nullptr;
}

// This manager confirms no further intent of a member that its view shows as lapsed.
Task<> IntentTable::store_lock_filters() {
  const cluster::ClusterView& view = membership_.get_view();
  while (view.find_active_member(membership_.get_incarnation()) != nullptr) {
    proto::StoreLockFiltersRequest request;
    for (const auto& [incarnation, member] : view.members) {
      if (!member.is_lapsed() || member.lock_filter) continue;
      const ClientIntents* const intents = find_complete_intents(incarnation);
      if (intents == nullptr) continue;
      proto::StoreLockFiltersRequest::Entry& entry = *request.add_entries();
      entry.set_incarnation(incarnation);
      for (const auto& [file, mode] : intents->modes)
        entry.set_lock_filter(entry.lock_filter() | get_lock_filter_bits(file));
    }
    if (request.entries().empty()) {
      co_await membership_.get_view_condition().wait();
      continue;
    }
    const auto reply = co_await membership_.call_member<proto::StoreLockFiltersReply>(view.leader, request);
    if (reply.ok()) {
      co_await membership_.wait_for_epoch(reply->epoch());
    } else {
      co_await runtime_.sleep_for(kLockFilterRetryInterval);
    }
  }
}

void IntentTable::apply_message(Incarnation client, const TokenMessage& message) {
  ClientIntents& intents = clients_[client];
  if (message.type == MessageType::kIntentsComplete) {
    intents.is_complete = true;
  } else if (message.mode == TokenMode::kNone) {
    intents.modes.erase({message.inode, message.family});
  } else {
    intents.modes[{message.inode, message.family}] = message.mode;
  }
}

void IntentTable::remove_clients(const std::function<bool(Incarnation)>& is_removed) {
  std::erase_if(clients_, [&](const auto& entry) { return is_removed(entry.first); });
}

bool IntentTable::may_conflict(Incarnation client, const TokenMessage& request) const {
  if (request.type == MessageType::kBarrier) return false;
  const LockedFile file{request.inode, request.family};
  const ClientIntents* const intents = find_complete_intents(client);
  if (intents == nullptr) {
    const std::optional<uint64_t> filter = membership_.get_view().members.at(client).lock_filter;
    return !filter || (get_lock_filter_bits(file) & ~*filter) == 0;
  }
  const auto mode = intents->modes.find(file);
  return mode != intents->modes.end() && std::max(mode->second, request.mode) == TokenMode::kWrite;
}

}  // namespace gyrefs::token
