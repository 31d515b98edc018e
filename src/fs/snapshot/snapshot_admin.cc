#include "fs/snapshot/snapshot_admin.h"

#include "fs/client/directory_client.h"
#include "fs/quota/quota_client.h"

namespace gyrefs::fs {

Status check_snapshot_root(InodeId id, const proto::Inode& record) {
  if (id != kRootInode && record.project() != id)
    return make_error(ENOTDIR, "the inode is neither the root directory nor that of a project");
  return record.is_project_pending() ? make_error(EINPROGRESS, "the scan of the project has not finished")
                                     : Status();
}

Task<Status> SnapshotAdmin::create_snapshot(proto::CreateSnapshotRequest request) {
  CO_RETURN_IF_ERROR(check_entry_name(request.name()));
  CO_ASSIGN_OR_RETURN(const proto::Inode record, co_await metadata_.get_record(request.directory(), false));
  CO_RETURN_IF_ERROR(check_snapshot_root(request.directory(), record));
  const auto entry = co_await metadata_.find_entry(request.directory(), std::string(kSnapshotDirectoryName));
  if (entry.ok()) co_return make_error(ENOTEMPTY, "a stored entry would hide the snapshot");
  co_return (co_await call_leader_service<proto::SnapshotCommandReply>(context_, std::move(request)))
      .status();
}

Task<Status> SnapshotAdmin::delete_snapshot(proto::DeleteSnapshotRequest request) {
  co_return (co_await call_leader_service<proto::SnapshotCommandReply>(context_, std::move(request)))
      .status();
}

}  // namespace gyrefs::fs
