#pragma once

#include "space/mover/mover_context.h"
#include "space/mover/rate_meter.h"

namespace gyrefs::space {

// Restores redundancy. It verifies the shards on restarted disks, and moves those on disks that are draining
// or need a rebuild. The regions with the most affected shards go first. The table is its only progress, so a
// new leader continues where the last one stopped.
class RebuildScheduler {
 public:
  explicit RebuildScheduler(const MoverContext& context);

  bool has_jobs() const { return jobs_.get_count() > 0; }
  // Returns the shards on `disk` that cannot be relied on: all while it is down or needs a rebuild, or else
  // the unverified ones.
  ShardTotals get_degraded_totals(DiskId disk) const;
  uint64_t estimate_remaining_seconds(uint64_t backlog_bytes) const {
    return rate_.estimate_remaining_seconds(backlog_bytes);
  }

 private:
  Task<> run_passes();
  // Starts a job for each region that needs one, until a disk changes its state.
  Task<> run_pass();
  Task<> close_affected_regions();
  // Visits the regions with `ids` that have `shard_counts` shards on `disks`. Returns false to end the pass.
  Task<bool> visit_regions(const std::vector<DiskId>& disks, Range ids, Range shard_counts,
                           uint64_t change_count);
  Task<> restore_region(RegionId id);
  // Copies `region` to a narrower stripe if no failure group is left for its shard on `draining_disk`.
  Task<bool> narrow_region(RegionHandle region, DiskId draining_disk);
  Task<> verify_restarted_shards(RegionHandle region);

  // Returns the disks that have degraded shards, or shards that must move.
  std::vector<DiskId> list_affected_disks() const;
  bool has_work(DiskId disk) const;
  bool has_work() const;
  bool must_evacuate(DiskId disk) const;
  // Returns the shards whose disk is up and may have lost data since their verification.
  ShardSet get_restarted_shards(const RegionLayout& layout) const;
  void record_progress(uint64_t sector_count, TimePoint start_time);

  MoverContext context_;
  RateMeter rate_;
  bool has_progressed_ = false;
  JobGroup jobs_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
