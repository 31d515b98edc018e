#include "fuse/rename_serializer.h"

#include <sys/stat.h>

namespace gyrefs::fuse {
namespace {

// For a thread that may have needed no retry, and then holds a lock which the update needs.
constexpr Duration kLockedUpdateTimeout = 200ms;

}  // namespace

Task<Result<std::shared_ptr<fs::MovePermit>>> RenameSerializer::begin_rename(const Request& request,
                                                                             std::vector<Location> entries) {
  std::vector<InodeId> directories;
  for (const Location& location : entries) {
    const NodeReference node = context_.nodes.find_entry(location);
    if (node != nullptr && S_ISDIR(node->attributes.mode)) directories.push_back(node->attributes.inode);
  }
  std::shared_ptr<fs::MovePermit> permit = std::move(context_.threads.get_state(request).move_permit);
  if (permit == nullptr && !directories.empty()) {
    auto result = co_await context_.call(request, &fs::FileSystem::try_to_get_move_permit, directories);
    ThreadState& thread = context_.threads.get_state(request);
    if (!has_error(result, ClusterError::kConflict)) {
      CO_ASSIGN_OR_RETURN(permit, std::move(result));
    } else if (request.header.pid != 0 && thread.use_retry()) {
      context_.count_event("probe_rename_waits_for_permit");
      thread.needs_move_permit = true;
      co_return make_error(ESTALE);
    } else {
      context_.count_event("unserialized_rename_count");
    }
  }
  // The thread's next call has a retry again.
  context_.threads.get_state(request).retry_time = TimePoint::min();
  if (permit != nullptr) permit->expiry_time = TimePoint::max();
  co_return permit;
}

Task<> RenameSerializer::wait_before_retry(const Request& request) {
  ThreadState& thread = context_.threads.get_state(request);
  const std::shared_ptr<Event> update = std::exchange(thread.directory_update, nullptr);
  if (std::exchange(thread.needs_move_permit, false)) {
    const auto permit = co_await context_.call(request, &fs::FileSystem::get_move_permit);
    context_.threads.get_state(request).move_permit = permit.value_or(nullptr);
  } else if (update != nullptr && thread.moved_directory != request.header.nodeid) {
    // The kernel could not move a directory for the thread's last lookup.
    // After a successful lookup under a lock, it checks the permissions of a parent next.
    const NodeId id = request.header.nodeid;
    const bool may_hold_lock = id == thread.last_lookup.location.parent ||
                               (thread.was_rename_target && id == thread.previous_lookup.location.parent);
    const bool is_updated = co_await update->wait_until(
        may_hold_lock ? context_.runtime.get_time() + kLockedUpdateTimeout : request.deadline);
    if (!is_updated) context_.count_event("directory_update_timeout_count");
  } else if (update != nullptr) {
    thread.retry_time = TimePoint::min();
  }
}

}  // namespace gyrefs::fuse
