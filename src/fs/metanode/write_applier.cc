#include "fs/metanode/write_applier.h"

#include "base/invariant.h"
#include "fs/inode_salvage.h"
#include "fs/metanode/block_map.h"
#include "fs/metanode/sender_state.h"

namespace gyrefs::fs {
namespace {

// A transaction takes no more requests once they amount to log_size divided by this.
constexpr uint64_t kTransactionsPerLog = 8;
// The logged size of a mapping without its inline data, or of a sender state.
constexpr uint64_t kEstimatedEntrySize = 40;

// The writer frees the extents of a batch that gets ESTALE. Those of an applied record may be in a snapshot,
// so a retained inode still tells the two kinds apart.
Task<Result<LockedInode>> lock_for_batch(InodeOwner& owner, InodeId id) {
  CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner.lock(id));
  if (inode.is_live() || (is_retained(inode.record) && GYREFS_GUARD(retained_sender_state))) co_return inode;
  co_await InodeOwner::unlock_durably(inode);
  co_return make_error(ESTALE);
}

}  // namespace

WriteApplier::WriteApplier(const NodeContext& context, InodeOwner& owner, Compactor& compactor)
    : context_(context),
      owner_(owner),
      compactor_(compactor),
      batcher_(context, std::bind_front(&WriteApplier::commit_batch, this)) {}

Task<Status> WriteApplier::apply(Incarnation caller, const proto::WriteBatchRequest& request) {
  const auto update = std::make_shared<Update>(Update{.caller = caller, .request = &request});
  const Status status = co_await batcher_.submit(request.inode(), update);
  GYREFS_CHECK_INVARIANT(I11, !has_error(status, ENOSPC) || context_.blocks.is_congested());
  if (!status.ok()) co_return status;
  context_.count_event("metanode_batch_count");
  co_return update->status;
}

// After a failure, the callers repeat the updates of earlier transactions too, which are then duplicates.
//
// If a transaction would replace too many entries, earlier ones remove them. Nobody sees that state: the
// writer keeps its token until its record is applied, and the record is replayed if it dies.
Task<Status> WriteApplier::commit_batch(InodeId id, const Batch& batch) {
  const uint64_t max_byte_count = context_.config.log_size / kTransactionsPerLog;
  bool has_excess_entries = false;
  for (auto update = batch.begin();;) {
    co_await owner_.wait_for_log_space();
    CO_ASSIGN_OR_RETURN(LockedInode inode, co_await lock_for_batch(owner_, id));
    if (has_excess_entries) {
      CO_ASSIGN_OR_RETURN(const bool has_freed, co_await owner_.free_earlier_steps(inode));
      if (has_freed) continue;
    }
    InodeChange change{.kind = ChangeKind::kWriteBatch};
    MergedUpdates merged;
    const auto first_update = update;
    for (; update != batch.end() && merged.byte_count <= max_byte_count; ++update) {
      CO_RETURN_IF_ERROR(co_await add_update(inode, change, **update, merged));
    }
    if (is_retained(inode.record)) {
      for (std::vector<Mapping>* unused : {&merged.mappings, &merged.preallocations})
        std::ranges::move(std::exchange(*unused, {}), std::back_inserter(merged.abandoned));
    }
    if (has_excess_entries) {
      update = first_update;
      change = {.kind = ChangeKind::kWriteBatch};
      CO_ASSIGN_OR_RETURN(const bool is_complete,
                          co_await remove_overwritten_entries(inode, change, merged.mappings,
                                                              std::move(merged.preallocations)));
      has_excess_entries = !is_complete;
      context_.count_event("overwrite_step_count");
    } else {
      compactor_.observe_mappings(id, merged.mappings);
      const size_t max_count =
          2 * (get_removal_step_count(inode) + merged.mappings.size() + merged.preallocations.size());
      const Status status = co_await overwrite_block_map(inode, change, std::move(merged.mappings),
                                                         std::move(merged.preallocations), max_count);
      if (has_error(status, E2BIG)) {
        update = first_update;
        has_excess_entries = true;
        continue;
      }
      if (!status.ok()) co_return status;
      add_pending_frees(inode, change, merged.abandoned);
      record_modification(inode.record, merged.time, merged.minimum_size);
      if (update == batch.end()) co_return co_await owner_.commit(std::move(change), inode);
    }
    CO_RETURN_IF_ERROR(co_await owner_.apply(std::move(change)));
    context_.count_event("probe_write_batches_split");
    inode = {};
    co_await context_.runtime.yield();
  }
}

