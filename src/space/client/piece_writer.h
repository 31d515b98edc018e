#pragma once

#include "space/client/region_pool.h"
#include "space/disk_observer.h"
#include "space/row_codec.h"

namespace gyrefs::space {

// Encodes the allocated pieces of writes and sends their shards. Retires the regions on disks that fail or
// are slow.
class PieceWriter {
 public:
  PieceWriter(const Environment& environment, block::BlockClient& blocks, DiskObserver& health,
              RegionPool& pool);

  // Returns true if every shard is durable. With `may_cancel`, it does not wait for one stalled shard.
  Task<bool> write_piece(const Allocation& allocation, Buffer data, bool may_cancel);

 private:
  struct PieceProgress {
    // The latency of each durable shard, by shard index.
    std::map<size_t, Duration> latencies;
    Event one_shard_remains;
    // A shard may wait for its allocation or for a new connection, which says nothing about its disk.
    bool includes_setup = false;
  };

  // Returns true if every shard is durable.
  Task<bool> write_shards(OpenRegion& region, RowBatch batch, PieceProgress& progress);
  Task<> write_shard(OpenRegion& region, size_t shard_index, Range rows, Buffer sectors,
                     PieceProgress& progress);
  // Returns false when the last shard has stalled and `region` is retired. Otherwise it never returns.
  Task<bool> wait_for_stalled_shard(const OpenRegion& region, PieceProgress& progress);
  // Waits for as long as the last shard of a piece may take after the others, which took `duration`.
  Task<> wait_for_stall_timeout(DiskId disk, Duration duration);
  void detect_slow_disks(const RegionLayout& layout, const PieceProgress& progress);

  Environment environment_;
  block::BlockClient& blocks_;
  DiskObserver& health_;
  RegionPool& pool_;
  Semaphore bytes_in_flight_{64 * kMiB};
};

}  // namespace gyrefs::space
