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
  void prefetch(Extent extent);

 private:
  void start_loads(const RegionLayout& layout, Range bytes);
  Task<> fetch_layout_and_start_loads(Extent extent);

  LayoutCache& layouts_;
  ExtentReader& reader_;
  const uint64_t max_prefetch_bytes_;
  RangeCache cache_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
