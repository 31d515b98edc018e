#include "fs/client/directory_watches.h"

#include <absl/cleanup/cleanup.h>

#include "base/timeouts.h"
#include "fs/client/holder_calls.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

// A notice that takes longer may be waiting for the kernel locks of a local call.
constexpr Duration kDeadlockCheckInterval = 20ms;

constexpr token::TokenKey get_location_key(InodeId inode) { return {inode, token::TokenKind::kLocation}; }
constexpr token::TokenKey get_rename_key(InodeId inode) { return {inode, token::TokenKind::kRename}; }

Status make_blocked_notice_error() {
  return make_error(ClusterError::kConflict, "the holder of the move permit waits for this node's kernel");
}

size_t count_recovered_members(const cluster::ClusterView& view) {
  return view.next_incarnation - 1 - std::ranges::count_if(view.members, [](const auto& entry) {
           return entry.second.state != cluster::MemberState::kRecovered;
         });
}

}  // namespace

DirectoryWatches::DirectoryWatches(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes)
    : context_(context), inodes_(inodes), service_(context, server), tasks_(context.tasks) {
  service_.add_method(this, &DirectoryWatches::answer_notice);
  context_.holders.add_method<proto::DirectoryNotice, proto::DirectoryNoticeReply>("directory_notice_count");
  tasks_.spawn(report_recovered_members());
}

Task<DirectoryWatch> DirectoryWatches::add_watch(InodeId directory) {
  ++watch_counts_[directory];
  DirectoryWatch watch(this, [owner = std::weak_ptr(self_), directory](void*) {
    if (const auto watches = owner.lock()) (*watches)->remove_watch(directory);
  });
  co_await context_.tokens.acquire(get_location_key(directory), token::TokenMode::kRead);
  co_return watch;
}

void DirectoryWatches::remove_watch(InodeId directory) {
  if (--watch_counts_.at(directory) > 0) return;
  watch_counts_.erase(directory);
  start_token_release(directory);
}

void DirectoryWatches::start_token_prefetch(InodeId directory) { tasks_.spawn(prefetch_token(directory)); }

Task<> DirectoryWatches::prefetch_token(InodeId directory) {
  const auto is_metanode = [&] {
    const token::TokenKey key{directory, token::TokenKind::kMetanode};
    return !context_.tokens.get_held_range(key, token::TokenMode::kWrite, 0).is_empty();
  };
  if (!is_metanode()) co_return;
  co_await context_.tokens.acquire_if_uncontended(get_location_key(directory), token::TokenMode::kWrite);
  // The token is released together with that role.
  if (!is_metanode()) co_await release_token(directory);
}

void DirectoryWatches::start_token_release(InodeId inode) {
  if (inode != kRootInode && context_.tokens.get_range_count(get_location_key(inode)) > 0)
    tasks_.spawn(release_token(inode));
}

Task<> DirectoryWatches::release_token(InodeId inode) {
  if (!watch_counts_.contains(inode)) co_await context_.tokens.release(get_location_key(inode));
}

Task<std::set<Incarnation>> DirectoryWatches::list_other_watchers(InodeId directory) {
  const token::TokenKey key = get_location_key(directory);
  if (!context_.tokens.get_held_range(key, token::TokenMode::kWrite, 0).is_empty())
    co_return std::set<Incarnation>();
  context_.count_event("watcher_listing_count");
  co_return co_await context_.holders.list_other_holders(key);
}

Task<Result<std::shared_ptr<MovePermit>>> DirectoryWatches::get_move_permit(KernelLocks locks) {
  return run_until_first(context_.runtime, wait_for_move_permit(),
                         locks == KernelLocks::kFree ? wait_for_stalled_notice() : wait_for_local_permit());
}

// The kernel does not say which locks a caller holds, so KernelLocks::kFree can be wrong.
Task<Result<std::shared_ptr<MovePermit>>> DirectoryWatches::wait_for_stalled_notice() {
  for (const uint64_t count = stalled_notice_count_; count == stalled_notice_count_;)
    co_await changed_.wait();
  co_return make_blocked_notice_error();
}

Task<Result<std::shared_ptr<MovePermit>>> DirectoryWatches::wait_for_move_permit() {
  std::vector<token::TokenPin> pins;
  pins.push_back(co_await context_.tokens.acquire(get_location_key(kRootInode), token::TokenMode::kWrite));
  co_return make_permit(std::move(pins), std::nullopt);
}

// A local holder of the permit may wait for the caller's kernel locks too, so it shares the permit. That ends
// at sharing_end_time, so that overlapping local renames cannot keep the permit from other nodes.
Task<Result<std::shared_ptr<MovePermit>>> DirectoryWatches::wait_for_local_permit() {
  for (const uint64_t count = blocked_notice_count_; count == blocked_notice_count_;) {
    if (auto permit = move_permit_.lock();
        permit != nullptr && permit->is_held &&
        (permit->reservation_count > 0 || context_.runtime.get_time() < permit->sharing_end_time))
      co_return permit;
    co_await changed_.wait();
  }
  co_return make_blocked_notice_error();
}

