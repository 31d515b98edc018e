#pragma once

#include <deque>
#include <map>

#include "base/range_set.h"
#include "base/types.h"

namespace gyrefs::inline runtime {

// Selects how many bytes a RangeCache keeps in streamed entries, which are large and have been read exactly
// once. With few, the allocator recycles their buffers, whereas a growing cache takes a page fault for every
// 4 KiB. The capacity grows when evicted bytes are requested again. See journal/streaming-reads.md.
class StreamingPolicy {
 public:
  static constexpr uint64_t kMinCapacity = 8 * kMiB;

  explicit StreamingPolicy(uint64_t cache_capacity) : cache_capacity_(cache_capacity) {}

  uint64_t get_capacity() const { return kMinCapacity + extra_capacity_; }
  // A streamed entry was evicted because of get_capacity().
  void record_eviction(uint64_t object, Range range);
  // Returns true if the load of `range` is the consequence of such an eviction.
  bool record_load(uint64_t object, Range range);
  void erase_evictions(uint64_t object, Range range);

 private:
  const uint64_t cache_capacity_;
  uint64_t extra_capacity_ = 0;
  // The last cache_capacity_ bytes of evictions, in order and by object.
  std::deque<std::pair<uint64_t, Range>> evictions_;
  std::map<uint64_t, RangeSet> evicted_ranges_;
  uint64_t evicted_bytes_ = 0;
};

}  // namespace gyrefs::inline runtime
