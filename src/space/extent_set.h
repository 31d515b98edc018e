#pragma once

#include <map>
#include <utility>
#include <vector>

#include "base/range_set.h"
#include "space/extent.h"

namespace gyrefs::space {

// The union of extents and their padding. Adjacent extents merge, in whatever order they arrive.
class ExtentSet {
 public:
  void insert(const Extent& extent) { bytes_by_region_[extent.region].insert(get_padded_range(extent)); }

  // Both empty the set. The extents are maximal, and in ascending order.
  std::map<RegionId, RangeSet> take_bytes_by_region() { return std::exchange(bytes_by_region_, {}); }
  std::vector<Extent> take_extents() {
    std::vector<Extent> extents;
    for (const auto& [region, bytes] : take_bytes_by_region()) {
      for (const Range& range : bytes.get_ranges()) extents.push_back(make_extent(region, range));
    }
    return extents;
  }

 private:
  std::map<RegionId, RangeSet> bytes_by_region_;
};

}  // namespace gyrefs::space
