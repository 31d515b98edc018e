#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace gyrefs::inline base {

// A latency distribution with a relative error of at most 1/8.
class Histogram {
 public:
  void record(Duration latency);
  uint64_t get_count() const { return count_; }
  Duration get_maximum() const { return maximum_; }
  Duration get_sum() const { return sum_; }
  // Exact if `limit` is a power of two in nanoseconds.
  uint64_t get_count_below(Duration limit) const;
  // `fraction` is in [0, 1].
  Duration get_percentile(double fraction) const;

 private:
  std::array<uint64_t, 512> buckets_{};
  uint64_t count_ = 0;
  Duration maximum_{};
  Duration sum_{};
};

// A value that can rise and fall.
struct Gauge {
  std::string name;
  double value = 0;
  std::map<std::string, std::string> labels;
};

// The current values of all gauges of a process.
struct GaugeList {
  void add(std::string name, uint64_t value, std::map<std::string, std::string> labels = {});
  // `name` ends in "_seconds".
  void add(std::string name, Duration value);

  std::vector<Gauge> gauges;
};

using GaugeSource = std::function<void(GaugeList&)>;
// A GaugeSource is called only while its registration exists.
using GaugeRegistration = std::shared_ptr<const GaugeSource>;

// The counters, histograms and gauges of one process. Event loop only. Returned references stay valid.
class Metrics {
 public:
  [[nodiscard]] GaugeRegistration register_gauges(GaugeSource source);
  std::vector<Gauge> collect_gauges() const;

  uint64_t& get_counter(std::string_view name);
  Histogram& get_histogram(std::string_view name);

  const auto& get_counters() const { return counters_; }
  const auto& get_histograms() const { return histograms_; }

 private:
  std::map<std::string, uint64_t, std::less<>> counters_;
  std::map<std::string, Histogram, std::less<>> histograms_;
  std::vector<std::weak_ptr<const GaugeSource>> gauge_sources_;
};

}  // namespace gyrefs::inline base
