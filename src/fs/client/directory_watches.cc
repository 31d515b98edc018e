#include "fs/client/directory_watches.h"

#include "fs/client/holder_call.h"

namespace gyrefs {
namespace {

// A watcher that takes longer may be waiting for the kernel locks of its own call.
constexpr Duration kDeadlockCheckInterval = 20ms;

}  // namespace

DirectoryWatches::DirectoryWatches(const NodeContext& context, RpcServer& server, InodeCache& inodes)
    : context_(context), inodes_(inodes), service_(context, server) {
  service_.add_method(this, &DirectoryWatches::answer_notice);
}

Task<FileHandle> DirectoryWatches::add_watch(InodeId directory) {
  Watch& watch = watches_[directory];
  ++watch.handle_count;
  watch.pin = co_await context_.tokens.acquire({directory, TokenKind::kLocation}, TokenMode::kRead);
  co_return FileHandle{directory, context_.membership.get_incarnation()};
}

Task<> DirectoryWatches::remove_watch(FileHandle handle) {
  if (handle.incarnation != context_.membership.get_incarnation()) co_return;
  if (--watches_.at(handle.inode).handle_count > 0) co_return;
  watches_.erase(handle.inode);
  co_await context_.tokens.release({handle.inode, TokenKind::kLocation});
}

Task<> DirectoryWatches::notify_watchers(const proto::DirectoryChangeReply& change,
                                         std::vector<std::string> names) {
  proto::DirectoryNotice notice;
  notice.mutable_names()->Add(names.begin(), names.end());
  std::vector<Task<std::optional<proto::DirectoryNoticeReply>>> calls;
  for (const InodeId directory : change.moved_directories()) {
    notice.set_inode(directory);
    for (const Incarnation watcher :
         co_await context_.tokens.list_holders({directory, TokenKind::kLocation}, TokenMode::kRead)) {
      if (watcher == context_.membership.get_incarnation()) continue;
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
// need. In each such cycle one node has a lower incarnation than the one that waits for it, and answers
// early.
Task<Result<proto::DirectoryNoticeReply>> DirectoryWatches::answer_notice(
    const proto::DirectoryNotice& notice, CallContext& call) {
  KernelCacheListener* const listener = inodes_.get_kernel_cache_listener();
  if (listener == nullptr) co_return proto::DirectoryNoticeReply();
  const std::shared_ptr<Event> finished =
      listener->start_directory_update(notice.inode(), {notice.names().begin(), notice.names().end()});
  while (!co_await finished->wait_until(context_.runtime.get_time() + kDeadlockCheckInterval)) {
    if (pending_notice_count_ > 0 && context_.membership.get_incarnation() < call.caller) {
      context_.count_event("probe_directory_notice_answered_early");
      break;
    }
  }
  co_return proto::DirectoryNoticeReply();
}

}  // namespace gyrefs
