#include "runtime/streaming_policy.h"

namespace gyrefs::inline runtime {

void StreamingPolicy::record_eviction(uint64_t object, Range range) {
  // The capacity is stable when one in this many evicted bytes is loaded again.
  constexpr uint64_t kShrinkDivisor = 16;
  extra_capacity_ -= std::min(extra_capacity_, range.get_length() / kShrinkDivisor);
  evictions_.emplace_back(object, range);
  evicted_ranges_[object].insert(range);
  evicted_bytes_ += range.get_length();
  for (; evicted_bytes_ > cache_capacity_; evictions_.pop_front()) {
    const auto [oldest_object, oldest_range] = evictions_.front();
    evicted_bytes_ -= oldest_range.get_length();
    erase_evictions(oldest_object, oldest_range);
  }
}

bool StreamingPolicy::record_load(uint64_t object, Range range) {
  const auto evicted = evicted_ranges_.find(object);
  if (evicted == evicted_ranges_.end()) return false;
  uint64_t reloaded_bytes = 0;
  for (const Range& part : evicted->second.get_ranges(range)) reloaded_bytes += part.get_length();
  // Consecutive requests of one reader can share a block.
  if (reloaded_bytes <= range.get_length() / 2) return false;
  extra_capacity_ = std::min(cache_capacity_, extra_capacity_ + reloaded_bytes);
  return true;
}

void StreamingPolicy::erase_evictions(uint64_t object, Range range) {
  const auto evicted = evicted_ranges_.find(object);
  if (evicted == evicted_ranges_.end()) return;
  evicted->second.erase(range);
  if (evicted->second.is_empty()) evicted_ranges_.erase(evicted);
}

}  // namespace gyrefs::inline runtime
