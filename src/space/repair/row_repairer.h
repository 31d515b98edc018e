#pragma once

#include "runtime/rate_limited_log.h"
#include "space/repair/background_copy.h"
#include "space/row_codec.h"

namespace gyrefs::space {

// Reads the `shards` of batch.rows from the disks, bypassing their caches. Unreadable shards stay absent.
Task<> read_shards(Runtime& runtime, block::BlockClient& blocks, RowBatch& batch, ShardSet shards);

struct RepairResult {
  uint64_t verified_sector_count = 0;
  uint64_t repaired_sector_count = 0;
  // The suspect shards that were unreachable, or that still have an invalid sector.
  ShardSet unfinished_shards;
};

// Verifies live rows and rewrites their invalid sectors, one batch at a time. It records lost rows durably.
//
// A sector's contents follow from its identity, so concurrent repairs of one row write the same bytes. The
// sectors of a batch are pinned until no write to them can be in flight (I3).
class RowRepairer {
 public:
  RowRepairer(const Environment& environment, cluster::Membership& membership, RegionTable& table);

  // Processes the live ones of the written `rows`, if one of the `suspects` has an invalid sector in them.
  // `move_target` is a shard index with the pinned position to use instead of the one in the table, which is
  // copied to it if its disk is up.
  Task<RepairResult> repair_rows(RegionId id, Range rows, ShardSet suspects,
                                 std::optional<std::pair<size_t, Shard>> move_target = std::nullopt);

 private:
  // Copies sectors without verifying them, and ignores failures.
  Task<> copy_rows(Shard source, Shard target, Range rows);
  Task<> repair_batch(RowBatch batch, ShardSet suspects, RepairResult& result);
  // Returns the shards with a failed write.
  Task<ShardSet> write_rebuilt_rows(const RowBatch& batch, const RebuiltRows& rebuilt, RepairResult& result);
  // Updates Region::lost_bytes from the verification of `batch`. Returns true if they have changed.
  bool update_lost_bytes(const RowBatch& batch, const RebuiltRows& rebuilt);
  void unpin_after_failed_write(DiskId disk, Range sectors);

  Environment environment_;
  cluster::Membership& membership_;
  RegionTable& table_;
  block::BlockClient blocks_;
  uint64_t& repaired_bytes_ = environment_.metrics.get_counter("repaired_bytes");
  RateLimitedLog loss_log_{environment_, "loss_detection_count", "losses"};
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
