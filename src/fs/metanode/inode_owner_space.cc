// The limits that an InodeOwner sets on the growth of metadata (I11). See docs/internals/metadata-space.md.
#include "base/invariant.h"
#include "fs/metanode/block_map.h"
#include "fs/metanode/inode_owner.h"
#include "fs/quota/charge.h"

namespace gyrefs::fs {

Status InodeOwner::admit_growth(InodeChange& change) const {
  if (change.kind == ChangeKind::kWriteBatch) {
    // The sectors for versions are not reserved, and the calls of 0.5.0 have reserved nothing for them.
    if (change.version_count > 0 && GYREFS_GUARD(version_overdraft)) {
      change.transaction.allow_refusal();
    } else if (change.adds_mappings) {
      change.transaction.allow_refusal(block::MetadataUse::kFlush);
    } else {
      change.transaction.allow_overdraft();
    }
    return {};
  }
  if (change.kind == ChangeKind::kTruncation && change.version_count == 0 && GYREFS_GUARD(small_truncation)) {
    change.transaction.allow_refusal();
    return {};
  }
  if (change.kind == ChangeKind::kRemoval || change.kind == ChangeKind::kCommitted)
    change.transaction.allow_overdraft();
  if (change.kind == ChangeKind::kCommitted || !context_.blocks.is_congested() ||
      !GYREFS_GUARD(growth_reservation))
    return {};
  const bool is_exhausted = context_.metadata_admission.is_exhausted();
  if (is_exhausted && change.kind != ChangeKind::kRemoval) {
    // Even a header of the same size moves its page into the disk log.
    for (const auto& [id, inode] : change.updated_inodes) change.growth.try_emplace(id, 1);
  }
  if (change.growth.empty()) return {};
  GYREFS_CHECK_INVARIANT(I11, change.kind != ChangeKind::kRemoval || change.version_count > 0);
  if (change.reservation == nullptr)
    return is_exhausted ? make_error(ENOSPC, "a metadata area is full") : Status();
  return change.reservation->check_growth(change.growth);
}

Task<Result<bool>> InodeOwner::free_earlier_steps(LockedInode& inode) {
  if (!inode.is_space_short() || !GYREFS_GUARD(removal_step_free)) co_return false;
  InodeChange change{.kind = ChangeKind::kRemoval};
  std::vector<space::Extent> extents;
  // The entries with registrations are left to the cleaner, because those need the root directory's metanode.
  for (std::string begin = make_key(KeyPrefix::kPendingFrees); extents.empty();) {
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await inode.object->scan(begin, make_end_key(KeyPrefix::kPendingFrees),
                                                    get_free_step_count(inode)));
    if (entries.empty()) co_return false;
    for (const storage::ObjectEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const auto frees, parse_stored<proto::PendingFrees>(entry.value));
      if (frees.has_registration()) continue;
      collect_extents(frees.extents(), extents);
      change.transaction.erase(*inode.object, entry.key);
    }
    begin = entries.back().key + '\0';
  }
  co_await unlock_durably(inode);
  GYREFS_CHECK_INVARIANT(I4, inode.is_locked_state_durable());
  co_await context_.extents.free(std::move(extents));
  co_await wait_for_log_space();
  CO_RETURN_IF_ERROR(co_await lock_object(inode));
  if (inode.object->exists()) CO_RETURN_IF_ERROR(co_await apply(std::move(change)));
  inode.lock.reset();
  context_.count_event("removal_step_free_count");
  co_return true;
}

Task<Status> InodeOwner::run_truncation_step(LockedInode& inode) {
  constexpr Duration kSpacePollInterval = 500ms;
  CO_ASSIGN_OR_RETURN(const bool has_freed, co_await free_earlier_steps(inode));
  if (has_freed) co_return Status();
  InodeChange change{.kind = ChangeKind::kRemoval};
  CO_RETURN_IF_ERROR(co_await continue_truncation(inode, change));
  const Status status = co_await apply(std::move(change));
  if (status.ok()) record_truncation_progress(inode);
  inode.lock.reset();
  context_.count_event("truncation_step_count");
  if (!has_error(status, ENOSPC)) {
    co_await context_.runtime.yield();
    co_return status;
  }
  // Other calls have taken the space for the versions since the truncation was admitted. The deletion of a
  // file or of the snapshot ends the wait.
  context_.count_event("truncation_space_wait_count");
  inode = {};
  co_await context_.runtime.sleep_for(kSpacePollInterval);
  co_return Status();
}

void InodeOwner::record_truncation_progress(const LockedInode& inode) {
  // A truncation without a step for this long has stalled, and no call waits for it.
  constexpr Duration kMaxStepInterval = 5s;
  truncations_.erase(inode.get_id());
  if (!inode.record.is_truncating()) return;
  TruncationProgress& progress = truncations_[inode.get_id()];
  InodeAccounts::from_record(inode.record).add_usage(get_charge(inode.record), progress.charges);
  progress.expiry_time = context_.runtime.get_time() + kMaxStepInterval;
}

storage::UsageTable InodeOwner::get_truncating_charges() const {
  storage::UsageTable charges;
  for (const auto& [id, progress] : truncations_) {
    if (context_.runtime.get_time() < progress.expiry_time) charges.add(progress.charges);
  }
  return charges;
}

// Most truncations end within this time, so the next call sees their final usage.
Task<> InodeOwner::advance_truncation(InodeId id) {
  const TimePoint deadline = context_.runtime.get_time() + 1s;
  while (true) {
    Result<LockedInode> inode = co_await lock(id);
    if (!inode.ok() || get_truncation_offset(inode->record) == kInfinity) co_return;
    // An fsync fails while lost_bytes counts a removed range.
    if (context_.runtime.get_time() >= deadline && inode->record.lost_bytes() == 0) co_return;
    if (!(co_await run_truncation_step(*inode)).ok()) co_return;
    *inode = {};
    co_await wait_for_log_space();
  }
}

Task<Result<LockedInode>> InodeOwner::lock_for_append(InodeId id, uint64_t length) {
  while (true) {
    CO_ASSIGN_OR_RETURN(LockedInode inode, co_await lock_live(id));
    if (inode.record.size() + length <= get_truncation_offset(inode.record)) co_return inode;
    const Status status = co_await run_truncation_step(inode);
    inode = {};
    if (has_error(status, EIO)) {
      CO_RETURN_IF_ERROR(co_await salvage_inode(id));
    } else if (!status.ok()) {
      co_return status;
    }
    co_await wait_for_log_space();
  }
}

}  // namespace gyrefs::fs
