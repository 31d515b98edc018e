#include "fs/client/directory_watches.h"

#include "fs/client/holder_call.h"

namespace gyrefs::fs {
namespace {

// A watcher that takes longer may be waiting for the kernel locks of its own call.
constexpr Duration kDeadlockCheckInterval = 20ms;
// The time in which the holder of a permit must have begun its rename.
constexpr Duration kPermitDuration = 4s;
constexpr token::TokenKey kMoveToken{kRootInode, token::TokenKind::kLocation};

}  // namespace

DirectoryWatches::DirectoryWatches(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes)
    : context_(context), inodes_(inodes), service_(context, server), tasks_(context.tasks) {
  service_.add_method(this, &DirectoryWatches::answer_notice);
}

Task<FileHandle> DirectoryWatches::add_watch(InodeId directory) {
  Watch& watch = watches_[directory];
  ++watch.handle_count;
  watch.pin =
      co_await context_.tokens.acquire({directory, token::TokenKind::kLocation}, token::TokenMode::kRead);
  co_return FileHandle{directory, context_.membership.get_incarnation()};
}

Task<> DirectoryWatches::remove_watch(FileHandle handle) {
  if (handle.incarnation != context_.membership.get_incarnation()) co_return;
  if (--watches_.at(handle.inode).handle_count > 0) co_return;
  watches_.erase(handle.inode);
  co_await context_.tokens.release({handle.inode, token::TokenKind::kLocation});
}

Task<std::set<Incarnation>> DirectoryWatches::list_other_watchers(InodeId directory) {
  std::set<Incarnation> watchers = co_await context_.tokens.list_holders(
      {directory, token::TokenKind::kLocation}, token::TokenMode::kRead);
  watchers.erase(context_.membership.get_incarnation());
  co_return watchers;
}

Task<Result<std::shared_ptr<MovePermit>>> DirectoryWatches::get_move_permit() {
  co_return make_permit(co_await context_.tokens.acquire(kMoveToken, token::TokenMode::kWrite));
}

Task<Result<std::shared_ptr<MovePermit>>> DirectoryWatches::try_to_get_move_permit(
    std::vector<InodeId> directories) {
  for (const InodeId directory : directories) {
    if ((co_await list_other_watchers(directory)).empty()) continue;
    std::optional<token::TokenPin> pin =
        co_await context_.tokens.acquire_if_unpinned(kMoveToken, token::TokenMode::kWrite);
    if (!pin) co_return make_error(ClusterError::kConflict);
    co_return make_permit(*std::move(pin));
  }
  co_return nullptr;
}

std::shared_ptr<MovePermit> DirectoryWatches::make_permit(token::TokenPin pin) {
  auto permit = std::make_shared<MovePermit>();
  permit->expiry_time = context_.runtime.get_time() + kPermitDuration;
  auto shared_pin = std::make_shared<token::TokenPin>(std::move(pin));
  move_pin_ = shared_pin;
  tasks_.spawn(hold_permit(std::move(shared_pin), permit));
  return permit;
}

Task<> DirectoryWatches::hold_permit(std::shared_ptr<token::TokenPin> /*pin*/,
                                     std::weak_ptr<MovePermit> permit) {
  while (!permit.expired() && context_.runtime.get_time() < permit.lock()->expiry_time) {
    const std::shared_ptr<Event> released = permit.lock()->released;
    const TimePoint expiry_time = permit.lock()->expiry_time;
    co_await released->wait_until(expiry_time);
  }
}

Task<> DirectoryWatches::notify_watchers(const proto::DirectoryChangeReply& change,
                                         std::vector<std::string> names) {
  const std::shared_ptr<token::TokenPin> pin = names.empty() ? nullptr : move_pin_.lock();
  proto::DirectoryNotice notice;
  notice.set_has_permit(pin != nullptr);
  notice.mutable_names()->Add(names.begin(), names.end());
  std::vector<Task<std::optional<proto::DirectoryNoticeReply>>> calls;
  for (const InodeId directory : change.moved_directories()) {
    notice.set_inode(directory);
    for (const Incarnation watcher : co_await list_other_watchers(directory)) {
      context_.count_event("directory_notice_count");
      calls.push_back(
          call_holder<proto::DirectoryNoticeReply>(context_, watcher, notice, HolderCall::kToWatcher));
    }
  }
  // A call is cancelled only together with this object.
  ++pending_notice_count_;
  co_await collect_all(context_.runtime, std::move(calls));
  --pending_notice_count_;
}

// While a rename or rmdir waits for its watchers, its kernel holds locks that a notice from another node may
// need. Only one node has the permit, so each such cycle has a notice without it, which is answered early.
Task<Result<proto::DirectoryNoticeReply>> DirectoryWatches::answer_notice(
    const proto::DirectoryNotice& notice, rpc::CallContext&) {
  KernelCacheListener* const listener = inodes_.get_kernel_cache_listener();
  if (listener == nullptr) co_return proto::DirectoryNoticeReply();
  const std::shared_ptr<Event> finished =
      listener->start_directory_update(notice.inode(), {notice.names().begin(), notice.names().end()});
  while (!co_await finished->wait_until(context_.runtime.get_time() + kDeadlockCheckInterval)) {
    if (pending_notice_count_ > 0 && !notice.has_permit()) {
      context_.count_event("probe_directory_notice_answered_early");
      break;
    }
  }
  co_return proto::DirectoryNoticeReply();
}

}  // namespace gyrefs::fs
