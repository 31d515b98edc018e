#pragma once

#include "runtime/environment.h"

namespace gyrefs::fs {

// Measures, on a node's own clocks, for how long it has had no lease. The leader measures that too, but
// cannot count the time in which no leader served.
class SilenceClock {
 public:
  // The owner calls `advance` this often.
  static constexpr Duration kInterval = 500ms;

  explicit SilenceClock(const Environment& environment)
      : runtime_(environment.runtime), config_(environment.config) {}

  void advance() {
    const TimePoint now = runtime_.get_time();
    stopped_time_ += std::max<Duration>(now - std::exchange(last_advance_time_, now) - kInterval, 0s);
  }
  // The node has a lease.
  void restart() {
    start_time_ = last_advance_time_ = runtime_.get_time();
    stopped_time_ = 0s;
  }
  // An outage of the cluster excuses only a node that was running, and at most for operation_timeout.
  bool has_reached_expulsion_timeout() {
    advance();
    const Duration paused_time = runtime_.get_uncounted_time(start_time_);
    const Duration silence = runtime_.get_time() - start_time_ + paused_time;
    return std::max(stopped_time_ + paused_time, silence - config_.operation_timeout) >=
           config_.expulsion_timeout;
  }

 private:
  Runtime& runtime_;
  const Config& config_;
  TimePoint start_time_ = runtime_.get_time();
  TimePoint last_advance_time_ = start_time_;
  // The time since start_time_ in which the process did not run, although its clock did.
  Duration stopped_time_{};
};

}  // namespace gyrefs::fs
