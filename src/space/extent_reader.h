#pragma once

#include "space/disk_health.h"
#include "space/layout_cache.h"

namespace gyrefs {

// Reads from the disks until the result is certain, and reports invalid sectors for repair.
class ExtentReader {
 public:
  static constexpr uint64_t kMaxReadSize = 512 * kSectorPayloadSize;

  ExtentReader(const Environment& environment, SpaceClient& manager, BlockClient& blocks, DiskHealth& health,
               LayoutCache& layouts);

  // Returns the bytes round_to_sectors(extent), which are at most kMaxReadSize. Fails as ExtentStore::read.
  Task<Result<Buffer>> read_sectors(Extent extent);

 private:
  void report_corruption(const Extent& extent);
  Task<> send_corruption_report(Extent extent);

  Environment environment_;
  SpaceClient& manager_;
  BlockClient& blocks_;
  DiskHealth& health_;
  LayoutCache& layouts_;
  Semaphore bytes_in_flight_{64 * kMiB};
  size_t unsent_report_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace gyrefs
