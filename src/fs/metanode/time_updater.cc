#include "fs/metanode/time_updater.h"

#include <sys/stat.h>

#include "fs/authorization.h"
#include "fs/metanode/attribute_editor.h"
#include "fs/metanode/block_map.h"

namespace gyrefs::fs {
namespace {

AttributeChanges parse_time_update(const proto::UpdateTimesRequest& request) {
  AttributeChanges changes{.modification_time = AttributeChanges::kCurrentTime,
                           .has_write_access = request.has_write_access()};
  if (request.has_size()) changes.size = request.size();
  if (request.sets_access_time()) changes.access_time = AttributeChanges::kCurrentTime;
  return changes;
}

}  // namespace

Task<Result<proto::GetInodeReply>> TimeUpdater::update_times(const proto::UpdateTimesRequest& request,
                                                             Incarnation sender) {
  const auto update = std::make_shared<Update>(Update{.sender = sender, .request = &request});
  CO_RETURN_IF_ERROR(co_await batcher_.submit(request.inode(), update));
  co_return std::move(update->reply);
}

Task<Status> TimeUpdater::commit_batch(InodeId id, const Batcher<Update, InodeId>::Batch& updates) {
  // This also commits the times of the dirty writes, which the new time must exceed.
  CO_ASSIGN_OR_RETURN(const proto::Inode queried, co_await size_resolver_.query_record(id));
  CO_ASSIGN_OR_RETURN(LockedInodes locked, co_await owner_.take_over({id}, /*new_id=*/0, /*served_id=*/id));
  LockedInode& inode = locked.at(id);
  if (!inode.is_live()) {
    co_await InodeOwner::unlock_durably(inode);
    co_return make_error(ESTALE);
  }
  std::vector<proto::RequestLease> leases(updates.size());
  std::vector<PendingChange> changes(updates.size());
  for (size_t index = 0; index < updates.size(); ++index) {
    leases[index].set_request_id(updates[index]->request->request_id());
    changes[index] = {.lease = &leases[index], .sender = updates[index]->sender};
  }
  co_await admission_.admit_changes(inode, changes);

  // A change that exceeds this empty reservation is left to AttributeEditor, which can wait for space.
  GrowthReservation growth(context_.metadata_admission);
  InodeChange change{.reservation = &growth};
  const FileTime now = get_next_time(inode.record, ClockReading::read(context_));
  for (size_t index = 0; index < updates.size(); ++index) {
    const proto::UpdateTimesRequest& request = *updates[index]->request;
    Status status = changes[index].status;
    if (status.ok()) status = co_await check_update(inode, queried, request);
    if (!status.ok()) {
      updates[index]->reply = status;
      continue;
    }
    if (!request.follows_applied_change()) {
      apply_size_and_times(inode.record, parse_time_update(request), now);
    } else if (inode.record.has_explicit_time()) {
      // The change has cleared this flag, so a later utimes has set it.
      continue;
    } else {
      record_modification(inode.record, now);
      change.kind = ChangeKind::kCommitted;
    }
    change.update(inode);
  }
  const Status status = change.updated_inodes.empty() ? Status() : co_await owner_.apply(std::move(change));
  // Readers ask this node, which waits for the commit.
  inode.attribute_pin.reset();
  co_await InodeOwner::unlock_durably(inode);
  if (!status.ok()) co_return has_error(status, ENOSPC) ? make_error(ClusterError::kConflict) : status;
  for (const std::shared_ptr<Update>& update : updates) {
    if (!update->reply.ok()) continue;
    context_.count_event("time_update_count");
    *update->reply->mutable_inode() = inode.record;
  }
  co_return Status();
}

// A truncation takes effect at the moment of `queried`, at which it changes no byte.
Task<Status> TimeUpdater::check_update(const LockedInode& inode, const proto::Inode& queried,
                                       const proto::UpdateTimesRequest& request) {
  const proto::Inode& record = inode.record;
  const Status conflict = make_error(ClusterError::kConflict);
  if (request.follows_applied_change()) co_return Status();
  if (!S_ISREG(record.mode())) co_return conflict;
  if (request.has_size()) {
    if (queried.size() != request.size() || record.size() != request.size() ||
        queried.permission_version() != record.permission_version() ||
        (record.mode() & (S_ISUID | S_ISGID)) != 0 || !owner_.check_contents(inode).ok())
      co_return conflict;
    // A truncation frees the preallocations beyond the size. fallocate flushes them before it returns.
    CO_ASSIGN_OR_RETURN(const auto preallocations, co_await read_block_map(inode, {record.size(), kInfinity},
                                                                           1, KeyPrefix::kPreallocation));
    if (!preallocations.empty()) co_return conflict;
  }
  co_return authorize_attribute_changes(parse_credentials(request.caller()), inode.get_attributes(),
                                        parse_time_update(request))
      .status();
}

}  // namespace gyrefs::fs
