#pragma once

#include "fs/metanode/inode_owner.h"
#include "proto/snapshot.pb.h"

namespace gyrefs::fs {

// At the metanode: answers `request` from the live entries that are older than the snapshot, and from the
// versions that it contains.
Task<Result<proto::ReadSnapshotReply>> read_snapshot_state(const NodeContext& context, InodeOwner& owner,
                                                           const proto::ReadSnapshotRequest& request);

}  // namespace gyrefs::fs
