#include "base/metrics.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace gyrefs::inline base {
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
  sum_ += latency;
}

uint64_t Histogram::get_count_below(Duration limit) const {
  return std::accumulate(buckets_.begin(), buckets_.begin() + get_bucket_index(limit.count()), uint64_t{0});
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

void GaugeList::add(std::string name, uint64_t value, std::map<std::string, std::string> labels) {
  gauges.push_back({std::move(name), static_cast<double>(value), std::move(labels)});
}

void GaugeList::add(std::string name, Duration value) {
  gauges.push_back({std::move(name), std::chrono::duration<double>(value).count(), {}});
}

GaugeRegistration Metrics::register_gauges(GaugeSource source) {
  std::erase_if(gauge_sources_, [](const auto& other) { return other.expired(); });
  auto registration = std::make_shared<const GaugeSource>(std::move(source));
  gauge_sources_.push_back(registration);
  return registration;
}

std::vector<Gauge> Metrics::collect_gauges() const {
  GaugeList list;
  for (const auto& entry : gauge_sources_) {
    if (const GaugeRegistration source = entry.lock()) (*source)(list);
  }
  return std::move(list.gauges);
}

uint64_t& Metrics::get_counter(std::string_view name) { return find_or_insert(counters_, name); }

Histogram& Metrics::get_histogram(std::string_view name) { return find_or_insert(histograms_, name); }

}  // namespace gyrefs::inline base
