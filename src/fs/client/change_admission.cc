#include "fs/client/change_admission.h"

#include <algorithm>

#include "base/invariant.h"
#include "base/timeouts.h"
#include "fs/authorization.h"
#include "fs/client/metanode_client.h"
#include "fs/metanode/inode_owner.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {

Task<Result<block::MetadataReservation>> ChangeAdmission::reserve_for_write(block::MetadataUse use,
                                                                            InodeId inode,
                                                                            uint64_t byte_count,
                                                                            space::PreallocationCheck check) {
  return context_.metadata_admission.reserve_for_write(use, inode, byte_count, std::move(check));
}

Task<Result<block::MetadataReservation>> ChangeAdmission::reserve_for_entries(InodeId inode,
                                                                              uint64_t byte_count,
                                                                              InodeId new_inode,
                                                                              uint64_t target_size) {
  return context_.metadata_admission.reserve_for_entries(inode, byte_count, new_inode, target_size);
}

Task<Status> ChangeAdmission::admit_write(InodeReference inode, CheckedMode checked_mode) {
  uint32_t mode = 0;
  if (checked_mode) {
    // The write pin excludes a chmod that sets a set-id bit.
    CO_ASSIGN_OR_RETURN(mode, co_await metadata_.get_mode(inode));
  }
  PendingChange change{.checked_mode = checked_mode};
  co_await check_changes({&change, 1}, mode);
  const TimePoint deadline = co_await GetCallDeadline();
  const bool is_urgent = context_.runtime.get_time() + kUnreportedWriteTimeout > deadline;
  if (!change.status.ok() || (!is_urgent && !change.is_late)) co_return change.status;

  // The call may fail before the periodic recall from all writers, and the report of the write may be lost.
  const SizeNotifier::RecallBlock recall_block(inode);
  if (inode->publication.delegation != proto::DELEGATION_TIME_AND_SIZE && GYREFS_GUARD(urgent_write))
    CO_RETURN_IF_ERROR(co_await request_writer_recall(context_, *inode));
  if (context_.request_leases.is_call_late(deadline)) co_await notifier_.report_late_change(inode->id);
  co_await check_changes({&change, 1}, mode);
  co_return change.status;
}

Task<Status> ChangeAdmission::admit_change(const LockedInode& inode, PendingChange change) {
  co_await admit_changes(inode, {&change, 1});
  co_return change.status;
}

Task<> ChangeAdmission::admit_changes(const LockedInode& inode, std::span<PendingChange> changes) {
  GYREFS_CHECK_INVARIANT(I14, inode.lock != nullptr);
  return check_changes(changes, inode.record.mode());
}

Task<Status> ChangeAdmission::admit_size_changes(LockedInode& inode, std::span<PendingChange> changes,
                                                 LockFunction lock_inode) {
  co_await admit_changes(inode, changes);
  if (std::ranges::none_of(changes, &PendingChange::is_late)) co_return Status();
  // The report can wait for the replay of a dead node, which needs the inode lock.
  const InodeId id = inode.get_id();
  const SizeNotifier::RecallBlock recall_block(inode.cached);
  inode = {};
  co_await notifier_.report_late_change(id);
  CO_ASSIGN_OR_RETURN(inode, co_await lock_inode());
  co_await check_changes(changes, inode.record.mode());
  co_return Status();
}

Task<> ChangeAdmission::check_changes(std::span<PendingChange> changes, uint32_t mode) {
  std::vector<Task<>> confirmations;
  for (PendingChange& change : changes) {
    change.status = Status();
    change.is_late = false;
    if (change.lease == nullptr) {
      const TimePoint deadline = co_await GetCallDeadline();
      change.status = co_await context_.check_deadline();
      change.is_late = change.status.ok() && context_.request_leases.is_call_late(deadline);
    } else if (!context_.request_leases.is_unexpired(*change.lease)) {
      confirmations.push_back(check_lease(change));
    }
  }
  if (!confirmations.empty()) co_await run_all(context_.runtime, std::move(confirmations));
  for (PendingChange& change : changes) change.status.Update(check_mode_for_write(change.checked_mode, mode));
}

Task<> ChangeAdmission::check_lease(PendingChange& change) {
  const Result<bool> is_late = co_await context_.request_leases.check_lease(change.sender, *change.lease);
  change.status = is_late.status();
  change.is_late = is_late.value_or(false);
}

}  // namespace gyrefs::fs
