#pragma once

#include <span>

#include "space/client/open_region.h"
#include "space/space_client.h"

namespace gyrefs::space {

// A node's open regions, from their grant to their final release.
class RegionPool {
 public:
  RegionPool(const Environment& environment, cluster::Membership& membership, SpaceClient& manager);

  void add_region(RegionLayout layout);
  // Returns the bytes that can be allocated.
  uint64_t get_unused_bytes() const { return unused_bytes_; }
  // Allocates one piece of a write of `size` bytes. Requires get_unused_bytes() > 0.
  Allocation allocate(uint64_t size);
  // Defers the release of the regions as idle.
  void record_use() { is_used_ = true; }

  void commit(const Extent& extent);
  void discard(const Extent& extent);
  proto::SpaceSnapshot make_snapshot() const;
  proto::SpaceProgressRequest make_progress_report() const;

  void retire_regions_on(DiskId disk);
  // Retires every region, and returns once the manager has taken back all but the committed and pending
  // bytes.
  Task<> return_unused_space();
  // Retires every region, and returns once each is finally released.
  Task<> release_regions();

 private:
  OpenRegion* find_region(RegionId id) const;
  void retire_region(OpenRegion& region);
  void retire_all_regions();
  Task<> run_releases(std::shared_ptr<OpenRegion> region);
  Task<> run_maintenance();

  Environment environment_;
  cluster::Membership& membership_;
  SpaceClient& manager_;
  std::map<RegionId, std::shared_ptr<OpenRegion>> regions_;
  // The regions that are not retired, oldest first.
  std::vector<std::shared_ptr<OpenRegion>> writable_regions_;
  uint64_t unused_bytes_ = 0;
  uint64_t allocation_count_ = 0;
  bool is_used_ = false;
  // Notified when a region is added and after each release.
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
