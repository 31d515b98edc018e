#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "space/region.h"
#include "space/server/table_object.h"

namespace gyrefs::space {

// Reads regions from the table on demand, and keeps at most one copy of each. A region stays while it has a
// handle. The others are evicted in the order of their loading, to bound the memory.
class RegionCache {
 public:
  RegionCache(const cluster::ClusterView& view, TableObject& object, uint64_t capacity_bytes)
      : view_(view), object_(object), capacity_bytes_(capacity_bytes) {}

  // Returns nullptr if the region does not exist. Without `may_have_lost_bytes` it saves a read.
  Task<Result<std::shared_ptr<Region>>> load_region(RegionId id, bool may_have_lost_bytes);
  std::shared_ptr<Region> insert_region(Region region);
  // The caller has a handle of region `id`, and changes nothing that is stored.
  Region& get_region(RegionId id) { return *regions_.at(id); }
  // Returns the cached `region` for a change, and keeps it until release_changed_regions.
  Region& start_change(const RegionHandle& region);
  void finish_change(const Region& region);
  // The object includes all changes before its next read.
  void release_changed_regions() { changed_regions_.clear(); }

 private:
  void evict_regions();

  const cluster::ClusterView& view_;
  TableObject& object_;
  const uint64_t capacity_bytes_;
  // Never iterated, so its order has no effect on a simulation.
  absl::flat_hash_map<RegionId, std::shared_ptr<Region>> regions_;
  std::deque<RegionId> eviction_order_;
  std::vector<RegionHandle> changed_regions_;
  // An estimate of the memory of regions_.
  uint64_t memory_bytes_ = 0;
  // Without it, a second copy could be read while the first is changed, stored and evicted.
  Mutex load_mutex_;
};

}  // namespace gyrefs::space
