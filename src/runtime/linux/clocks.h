#pragma once

#include "runtime/pause_detector.h"

namespace gyrefs::inline runtime {

// Returns the time of CLOCK_BOOTTIME, which includes a suspend. Thread-safe.
TimePoint get_boot_time();
// Returns the time of CLOCK_REALTIME. Thread-safe.
Duration get_real_time();

// Converts a counter of unknown frequency into a time. It follows a change of the frequency, but so slowly
// that a jump of the counter still shows.
class CalibratedCounter {
 public:
  // `count` and `time` are simultaneous readings of the counter and of the monotonic clock.
  // Returns nullopt until the frequency is known.
  std::optional<Duration> convert_count(uint64_t count, TimePoint time);

 private:
  std::optional<TimePoint> base_time_;
  uint64_t base_count_ = 0;
  Duration base_value_{};
  // 0 until the first calibration.
  double nanoseconds_per_count_ = 0;
};

// Returns the wall clock, a clock that overestimates a suspend and, in an x86 virtual machine, the cycle
// counter and the real-time clock. docs/internals/membership.md says which pauses each of them shows.
std::vector<ReferenceClock> open_reference_clocks();

}  // namespace gyrefs::inline runtime
