#pragma once

#include "runtime/rate_limited_log.h"
#include "space/mover/step_dispatcher.h"
#include "space/server/region_table.h"
#include "space/server/shard_allocator.h"

namespace gyrefs::space {

struct RepairResult {
  uint64_t verified_sector_count = 0;
  uint64_t repaired_sector_count = 0;
  // The requested shards that were unreachable, or that a disk which is down may complete.
  ShardSet unfinished_shards;
  // A row still has an invalid sector. One that is lost or awaits a retained shard leaves no shard
  // unfinished.
  bool has_unrecovered_row = false;
  // No block server executed one of the steps.
  bool has_unexecuted_step = false;
};

// The leader's half of the data mover's one job: it divides a region into CopySteps, and records their
// outcomes in the region table. The caller commits the table.
class RegionMover {
 public:
  RegionMover(const Environment& environment, cluster::Membership& membership, RegionTable& table,
              ShardAllocator& allocator);

  // Verifies `shards` in the live rows of the written `bytes`, and rewrites their invalid sectors.
  Task<RepairResult> repair_bytes(RegionHandle region, Range bytes, ShardSet shards);
  // Fills the new shards of `move`, and finishes it. Returns false, after aborting it, if that fails.
  Task<bool> execute_move(std::unique_ptr<RegionMove> move, bool is_narrowed);

  // Completes the successor of `shard`, from that shard or from the others, and releases it. Returns false if
  // a row is still missing.
  Task<bool> restore_retained_shard(RegionHandle region, RetainedShard shard);
  // Verifies the last row of `region` that a job could not recover, if any. Returns true if that fails again.
  Task<bool> probe_unrecovered_row(RegionHandle region);

  // Returns the disks to which a move has failed recently and since their start, the earliest failure first.
  std::vector<DiskId> list_failed_targets() const;
  // Returns the disks that the last kMaxMoveFailureCount packed copies to them could not write, the latest
  // within long_disk_outage.
  std::vector<DiskId> list_unwritable_targets() const;
  // The number of moves that this leader has finished.
  uint64_t get_move_count() const { return move_count_; }
  // True if the last kMaxMoveFailureCount moves have all failed.
  bool are_moves_failing() const { return consecutive_failure_count_ >= kMaxMoveFailureCount; }
  // The number of concurrent jobs that keeps every block server busy.
  size_t get_job_limit() const { return std::max<size_t>(8, membership_.get_view().disks.size()); }

 private:
  static constexpr uint64_t kMaxMoveFailureCount = 3;

  struct Job {
    RegionHandle region;
    // Without rows.
    CopyStep step;
    // The rows of the target, and the first one that no step has taken.
    RangeSet rows;
    uint64_t next_row = 0;
    bool is_move = false;
    RepairResult result{};
    // The rows of a moved shard that were neither read nor reconstructed.
    RangeSet missing_rows{};
    // The source of a moved shard was read, but one of its rows was not recovered.
    bool is_target_incomplete = false;
    std::vector<Shard> initial_shards = region->layout.shards;
  };

  struct TargetFailure {
    DiskId disk = 0;
    uint64_t boot_id = 0;
    TimePoint expiry_time;
  };

  // The consecutive failures of packed copies to one disk.
  struct PackingFailures {
    uint64_t count = 0;
    TimePoint expiry_time;
  };

  void record_target_failure(DiskId disk);
  void record_packing_result(const RegionLayout& target, const std::vector<DiskId>& failed_disks);
  Task<> run_job(Job& job);
  Task<> run_steps(Job& job);
  Task<> run_step(Job& job, Range rows);
  // Returns false if the region is deleted, or has other shards than at the start of the job.
  static bool is_source_current(const Job& job);
  // Returns those of the job's `rows` that still need a copy.
  static RangeSet get_pending_rows(const Job& job, const RangeSet& rows, Range window);
  void record_lost_rows(const Job& job, const CopyOutcome& outcome);
  // Returns false if the step's shards are unfinished because of these rows.
  bool record_unrecovered_rows(Job& job, const CopyOutcome& outcome, Range window);
  bool is_target_intact(const RegionLayout& target, ShardSet shards) const;

  Environment environment_;
  cluster::Membership& membership_;
  RegionTable& table_;
  ShardAllocator& allocator_;
  StepDispatcher dispatcher_;
  // For each region, the bytes of one row that a job could not recover, and that is not known to be lost.
  std::map<RegionId, Range> unrecovered_bytes_;
  // One for each disk, the earliest first.
  std::vector<TargetFailure> target_failures_;
  std::map<DiskId, PackingFailures> packing_failures_;
  uint64_t move_count_ = 0;
  uint64_t consecutive_failure_count_ = 0;
  uint64_t& repaired_bytes_ = environment_.metrics.get_counter("repaired_bytes");
  uint64_t& moved_bytes_ = environment_.metrics.get_counter("moved_bytes");
  RateLimitedLog loss_log_{environment_, "loss_detection_count", "losses"};
};

}  // namespace gyrefs::space
