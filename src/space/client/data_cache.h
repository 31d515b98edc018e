#pragma once

#include "runtime/range_cache.h"
#include "space/client/extent_reader.h"

namespace gyrefs::space {

// A node's cache of extents. Their sectors are immutable, so nothing is invalidated.
class DataCache {
 public:
  DataCache(const Environment& environment, LayoutCache& layouts, ExtentReader& reader);

  // See the methods of ExtentStore with these names.
  Task<Result<BufferList>> read(Extent extent);
  void prefetch(Extent extent, bool is_speculative);

 private:
  void start_loads(const RegionLayout& layout, Range bytes, bool is_speculative);
  Task<> fetch_layout_and_start_loads(Extent extent, bool is_speculative);

  LayoutCache& layouts_;
  ExtentReader& reader_;
  const uint64_t max_prefetch_bytes_;
  RangeCache cache_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
