#pragma once

#include "cluster/snapshot_list.h"
#include "proto/fs_format.pb.h"

namespace gyrefs::fs {

// The snapshots that can contain one inode, as of one view.
struct SnapshotCoverage {
  // For an inode of `project`, which may be 0.
  static SnapshotCoverage select_for_project(const cluster::SnapshotList& snapshots, InodeId project);
  static SnapshotCoverage select_for_inode(const cluster::SnapshotList& snapshots,
                                           const proto::Inode& record);

  // Returns true if a snapshot contains an entry that was stored in the epoch `birth`, and is still live.
  bool covers_live_entry(Epoch birth) const { return !ids.empty() && birth < ids.back(); }
  // The same for one that was replaced in the epoch `death`. Also true if that is later than this view.
  bool covers_version(Epoch birth, Epoch death) const {
    const auto id = std::ranges::upper_bound(ids, birth);
    return death > epoch || (id != ids.end() && *id <= death);
  }

  // The birth of the entries that are stored now, and the death of those that they replace.
  Epoch epoch = 0;
  // Ascending.
  std::vector<cluster::SnapshotId> ids;
};

// Returns true for a file from O_TMPFILE without a name, unless disk format 5 has stored versions of it.
inline bool is_hidden_from_snapshots(const proto::Inode& record) {
  return record.is_linkable() && !record.has_versions();
}

// Returns the latest snapshot epoch in which the inode was changed.
inline Epoch get_snapshot_epoch(const proto::Inode& record) {
  return std::max(record.birth(), record.purge_epoch());
}

}  // namespace gyrefs::fs
