#pragma once

#include "fs/client/metadata_reader.h"
#include "proto/snapshot.pb.h"

namespace gyrefs::fs {

// Serves the commands for snapshots on a node. The caller has checked the permissions.
class SnapshotAdmin {
 public:
  SnapshotAdmin(const NodeContext& context, MetadataReader& metadata)
      : context_(context), metadata_(metadata) {}

  // Returns once every node shows the snapshot. Fails with
  // - EINVAL for an invalid name, and ENOTDIR unless the directory is the root or that of a project,
  // - EINPROGRESS during a scan of the project, and ENOTEMPTY if it stores kSnapshotDirectoryName,
  // - EEXIST if the name is in use, EMLINK at the limit of snapshots, and EBUSY if no attempt has succeeded.
  Task<Status> create_snapshot(proto::CreateSnapshotRequest request);
  // Returns once no node shows the snapshot, if it exists. It stays listed until its versions are purged.
  Task<Status> delete_snapshot(proto::DeleteSnapshotRequest request);
  // The result has the effect of each command that has failed before this call, unless it never has one.
  Task<Result<std::vector<cluster::Snapshot>>> fetch_snapshots();
  // Returns the snapshots in the view of this node.
  std::vector<cluster::Snapshot> list_snapshots() const {
    return context_.membership.get_view().snapshots.entries;
  }
  Epoch get_epoch() const { return context_.membership.get_view().snapshots.epoch; }

 private:
  Task<Status> check_creation(const proto::CreateSnapshotRequest& request);

  NodeContext context_;
  MetadataReader& metadata_;
};

// Fails with ENOTDIR or EINPROGRESS unless `record`, of the inode `id`, permits a snapshot of it.
Status check_snapshot_root(InodeId id, const proto::Inode& record);

}  // namespace gyrefs::fs
