#include "token/token_service.h"

#include "base/invariant.h"

namespace gyrefs::token {
namespace {

// Overdue revokes are measured in checks and not in time, so that a pause of the server blames no holder.
constexpr Duration kCheckInterval = 2s;
constexpr uint32_t kCheckCountBeforeProbe = 2;
constexpr uint32_t kCheckCountBeforeReport = 20s / kCheckInterval;

}  // namespace

TokenService::TokenService(const Environment& environment, cluster::Membership& membership,
                           rpc::RpcServer& server)
    : environment_(environment),
      membership_(membership),
      shards_(environment, membership, server, StreamEndpoint::kTokenServer, *this),
      context_{.environment = environment, .shards = shards_},
      tasks_(environment.tasks) {}

std::vector<WaiterDescription> TokenService::list_waiters() const {
  std::vector<WaiterDescription> waiters;
  for (const TokenKey& key : keys_with_waiters_) queues_.at(key).list_waiters(waiters);
  std::ranges::move(shards_.list_deferred_requests(), std::back_inserter(waiters));
  return waiters;
}

std::vector<HolderDescription> TokenService::list_holders(InodeId inode) const {
  std::vector<HolderDescription> holders;
  for (auto entry = queues_.lower_bound({inode}); entry != queues_.end() && entry->first.inode == inode;
       ++entry) {
    entry->second.list_holders(holders);
  }
  return holders;
}

std::set<InodeId> TokenService::list_writable_inodes(Incarnation holder) const {
  std::set<InodeId> inodes;
  const auto& held = context_.keys_by_holder;
  for (auto entry = held.lower_bound({holder, {}}); entry != held.end() && entry->first == holder; ++entry) {
    const TokenKey key = entry->second;
    if (key.kind != TokenKind::kData && key.kind != TokenKind::kMetanode) continue;
    std::vector<HolderDescription> descriptions;
    queues_.at(key).list_holders(descriptions);
    for (const HolderDescription& description : descriptions) {
      if (description.holder == holder && description.mode == TokenMode::kWrite) inodes.insert(key.inode);
    }
  }
  return inodes;
}

void TokenService::handle_message(Incarnation client, const TokenMessage& message) {
  if (message.type == MessageType::kStillWaiting) {
    waiting_holders_.insert(client);
  } else if (message.type == MessageType::kAcquire && message.policy == AcquirePolicy::kIfUnpinned &&
             is_kept_during_lapse(message.kind) && shards_.has_unreported_lapse(message.inode) &&
             GYREFS_GUARD(lapsed_open_token_rebuild)) {
    // The lapsed node may have the file open. The cleaner repeats its request.
    shards_.send(client, message.make_reply(MessageType::kDeny));
  } else {
    update_queue(message.get_key(), [&](TokenQueue& queue) { queue.handle_message(client, message); });
  }
}

void TokenService::handle_view_change() {
  for (const TokenKey& key : std::set(keys_with_waiters_)) {
    update_queue(key, [](TokenQueue& queue) { queue.handle_view_change(); });
  }
  release_dead_holders();
}

cluster::MemberState TokenService::get_release_state(TokenKind kind) const {
  const bool needs_write_replay = kind == TokenKind::kData || kind == TokenKind::kOpen;
  return needs_write_replay ? cluster::MemberState::kRecovered : cluster::MemberState::kMetadataReplayed;
}

bool TokenService::is_kept_during_lapse(TokenKind kind) const {
  return kind == TokenKind::kOpen && GYREFS_GUARD(lapsed_open_token);
}

void TokenService::release_dead_holders() {
  std::vector<std::pair<Incarnation, TokenKey>> released;
  const auto& held = context_.keys_by_holder;
  for (auto entry = held.begin(); entry != held.end();) {
    const auto [holder, key] = *entry;
    if (shards_.is_released(holder, key.kind)) released.push_back(*entry);
    entry = shards_.is_active(holder) ? held.upper_bound({holder, {kInfinity, TokenKind::kMetanode}})
                                      : std::next(entry);
  }
  for (const auto& [holder, key] : released) {
    GYREFS_CHECK_INVARIANT(I12, membership_.get_view().get_state(holder) >= get_release_state(key.kind));
    environment_.count_event("probe_token_of_dead_holder_released");
    update_queue(key, [&](TokenQueue& queue) { queue.release_range(holder, kWholeRange, TokenMode::kNone); });
  }
}

void TokenService::update_queue(TokenKey key, absl::FunctionRef<void(TokenQueue&)> update) {
  const auto entry = queues_.try_emplace(key, context_, key).first;
  TokenQueue& queue = entry->second;
  update(queue);
  if (queue.has_waiters()) {
    keys_with_waiters_.insert(key);
  } else {
    keys_with_waiters_.erase(key);
    if (!queue.is_unused()) return;
    if (!queue.is_contended()) {
      queues_.erase(entry);
      return;
    }
    unused_keys_.insert(key);
  }
  if (!std::exchange(is_checking_, true)) tasks_.spawn(run_periodic_checks());
}

Task<> TokenService::run_periodic_checks() {
  while (!keys_with_waiters_.empty() || !unused_keys_.empty()) {
    co_await environment_.runtime.sleep_for(kCheckInterval);
    check_stalled_holders();
    for (const TokenKey& key : std::exchange(unused_keys_, {})) update_queue(key, [](TokenQueue&) {});
  }
  is_checking_ = false;
}

void TokenService::check_stalled_holders() {
  std::set<Incarnation> stalled_holders;
  for (const TokenKey& key : keys_with_waiters_) {
    // A kOpen pin lasts as long as the application keeps the file open.
    if (key.kind == TokenKind::kOpen) continue;
    std::set<Incarnation> overdue_holders;
    queues_.at(key).check_revokes([&](Incarnation holder, uint32_t& check_count) {
      if (waiting_holders_.contains(holder)) check_count = 0;
      if (check_count >= kCheckCountBeforeProbe) overdue_holders.insert(holder);
      if (check_count > kCheckCountBeforeReport) stalled_holders.insert(holder);
    });
    for (const Incarnation holder : overdue_holders) {
      shards_.send(holder, {.type = MessageType::kProbe, .inode = key.inode, .kind = key.kind});
    }
  }
  waiting_holders_.clear();
  for (const Incarnation holder : stalled_holders) {
    environment_.count_event("probe_token_holder_stalled");
    environment_.logger.warn("{} has not completed a token revoke in 20 s",
                             membership_.get_view().describe_member(holder));
    membership_.report_stalled(holder);
  }
}

}  // namespace gyrefs::token
