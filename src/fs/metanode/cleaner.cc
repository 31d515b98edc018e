#include "fs/metanode/cleaner.h"

#include <bit>

#include "base/invariant.h"
#include "fs/client/metanode_client.h"
#include "fs/metanode/block_map.h"
#include "fs/snapshot/version_purger.h"
#include "fs/snapshot/version_registry.h"
#include "space/extent_set.h"

namespace gyrefs::fs {
namespace {

// Lets the frees of successive overwrites share a message.
constexpr Duration kFreeDelay = 50ms;
// An unlinked inode lives at least this long, so that an open whose lookup preceded the unlink succeeds.
constexpr Duration kDeletionDelay = 500ms;
constexpr int kMaxCleanupFailureCount = 8;
constexpr size_t kFreeStepMappingCount = 4096;
// The extents of a deleted file are collected over twice as many steps each time, up to this count. Those of
// interleaved writers then merge into whole regions.
constexpr uint64_t kMaxStepsPerFree = 128;
// The steps of a truncation between two frees add fewer entries than one free erases.
constexpr uint64_t kTruncationStepsPerFree = 8;

}  // namespace

void Cleaner::schedule(InodeId id) {
  const auto [job, is_new] = jobs_.try_emplace(id, Job{.served_run_number = run_number_});
  job->second.is_requested = true;
  if (is_new) tasks_.spawn(run_job(id));
}

Task<> Cleaner::adopt(std::set<InodeId> ids) {
  if (ids.empty()) co_return;
  storage::Transaction transaction;
  for (const InodeId id : ids) transaction.request_cleanup(id);
  // A transaction without an object reads no page, so it can neither fail nor suspend.
  GYREFS_CHECK((co_await objects_.apply(std::move(transaction))).ok());
  for (const InodeId id : ids) schedule(id);
  co_await objects_.wait_until_durable();
}

Task<> Cleaner::run_now() {
  const uint64_t run_number = ++run_number_;
  run_requested_.notify_all();
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    const InodeId id = job->first;
    if (job->second.served_run_number >= run_number) {
      ++job;
      continue;
    }
    co_await attempt_finished_.wait();
    job = jobs_.lower_bound(id);
  }
}

Task<> Cleaner::run_job(InodeId id) {
  Job& job = jobs_.at(id);
  // An orphan is deleted only by an attempt that follows one in which it was an orphan already.
  bool was_orphan = false;
  while (job.is_requested) {
    if (job.served_run_number == run_number_) {
      co_await run_requested_.wait_until(context_.runtime.get_time() +
                                         (was_orphan ? kDeletionDelay : kFreeDelay));
    }
    const Semaphore::Permit slot = co_await attempt_slots_.acquire();
    const uint64_t run_number = run_number_;
    job.is_requested = false;
    const Result<bool> is_finished =
        co_await clean_up_inode(id, was_orphan || job.served_run_number != run_number);
    if (!is_finished.ok()) {
      context_.logger.error("inode {}: cleanup failed: {}", id, is_finished.status().ToString());
      // What cannot be salvaged stays allocated, and is left to fsck.
      job.is_requested |= ++job.failure_count < kMaxCleanupFailureCount;
      if (has_error(is_finished, EIO)) (co_await owner_.salvage_inode(id)).IgnoreError();
    }
    was_orphan = !is_finished.value_or(true);
    job.is_requested |= was_orphan;
    job.served_run_number = run_number;
    attempt_finished_.notify_all();
  }
  objects_.finish_cleanup(id);
  jobs_.erase(id);
}

// Returns false if the inode is an orphan that is not deleted yet.
Task<Result<bool>> Cleaner::clean_up_inode(InodeId id, bool may_delete) {
  const InodeReference inode = inodes_.get(id);
  const auto drain = [&] {
    return call_metanode<proto::DrainFreesReply>(context_, *inode, proto::DrainFreesRequest());
  };
  CO_ASSIGN_OR_RETURN(const auto reply, co_await drain());
  if (!reply.is_orphan()) co_return true;
  if (!may_delete) co_return false;
  {
    const auto open_pin =
        co_await context_.tokens.acquire_if_unpinned({id, token::TokenKind::kOpen}, token::TokenMode::kWrite);
    if (!open_pin) co_return false;
    CO_RETURN_IF_ERROR(co_await delete_inode(id));
  }
  CO_RETURN_IF_ERROR(co_await drain());
  inodes_.start_eviction(id);
  co_return true;
}

Task<Status> Cleaner::delete_inode(InodeId id) {
  CO_ASSIGN_OR_RETURN(LockedInodes locked, co_await owner_.take_over({id}));
  LockedInode& inode = locked.at(id);
  if (!inode.is_live()) co_return Status();
  // The caller has seen a link count of 0 under an earlier lock. An unnamed file may have got a link since.
  // The salvage of a lost header resets the count without one.
  if (inode.record.link_count() > 0 && !inode.record.is_salvaged() && GYREFS_GUARD(linked_orphan))
    co_return Status();
  inode.record.set_is_deleted(true);
  // The running job frees the extents, and the id is in the cleanup set already.
  InodeChange change{.kind = ChangeKind::kCommitted};
  change.update(inode);
  // The object outlasts the deletion, and keeps only the mappings that a snapshot contains. They stay in the
  // block map, because versions would take more space.
  if (inode.is_in_snapshot()) CO_RETURN_IF_ERROR(co_await remove_uncovered_mappings(inode, change, 0));
  co_return co_await owner_.commit(std::move(change), inode);
}

