#pragma once

#include "cluster/snapshot_list.h"
#include "fsck/findings.h"

namespace gyrefs::fsck {

// Returns one path in a snapshot for each inode that the snapshot cannot read.
std::map<InodeId, std::string> find_damaged_snapshot_paths(const Findings& findings,
                                                           const cluster::SnapshotList& snapshots);

}  // namespace gyrefs::fsck
