#pragma once

#include <deque>

#include "runtime/runtime.h"

namespace gyrefs::space {

// Estimates the remaining time of background work from its rate in the last half minute.
class RateMeter {
 public:
  explicit RateMeter(Runtime& runtime) : runtime_(runtime) {}

  // Counts `size` bytes of work that began at `start_time` and has just finished.
  void record_work(uint64_t size, TimePoint start_time) {
    const TimePoint now = runtime_.get_time();
    while (!samples_.empty() && samples_.front().end_time + kWindow < now) samples_.pop_front();
    if (samples_.empty() || samples_.back().end_time + kWindow / 32 < now)
      samples_.push_back({start_time, now, 0});
    samples_.back().size += size;
  }

  // Returns 0 without a backlog, and if no work has finished recently.
  uint64_t estimate_remaining_seconds(uint64_t backlog_bytes) const {
    const TimePoint now = runtime_.get_time();
    if (backlog_bytes == 0 || samples_.empty() || samples_.back().end_time + kWindow < now) return 0;
    double size = 1;
    for (const Sample& sample : samples_) size += static_cast<double>(sample.size);
    const std::chrono::duration<double> duration = now - samples_.front().start_time;
    return 1 + static_cast<uint64_t>(duration.count() * static_cast<double>(backlog_bytes) / size);
  }

 private:
  static constexpr Duration kWindow = 30s;

  struct Sample {
    TimePoint start_time;
    TimePoint end_time;
    uint64_t size = 0;
  };

  Runtime& runtime_;
  std::deque<Sample> samples_;
};

}  // namespace gyrefs::space
