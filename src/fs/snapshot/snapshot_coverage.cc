#include "fs/snapshot/snapshot_coverage.h"

#include "base/guard.h"

namespace gyrefs::fs {

SnapshotCoverage SnapshotCoverage::select_for_project(const cluster::SnapshotList& snapshots,
                                                      InodeId project) {
  SnapshotCoverage coverage{.epoch = snapshots.epoch};
  for (const cluster::Snapshot& snapshot : snapshots.entries) {
    if (snapshot.is_preserved() && (snapshot.directory == kRootInode || snapshot.directory == project))
      coverage.ids.push_back(snapshot.id);
  }
  return coverage;
}

SnapshotCoverage SnapshotCoverage::select_for_inode(const cluster::SnapshotList& snapshots,
                                                    const proto::Inode& record) {
  SnapshotCoverage coverage = select_for_project(snapshots, record.project());
  // A restored cluster record can have a lower epoch.
  coverage.epoch = std::max(coverage.epoch, get_snapshot_epoch(record));
  const bool is_unlinked = record.link_count() == 0 && !record.is_linkable();
  std::erase_if(coverage.ids, [&](cluster::SnapshotId id) {
    return is_hidden_from_snapshots(record) || id <= record.first_link_epoch() ||
           (is_unlinked && id > record.unlink_epoch()) ||
           (id <= record.snapshot_loss_epoch() && GYREFS_GUARD(salvaged_snapshot));
  });
  return coverage;
}

}  // namespace gyrefs::fs