// Only reads the block map, which is removed with the object, unless space is short. After an interruption
// the next attempt starts again at the first entry, because freeing an extent twice is harmless.
Task<Status> Cleaner::free_block_map(InodeId id, KeyPrefix prefix) {
  space::ExtentSet extents;
  uint64_t step_count = 0;
  for (std::string begin = make_key(prefix);;) {
    CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner_.lock(id));
    if (!inode.object->exists()) co_return Status();
    // Each free can split a live range of the region table. If that might not fit, each step erases the
    // entries that it frees.
    const block::PageSpace space = context_.blocks.get_page_space();
    const bool erases_entries = (inode.is_space_short() || space.free_bytes / 2 < space.used_bytes) &&
                                GYREFS_GUARD(deletion_step_erasure);
    if (erases_entries) {
      begin = make_key(prefix);
      extents = {};
    }
    const size_t max_count = erases_entries ? get_removal_step_count(inode) : kFreeStepMappingCount;
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await inode.object->scan(begin, make_end_key(prefix), max_count));
    inode = {};
    for (const storage::ObjectEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const auto message, parse_block_map_entry(entry.key, entry.value));
      if (message.has_region()) extents.insert(Mapping::parse(message).get_extent());
    }
    const bool is_last_step = entries.size() < max_count;
    ++step_count;
    if (is_last_step || erases_entries || std::has_single_bit(step_count) ||
        step_count % kMaxStepsPerFree == 0) {
      co_await context_.extents.free(extents.take_extents());
    }
    context_.metrics.get_counter("freed_mapping_count") += entries.size();
    if (is_last_step) co_return Status();
    if (erases_entries) CO_RETURN_IF_ERROR(co_await erase_entries(id, entries));
    begin = entries.back().key + '\0';
  }
}

Task<Status> Cleaner::erase_entries(InodeId id, const std::vector<storage::ObjectEntry>& entries) {
  co_await owner_.wait_for_log_space();
  CO_ASSIGN_OR_RETURN(const LockedInode inode, co_await owner_.lock(id));
  if (!inode.object->exists()) co_return Status();
  InodeChange change{.kind = ChangeKind::kRemoval};
  for (const storage::ObjectEntry& entry : entries) change.transaction.erase(*inode.object, entry.key);
  co_return co_await owner_.apply(std::move(change));
}

Task<Result<proto::DrainFreesReply>> Cleaner::drain_frees(InodeId id) {
  std::vector<storage::ObjectEntry> entries;
  bool is_block_map_freed = false;
  bool needs_purge = true;
  uint64_t truncation_step_count = 0;
  while (true) {
    if (!entries.empty()) CO_RETURN_IF_ERROR(co_await erase_entries(id, entries));
    entries.clear();
    co_await owner_.wait_for_log_space();
    CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner_.lock(id));
    const bool exists = inode.object->exists();
    if (std::exchange(needs_purge, false) && inode.record.has_versions()) {
      inode = {};
      CO_RETURN_IF_ERROR(co_await purge_versions(context_, owner_, id));
      continue;
    }
    const bool is_truncating = get_truncation_offset(inode.record) != kInfinity;
    if (is_truncating && ++truncation_step_count % kTruncationStepsPerFree != 0) {
      CO_RETURN_IF_ERROR(co_await owner_.run_truncation_step(inode));
      continue;
    }
    if (exists) {
      CO_ASSIGN_OR_RETURN(entries, co_await inode.object->scan(make_key(KeyPrefix::kPendingFrees),
                                                               make_end_key(KeyPrefix::kPendingFrees),
                                                               get_free_step_count(inode)));
    }
    proto::DrainFreesReply reply;
    reply.set_is_orphan(inode.is_live() && inode.record.link_count() == 0);
    const bool needs_block_map_free =
        inode.record.is_deleted() && !is_retained(inode.record) && !is_block_map_freed;
    if (entries.empty() && is_block_map_freed && exists) {
      InodeChange change{.kind = ChangeKind::kRemoval};
      change.transaction.remove(*inode.object);
      CO_RETURN_IF_ERROR(co_await owner_.apply(std::move(change)));
    }
    // An extent is freed only once the removal of its reference is durable.
    if (GYREFS_GUARD(free_before_durable)) co_await InodeOwner::unlock_durably(inode);
    GYREFS_CHECK_INVARIANT(I4, inode.is_locked_state_durable());
    if (entries.empty() && !needs_block_map_free && !is_truncating) co_return reply;

    inode = {};
    if (needs_block_map_free) {
      for (const KeyPrefix prefix : {KeyPrefix::kMapping, KeyPrefix::kPreallocation})
        CO_RETURN_IF_ERROR(co_await free_block_map(id, prefix));
      is_block_map_freed = true;
    }
    std::vector<space::Extent> extents;
    proto::UpdateRegistryRequest registrations;
    for (const storage::ObjectEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const auto frees, parse_stored<proto::PendingFrees>(entry.value));
      collect_extents(frees.extents(), extents);
      if (frees.has_registration()) *registrations.add_additions() = frees.registration();
    }
    co_await context_.extents.free(std::move(extents));
    if (registrations.additions().empty()) continue;
    CO_RETURN_IF_ERROR(co_await send_registry_update(context_, inodes_, std::move(registrations)));
    // The deletion of a snapshot may have passed their position in the registry.
    needs_purge = GYREFS_GUARD(purge_after_registration);
  }
}

}  // namespace gyrefs::fs
