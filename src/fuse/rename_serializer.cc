#include "fuse/rename_serializer.h"

#include <sys/stat.h>
#include <sys/syscall.h>

namespace gyrefs::fuse {
namespace {

// For a thread that may have needed no retry, and then holds a lock which the update needs.
constexpr Duration kLockedUpdateTimeout = 200ms;
constexpr Duration kPermitCheckInterval = 20ms;
constexpr std::array kRenamingCalls{
#ifdef SYS_rename
    SYS_rename,
#endif
    SYS_renameat, SYS_renameat2};

}  // namespace

Task<Status> RenameSerializer::run_rename(const Request& request, std::vector<Location> entries,
                                          Attempt attempt) {
  fs::MovableDirectories directories{std::in_place};
  for (const Location& location : entries) {
    const NodeReference node = context_.nodes.find_entry(location);
    if (node != nullptr && S_ISDIR(node->attributes.mode)) directories->insert(node->attributes.inode);
  }
  std::shared_ptr<fs::MovePermit> permit = get_retry(request).take_move_permit();
  while (true) {
    const bool needs_permit = !directories || !directories->empty();
    if (needs_permit && (permit == nullptr || !permit->is_held)) {
      CO_ASSIGN_OR_RETURN(permit, co_await acquire_permit(request, directories));
    }
    if (permit != nullptr && permit->is_held) directories = permit->directories;
    if (permit != nullptr) ++permit->rename_count;
    const Status status = co_await attempt(directories);
    if (permit != nullptr) --permit->rename_count;
    if (!has_error(status, ClusterError::kMissingMovePermit)) {
      get_retry(request).end_call();
      co_return status;
    }
    // Another node has put a directory at one of the names since the kernel's lookup.
    context_.count_event("probe_rename_of_unexpected_directory");
    permit.reset();
    directories.reset();
  }
}

Task<Result<std::shared_ptr<fs::MovePermit>>> RenameSerializer::acquire_permit(
    const Request& request, fs::MovableDirectories directories) {
  auto permit = co_await context_.call(request, &fs::FileSystem::try_to_get_move_permit, directories);
  if (!has_error(permit, ClusterError::kConflict)) co_return permit;
  // Threads without an id share one CallRetry, so the daemon cannot recognize their retry.
  const bool has_thread_id = request.header.pid != 0;
  if (!has_thread_id || !get_retry(request).use_retry()) {
    permit = co_await context_.call(request, &fs::FileSystem::get_move_permit, fs::KernelLocks::kHeld);
    if (!has_error(permit, ClusterError::kConflict)) co_return permit;
    context_.count_event("refused_rename_count");
  }
  context_.count_event("probe_rename_waits_for_permit");
  if (has_thread_id) get_retry(request).request_move_permit();
  co_return make_error(ESTALE);
}

Task<> RenameSerializer::wait_before_retry(const Request& request) {
  const std::shared_ptr<Event> update = get_retry(request).take_directory_update(request.header.nodeid);
  if (get_retry(request).take_move_permit_request()) {
    co_await reserve_permit(request, fs::KernelLocks::kFree);
  } else if (update != nullptr) {
    co_await wait_for_directory_update(request, update);
  }
}

Task<> RenameSerializer::reserve_permit(const Request& request, fs::KernelLocks locks) {
  if (get_retry(request).has_move_permit()) co_return;
  const auto permit = co_await context_.call(request, &fs::FileSystem::get_move_permit, locks);
  get_retry(request).set_move_permit(permit.value_or(nullptr));
  if (permit.ok()) tasks_.spawn(release_unused_permit(request.header, *permit));
  // The retry is still used after a long wait that has failed, as in an expulsion.
  if (!permit.ok() && locks == fs::KernelLocks::kFree)
    get_retry(request).record_stale_reply(context_.runtime.get_time());
}

// The kernel ends a rename without a request if its own checks fail, and the permit would then delay the
// other nodes until it expires.
Task<> RenameSerializer::release_unused_permit(fuse_in_header header, std::weak_ptr<fs::MovePermit> permit) {
  const Request request{.header = header,
                        .deadline = permit.expired() ? TimePoint::min() : permit.lock()->expiry_time};
  while (true) {
    co_await context_.runtime.sleep_for(kPermitCheckInterval);
    if (permit.expired() || !get_retry(request).has_move_permit()) co_return;
    const Result<SystemCall> call =
        co_await context_.callers.inspect_caller(request, std::mem_fn(&CallerThread::get_system_call));
    const bool has_ended = has_error(call, ENOENT) || has_error(call, ESRCH);
    if (!call.ok() && !has_ended) co_return;
    if (has_ended || std::ranges::count(kRenamingCalls, call->number) == 0) break;
  }
  if (permit.expired()) co_return;
  context_.count_event("probe_unused_move_permit");
  get_retry(request).end_call();
}

// After a successful lookup under a lock, the kernel checks the permissions of a parent next. That request
// looks like the first one of a retry.
Task<> RenameSerializer::wait_for_directory_update(const Request& request, std::shared_ptr<Event> update) {
  const ThreadState& thread = context_.threads.get_state(request);
  const NodeId id = request.header.nodeid;
  const bool may_hold_lock = id == thread.last_lookup.location.parent ||
                             (thread.was_rename_target && id == thread.previous_lookup.location.parent);
  const bool is_updated = co_await update->wait_until(
      may_hold_lock ? context_.runtime.get_time() + kLockedUpdateTimeout : request.deadline);
  if (!is_updated) context_.count_event("directory_update_timeout_count");
  // A rename has no retry left with which to wait for the permit.
  if (co_await context_.is_in_system_call(request, kRenamingCalls))
    co_await reserve_permit(request, may_hold_lock ? fs::KernelLocks::kHeld : fs::KernelLocks::kFree);
}

}  // namespace gyrefs::fuse
