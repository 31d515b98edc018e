#pragma once

#include <absl/container/btree_map.h>

#include "space/client/extent_reader.h"

namespace gyrefs::space {

// An LRU cache of region bytes, which also coalesces concurrent reads.
//
// An entry covers the sectors of a requested extent and no more. Those are written and immutable, so entries
// are never invalidated.
class DataCache {
 public:
  DataCache(const Environment& environment, ExtentReader& reader);

  Task<Result<BufferList>> read(Extent extent);
  void prefetch(Extent extent);

 private:
  // It is in recency_order_ once its data has arrived.
  struct Entry : ListHook {
    // The request that created the entry. `bytes` is its range, rounded to sectors.
    Extent extent;
    Range bytes;
    Result<PayloadBytes> data;
    Event loaded;
    TimePoint last_use_time;
  };

  // Returns the entry that holds the first byte of `extent`, and starts loading one if there is none.
  std::shared_ptr<Entry> get_entry(const Extent& extent);
  Task<> load_entry(std::shared_ptr<Entry> entry);
  void mark_used(Entry& entry);
  void evict_oldest_entry();
  Task<> evict_idle_entries();

  Environment environment_;
  ExtentReader& reader_;
  // By region and end offset.
  absl::btree_map<std::pair<RegionId, uint64_t>, std::shared_ptr<Entry>> entries_;
  IntrusiveList<Entry> recency_order_;
  uint64_t cached_bytes_ = 0;
  uint64_t loading_bytes_ = 0;
  bool is_evicting_ = false;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
