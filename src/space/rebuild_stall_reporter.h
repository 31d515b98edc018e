#pragma once

#include "base/timeouts.h"
#include "runtime/environment.h"

namespace gyrefs::space {

// Tells the user of a command that the rebuild for which it waits makes no progress. The command keeps
// waiting, because a catch-up or a high load can delay a rebuild for any time.
class RebuildStallReporter {
 public:
  explicit RebuildStallReporter(const Environment& environment) : environment_(environment) {}

  // Logs one warning once `backlog_bytes` has been constant for LeaseTiming::base_period.
  void record_backlog(uint64_t backlog_bytes) {
    const Duration delay = LeaseTiming(environment_.config).base_period;
    const TimePoint now = environment_.runtime.get_time();
    if (std::exchange(backlog_bytes_, backlog_bytes) != backlog_bytes) warning_time_ = now + delay;
    if (now < warning_time_) return;
    warning_time_ = TimePoint::max();
    environment_.logger.warn(
        "waiting for the rebuild of {} bytes, which has made no progress for {} ms; if `gyrefs status` shows "
        "a full disk, delete large files",
        backlog_bytes, delay / 1ms);
  }

 private:
  Environment environment_;
  std::optional<uint64_t> backlog_bytes_;
  TimePoint warning_time_ = TimePoint::max();
};

}  // namespace gyrefs::space
