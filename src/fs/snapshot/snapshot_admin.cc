#include "fs/snapshot/snapshot_admin.h"

#include "fs/client/directory_client.h"
#include "fs/leader_command.h"
#include "fs/quota/quota_client.h"

namespace gyrefs::fs {

Status check_snapshot_root(InodeId id, const proto::Inode& record) {
  if (id != kRootInode && record.project() != id)
    return make_error(ENOTDIR, "the inode is neither the root directory nor that of a project");
  return record.is_project_pending() ? make_error(EINPROGRESS, "the scan of the project has not finished")
                                     : Status();
}

Task<Status> SnapshotAdmin::create_snapshot(proto::CreateSnapshotRequest request) {
  const Status status = co_await check_creation(request);
  // The operation may be repeated after a lapse.
  if (!status.ok() && !context_.membership.get_view().snapshots.has_applied_creation(request.request_id()))
    co_return status;
  co_return co_await send_leader_command<proto::SnapshotCommandReply>(context_, std::move(request));
}

Task<Status> SnapshotAdmin::check_creation(const proto::CreateSnapshotRequest& request) {
  CO_RETURN_IF_ERROR(check_entry_name(request.name()));
  CO_ASSIGN_OR_RETURN(const proto::Inode record, co_await metadata_.get_record(request.directory(), false));
  CO_RETURN_IF_ERROR(check_snapshot_root(request.directory(), record));
  const auto entry = co_await metadata_.find_entry(request.directory(), std::string(kSnapshotDirectoryName));
  co_return entry.ok() ? make_error(ENOTEMPTY, "a stored entry would hide the snapshot") : Status();
}

Task<Status> SnapshotAdmin::delete_snapshot(proto::DeleteSnapshotRequest request) {
  return send_leader_command<proto::SnapshotCommandReply>(context_, std::move(request));
}

Task<Result<std::vector<cluster::Snapshot>>> SnapshotAdmin::fetch_snapshots() {
  if (GYREFS_GUARD(snapshot_list_barrier)) {
    CO_ASSIGN_OR_RETURN(const auto reply, co_await call_leader_service<proto::GetSnapshotEpochReply>(
                                              context_, proto::GetSnapshotEpochRequest()));
    co_await context_.membership.wait_for_epoch(reply.epoch());
  }
  co_return list_snapshots();
}

}  // namespace gyrefs::fs
