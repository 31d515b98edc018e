#pragma once

#include <span>

#include "space/client/open_region.h"
#include "space/space_client.h"

namespace gyrefs::space {

// A node's open regions, from their grant to their final release.
class RegionPool {
 public:
  RegionPool(const Environment& environment, cluster::Membership& membership, SpaceClient& manager);

  void add_region(RegionLayout layout, SpaceClass space_class);
  // Returns the first `size` bytes of a preallocation region, which is then retired.
  Allocation add_preallocation(RegionLayout layout, uint64_t size);
  // Returns the bytes that a write of `space_class` can allocate.
  uint64_t get_unused_bytes(SpaceClass space_class) const;
  // These two require get_unused_bytes(space_class) > 0. The second allocates one piece of a write of `size`
  // bytes.
  uint64_t get_next_row_size(SpaceClass space_class) const {
    return get_next_region(space_class)->layout.get_row_size();
  }
  Allocation allocate(uint64_t size, SpaceClass space_class);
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
  // The regions of one SpaceClass that are not retired.
  struct WritableRegions {
    // Oldest first.
    std::vector<std::shared_ptr<OpenRegion>> regions;
    uint64_t unused_bytes = 0;
  };

  std::shared_ptr<OpenRegion> insert_region(RegionLayout layout);
  WritableRegions& get_writable(const OpenRegion& region) {
    return writable_[static_cast<size_t>(region.space_class)];
  }
  const std::shared_ptr<OpenRegion>& get_next_region(SpaceClass space_class) const;
  OpenRegion* find_region(RegionId id) const;
  void retire_region(OpenRegion& region);
  void retire_all_regions();
  Task<> run_releases(std::shared_ptr<OpenRegion> region);
  Task<> run_maintenance();

  Environment environment_;
  cluster::Membership& membership_;
  SpaceClient& manager_;
  std::map<RegionId, std::shared_ptr<OpenRegion>> regions_;
  // Indexed by SpaceClass.
  std::array<WritableRegions, 2> writable_;
  uint64_t allocation_count_ = 0;
  bool is_used_ = false;
  // Notified when a region is added and after each release.
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
