#pragma once

#include "fs/client/inode_cache.h"
#include "fs/snapshot/snapshot_ids.h"
#include "proto/snapshot.pb.h"

namespace gyrefs::fs {

constexpr std::string_view kSnapshotDirectoryName = ".snapshots";

// Stands in for the metanode of each id that is_snapshot_inode, so the client code reads, caches and
// prefetches such inodes like any others.
class SnapshotBrowser {
 public:
  SnapshotBrowser(const NodeContext& context, InodeCache& inodes, SnapshotIds& ids)
      : context_(context), inodes_(inodes), ids_(ids) {}

  // Fails with ESTALE if the snapshot is deleted, and with EROFS unless `request` is a query.
  template <typename Reply, typename Request>
  Task<Result<Reply>> answer_request(InodeId id, Request request) {
    if constexpr (requires { answer_query(id, request); }) {
      co_return co_await answer_query(id, std::move(request));
    } else {
      co_return make_error(EROFS);
    }
  }

  // For a `name` that `directory` does not store. Fails with ENOENT unless it names a snapshot directory.
  Result<Attributes> look_up_snapshot_directory(InodeId directory, std::string_view name);
  // Drops what is cached about the inodes of deleted snapshots.
  void forget_deleted_snapshots();

 private:
  Task<Result<proto::GetInodeReply>> answer_query(InodeId id, proto::GetInodeRequest query);
  Task<Result<proto::GetMapReply>> answer_query(InodeId id, proto::GetMapRequest query);
  Task<Result<proto::ReadEntriesReply>> answer_query(InodeId id, proto::ReadEntriesRequest query);
  Result<SnapshotInode> find_origin(InodeId id) const;
  Task<Result<proto::ReadSnapshotReply>> send_query(SnapshotInode origin, proto::ReadSnapshotRequest request);

  // The snapshot directory of `directory` exists while that has a ready snapshot. It is never cached.
  std::vector<cluster::Snapshot> list_ready_snapshots(InodeId directory) const;
  Result<proto::Inode> make_directory_record(InodeId directory) const;
  proto::ReadEntriesReply list_directory_entries(InodeId directory, const proto::ReadEntriesRequest& query);

  NodeContext context_;
  InodeCache& inodes_;
  SnapshotIds& ids_;
};

}  // namespace gyrefs::fs
