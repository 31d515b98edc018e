#pragma once

#include "space/mover/rebuild_scheduler.h"

namespace gyrefs::space {

// Moves shards from the fuller disks to those that are much emptier, such as added ones. It leaves the
// differences that placement by load intends, and pauses during repairs and bursts of traffic.
class Rebalancer {
 public:
  Rebalancer(const MoverContext& context, const RebuildScheduler& rebuilds);

  // For a short time, moves shards without delays and for smaller differences, because a call waits for
  // space. Returns false if no move has started by then.
  Task<bool> start_recovery();
  bool has_moves() const { return !moving_regions_.empty(); }
  // Returns the raw bytes that the running pass has yet to move if all its disks can reach the mean.
  uint64_t count_backlog_bytes() const;
  uint64_t estimate_remaining_seconds(uint64_t backlog_bytes) const {
    return rate_.estimate_remaining_seconds(backlog_bytes);
  }

 private:
  // The sectors of a disk that may take part, or zeros.
  struct DiskUsage {
    double capacity = 0;
    double available = 0;
    // See ImbalanceLimit::get_intended_difference.
    double intended_free_difference = 0;

    double get_used_fraction() const { return 1 - available / capacity; }
    // Returns the used fraction that the disk would have without placement by load.
    double get_adjusted_used_fraction() const { return get_used_fraction() + intended_free_difference; }
  };
  struct ClusterUsage {
    std::vector<DiskUsage> disks;
    double mean_used_fraction = 0;
    // A shard moves only to a disk whose used fraction is lower by at least this much.
    double min_imbalance = 0;
  };

  Task<> run_passes();
  // Returns true if a shard has moved.
  Task<bool> unload_disks(std::vector<DiskId> sources);
  Task<> unload_disk(DiskId disk);
  bool has_waiting_call() const { return context_.get_time() < recovery_end_time_; }
  bool should_yield_to_clients();
  ClusterUsage measure_usage() const;
  // Returns the disks to which a move of `sector_count` sectors from `source` improves the balance.
  static DiskMask select_targets(const ClusterUsage& usage, DiskId source, uint64_t sector_count);
  static bool has_target(const ClusterUsage& usage, DiskId source);
  Task<std::vector<DiskId>> list_sources() const;

  MoverContext context_;
  const RebuildScheduler& rebuilds_;
  RateMeter rate_;
  std::set<DiskId> sources_;
  std::set<RegionId> moving_regions_;
  bool has_progressed_ = false;
  // The last check outside of a burst, and the earliest end of the current one.
  TimePoint burst_start_time_ = context_.get_time();
  TimePoint burst_end_time_ = TimePoint::min();
  TimePoint recovery_end_time_ = TimePoint::min();
  Condition recovery_started_;
  uint64_t finished_pass_count_ = 0;
  // Notified before each attempt to move a shard, and at the end of a pass.
  Condition progressed_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