Task<Status> WriteApplier::add_update(LockedInode& inode, InodeChange& change, Update& update,
                                      MergedUpdates& merged) {
  const Incarnation writer = update.request->writer();
  if (!merged.senders.contains(writer)) {
    CO_ASSIGN_OR_RETURN(merged.senders[writer], co_await load_sender_state(context_, inode, change, writer));
  }
  update.status = check_sender(context_, update.caller);
  // The batch of a recovered writer is a late duplicate of a replayed one. Its state may be gone.
  if (!update.status.ok() || (GYREFS_GUARD(recovered_writer) && context_.is_recovered(writer)))
    co_return Status();

  proto::SenderState& sender = merged.senders[writer];
  if (update.caller != writer && sender.write_sequence() == 0 && writer < inode.record.sender_loss_limit())
    sender.set_is_uncertain(true);
  for (const proto::WriteRecord& record : update.request->records()) {
    if (record.kind() == proto::WriteRecord::COMPACTION) {
      const bool may_be_applied =
          record.sequence() <= sender.compaction_sequence() || writer < inode.record.sender_loss_limit();
      if (may_be_applied && GYREFS_GUARD(compaction_replay)) continue;
      // The inline data is still in the block map.
      context_.count_event("probe_abandoned_compaction");
      for (const auto& message : record.mappings()) merged.abandoned.push_back(Mapping::parse(message));
      continue;
    }
    const bool is_append = record.kind() == proto::WriteRecord::APPEND;
    // The sender may have died before it freed the extents of an append that was refused.
    const bool is_refused = GYREFS_GUARD(refused_append_replay) && is_append &&
                            record.sequence() == sender.request_sequence() && sender.error_code() != 0;
    if (record.sequence() <= (is_append ? sender.request_sequence() : sender.write_sequence()) &&
        !is_refused && GYREFS_GUARD(write_sequence)) {
      context_.count_event("probe_duplicate_write_record");
      continue;
    }
    if (is_append) {
      // The append never returned, and placing it would need a token that a dead node may hold (I12).
      context_.count_event("probe_abandoned_append");
      sender.set_request_sequence(record.sequence());
      if (GYREFS_GUARD(abandoned_append_outcome)) sender.set_error_code(ECANCELED);
    } else {
      advance_write_sequence(sender, record.sequence());
    }
    if (record.sequence() > sender.obsolete_time_sequence() || is_append ||
        !GYREFS_GUARD(obsolete_write_time))
      merged.time = std::max(merged.time, FileTime::parse(record));
    merged.minimum_size = std::max(merged.minimum_size, record.minimum_size());
    for (const auto& message : record.preallocations()) {
      merged.preallocations.push_back(Mapping::parse(message));
      merged.byte_count += kEstimatedEntrySize;
    }
    for (const auto& message : record.mappings()) {
      Mapping mapping = Mapping::parse(message);
      // Applying the record again could undo a later write, and omitting it could show older bytes.
      if (sender.is_uncertain() && GYREFS_GUARD(lost_sender)) mapping = make_lost_mapping(mapping.range);
      (is_append ? merged.abandoned : merged.mappings).push_back(std::move(mapping));
      merged.byte_count += kEstimatedEntrySize + message.data().size();
    }
  }
  merged.byte_count += kEstimatedEntrySize;
  store_sender_state(inode, change, writer, sender);
  co_return Status();
}

}  // namespace gyrefs::fs