Task<Result<std::shared_ptr<MovePermit>>> DirectoryWatches::try_to_get_move_permit(
    MovableDirectories directories) {
  std::vector<token::TokenPin> pins;
  for (const InodeId directory : directories.value_or(std::set<InodeId>())) {
    std::optional<token::TokenPin> pin = co_await context_.tokens.acquire_if_uncontended(
        get_location_key(directory), token::TokenMode::kWrite);
    if (!pin) break;
    pins.push_back(*std::move(pin));
    // The release waits for the pin.
    start_token_release(directory);
  }
  if (directories && pins.size() == directories->size()) co_return make_permit(std::move(pins), directories);
  pins.clear();
  std::optional<token::TokenPin> pin =
      co_await context_.tokens.acquire_if_unpinned(get_location_key(kRootInode), token::TokenMode::kWrite);
  if (!pin) co_return make_error(ClusterError::kConflict, "the move permit is in use");
  pins.push_back(*std::move(pin));
  co_return make_permit(std::move(pins), std::nullopt);
}

Task<Result<std::shared_ptr<MovePermit>>> DirectoryWatches::try_to_get_removal_permit(InodeId directory) {
  // A node renames only directories that it watches.
  std::optional<token::TokenPin> pin =
      context_.tokens.try_pin(get_location_key(directory), token::TokenMode::kWrite);
  if (!pin) {
    pin = co_await context_.tokens.acquire_if_unpinned(get_rename_key(directory), token::TokenMode::kRead);
    if (!pin) co_return co_await try_to_get_move_permit(std::nullopt);
    // The release waits for the pin.
    tasks_.spawn(context_.tokens.release(get_rename_key(directory)));
  }
  std::vector<token::TokenPin> pins;
  pins.push_back(*std::move(pin));
  co_return make_permit(std::move(pins), std::set{directory});
}

Task<Result<std::shared_ptr<MovePermit>>> DirectoryWatches::delay_removal(std::set<InodeId> directories) {
  std::vector<token::TokenPin> pins;
  for (const InodeId directory : directories) {
    pins.push_back(co_await context_.tokens.acquire(get_rename_key(directory), token::TokenMode::kWrite));
    tasks_.spawn(context_.tokens.release(get_rename_key(directory)));
  }
  co_return make_permit(std::move(pins), std::move(directories));
}

std::shared_ptr<MovePermit> DirectoryWatches::make_permit(std::vector<token::TokenPin> pins,
                                                          MovableDirectories directories) {
  auto permit = std::make_shared<MovePermit>();
  permit->directories = std::move(directories);
  permit->sharing_end_time = context_.runtime.get_time() + LeaseTiming(context_.config).kernel_wait_timeout;
  if (!permit->directories) {
    move_permit_ = permit;
    changed_.notify_all();
  }
  tasks_.spawn(hold_permit(std::move(pins), permit));
  return permit;
}

Task<> DirectoryWatches::hold_permit(std::vector<token::TokenPin> /*pins*/,
                                     std::weak_ptr<MovePermit> permit) {
  const absl::Cleanup end_permit = [&] {
    if (!permit.expired()) permit.lock()->is_held = false;
  };
  if (permit.expired()) co_return;
  const std::shared_ptr<Event> released = permit.lock()->released;
  // A rename may wait for the inspection of its caller.
  cluster::KernelWait wait;
  context_.membership.begin_kernel_wait(wait);
  co_await released->wait();
}

Task<> DirectoryWatches::notify_watchers(const proto::DirectoryChangeReply& change,
                                         std::vector<std::string> names) {
  proto::DirectoryNotice notice;
  notice.mutable_names()->Add(names.begin(), names.end());
  std::vector<Task<std::vector<proto::DirectoryNoticeReply>>> calls;
  for (const InodeId directory : change.moved_directories()) {
    notice.set_inode(directory);
    const std::set<Incarnation> watchers = co_await list_other_watchers(directory);
    calls.push_back(context_.holders.call_nodes<proto::DirectoryNoticeReply>(watchers, notice));
  }
  co_await collect_all(context_.runtime, std::move(calls));
}

Task<Result<proto::DirectoryNoticeReply>> DirectoryWatches::answer_notice(
    const proto::DirectoryNotice& notice, rpc::CallContext&) {
  KernelCacheListener* const listener = inodes_.get_kernel_cache_listener();
  if (listener == nullptr) co_return proto::DirectoryNoticeReply();
  cluster::KernelWait wait;
  context_.membership.begin_kernel_wait(wait);
  const std::shared_ptr<Event> finished =
      listener->start_directory_update(notice.inode(), {notice.names().begin(), notice.names().end()});
  // A local call that waits for the recovery of a dead node blocks a notice for a shorter time.
  const TimePoint stall_time = wait.start_time + LeaseTiming(context_.config).base_period * 3 / 2;
  while (!co_await finished->wait_until(context_.runtime.get_time() + kDeadlockCheckInterval)) {
    if (notice.names().empty()) continue;
    ++blocked_notice_count_;
    if (context_.runtime.get_time() >= stall_time) ++stalled_notice_count_;
    changed_.notify_all();
  }
  co_return proto::DirectoryNoticeReply();
}

// A node can end between the commit of a change and its notices.
Task<> DirectoryWatches::report_recovered_members() {
  cluster::Membership& membership = context_.membership;
  for (size_t known_count = count_recovered_members(membership.get_view());;) {
    co_await membership.get_view_condition().wait();
    const size_t count = count_recovered_members(membership.get_view());
    KernelCacheListener* const listener = inodes_.get_kernel_cache_listener();
    if (std::exchange(known_count, count) != count && listener != nullptr && GYREFS_GUARD(directory_check))
      listener->start_directory_check();
  }
}

}  // namespace gyrefs::fs
