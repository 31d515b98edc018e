#pragma once

#include "block/client/block_client.h"
#include "space/server/region_table.h"

namespace gyrefs::space {

// Sends the pending trims of the region table to their disks, in the background or on demand.
class ShardTrimmer {
 public:
  // `call_count` numbers the allocate and trim calls of `blocks`.
  ShardTrimmer(const Environment& environment, const cluster::ClusterView& view, RegionTable& table,
               block::BlockClient& blocks, uint64_t& call_count);

  // Succeeds once `disk` has answered the trims that were pending, and not suspended, at the call. Those that
  // it refuses stay pending.
  Task<Status> flush_trims(DiskId disk);

 private:
  struct DiskProgress {
    // TrimQueue::get_addition_count at the start of the last flush that applied all trims.
    uint64_t flushed_addition_count = 0;
    Mutex mutex;
  };

  // Returns false if `disk` has applied all trims that are not suspended.
  bool may_have_trims(DiskId disk) const;
  Task<> run_background_flushes();
  Task<> flush_in_background(DiskId disk);
  // Returns the shards whose trims `disk` has refused.
  Task<Result<std::set<block::ShardId>>> send_trims(DiskId disk, const std::vector<PendingTrim>& trims);
  bool is_removed(DiskId disk) const { return view_.disk_table.entries[disk].phase == DiskPhase::kRemoved; }

  Environment environment_;
  const cluster::ClusterView& view_;
  RegionTable& table_;
  block::BlockClient& blocks_;
  uint64_t& call_count_;
  std::map<DiskId, DiskProgress> disks_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
