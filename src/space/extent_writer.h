#pragma once

#include "space/region_reserver.h"

namespace gyrefs {

// Splits a write into pieces, and encodes and sends them concurrently.
class ExtentWriter {
 public:
  ExtentWriter(const Environment& environment, BlockClient& blocks, DiskHealth& health, RegionPool& pool,
               RegionReserver& reserver);

  // See ExtentStore::write.
  Task<Result<std::vector<Extent>>> write(Buffer data, bool wait_for_space);

 private:
  // Returns true if every shard is durable.
  Task<bool> write_piece(const Allocation& allocation, Buffer data);
  // Returns the latency, or nullopt after a failure.
  Task<std::optional<Duration>> write_shard(OpenRegion& region, size_t shard_index, Range rows,
                                            Buffer sectors);
  void detect_slow_disks(const RegionLayout& layout, const std::vector<std::optional<Duration>>& latencies);

  Environment environment_;
  BlockClient& blocks_;
  DiskHealth& health_;
  RegionPool& pool_;
  RegionReserver& reserver_;
  Semaphore bytes_in_flight_{64 * kMiB};
};

}  // namespace gyrefs
