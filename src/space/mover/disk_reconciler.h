#pragma once

#include "block/client/block_client.h"
#include "space/mover/mover_context.h"

namespace gyrefs::space {

// Compares the shard table of each disk with the region table, once for each boot of its block server. It
// gives a disk of format 1 its shards, and trims those that a rollback has restored. The RebuildScheduler
// allocates the missing ones.
class DiskReconciler {
 public:
  explicit DiskReconciler(const MoverContext& context);

 private:
  Task<> watch_disks();
  Task<> reconcile_until_done(DiskId disk);
  Task<Status> reconcile_disk(DiskId disk, uint64_t boot_id);
  // Records damage of the region table if `disk` has a shard of a region that the table has lost. `list` is
  // the first page of its shards.
  Task<Status> detect_outdated_table(DiskId disk, block::ShardList list);
  Task<Status> adopt_format_1_shards(DiskId disk);
  bool needs_reconciliation(DiskId disk) const;

  MoverContext context_;
  block::BlockClient blocks_;
  // The ids that no leader has used, according to the table.
  const Range unused_region_ids_;
  std::map<DiskId, uint64_t> reconciled_boot_ids_;
  std::set<DiskId> busy_disks_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
