#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/types.h"

namespace gyrefs {

// A latency distribution with a relative error of at most 1/8.
class Histogram {
 public:
  void record(Duration latency);
  uint64_t get_count() const { return count_; }
  Duration get_maximum() const { return maximum_; }
  // `fraction` is in [0, 1].
  Duration get_percentile(double fraction) const;

 private:
  std::array<uint64_t, 512> buckets_{};
  uint64_t count_ = 0;
  Duration maximum_{};
};

// The counters and histograms of one process. Event loop only. Returned references stay valid.
class Metrics {
 public:
  uint64_t& get_counter(std::string_view name);
  Histogram& get_histogram(std::string_view name);

  const auto& get_counters() const { return counters_; }
  const auto& get_histograms() const { return histograms_; }

 private:
  std::map<std::string, uint64_t, std::less<>> counters_;
  std::map<std::string, Histogram, std::less<>> histograms_;
};

}  // namespace gyrefs
