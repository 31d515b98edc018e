#include "base/metrics.h"

#include <algorithm>
#include <bit>

namespace gyrefs {
namespace {

// Each power of two has 8 buckets.
size_t get_bucket_index(uint64_t value) {
  const uint64_t shift = std::max<uint64_t>(std::bit_width(value), 4) - 4;
  return shift * 8 + (value >> shift);
}

uint64_t get_bucket_maximum(size_t index) {
  const uint64_t shift = std::max<uint64_t>(index / 8, 1) - 1;
  return ((index - shift * 8 + 1) << shift) - 1;
}

template <typename Map>
auto& find_or_insert(Map& map, std::string_view name) {
  const auto entry = map.find(name);
  return entry != map.end() ? entry->second : map[std::string(name)];
}

}  // namespace

void Histogram::record(Duration latency) {
  ++buckets_[get_bucket_index(std::max<int64_t>(latency.count(), 0))];
  ++count_;
  maximum_ = std::max(maximum_, latency);
}

Duration Histogram::get_percentile(double fraction) const {
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count > 0 &&
        static_cast<double>(cumulative_count) >= fraction * static_cast<double>(count_)) {
      return std::min(maximum_, Duration(get_bucket_maximum(index)));
    }
  }
  return maximum_;
}

uint64_t& Metrics::get_counter(std::string_view name) { return find_or_insert(counters_, name); }

Histogram& Metrics::get_histogram(std::string_view name) { return find_or_insert(histograms_, name); }

}  // namespace gyrefs
