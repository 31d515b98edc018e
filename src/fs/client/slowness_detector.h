#pragma once

#include "runtime/environment.h"

namespace gyrefs::fs {

// Finds out whether this process is slow: its event loop has spent most of the last seconds in long stalls,
// or a metanode has found that its network delays every announcement.
// Neither one long pause nor the short delays of a saturated machine count.
class SlownessDetector {
 public:
  explicit SlownessDetector(const Environment& environment)
      : runtime_(environment.runtime), tasks_(environment.tasks) {}

  // Samples the event loop for some seconds from now, and then for as long as it stalls.
  void extend_measurement();
  // A node that does not watch cannot see the end of that state, so it lasts for a fixed time.
  void record_slow_network() { slow_network_end_ = runtime_.get_time() + 1min; }
  bool is_slow() const { return is_slow_ || runtime_.get_time() < slow_network_end_; }

 private:
  Task<> measure_stalls();

  Runtime& runtime_;
  // Empty while measure_stalls is not running.
  std::optional<TimePoint> measurement_end_;
  bool is_slow_ = false;
  TimePoint slow_network_end_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
