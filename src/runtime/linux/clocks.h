#pragma once

#include <atomic>
#include <ctime>

#include "runtime/pause_detector.h"

namespace gyrefs::inline runtime {

// Returns the time since the boot, including suspends, at the rate of the hardware: an NTP client does not
// change it. All processes of a machine get the same time. Thread-safe.
TimePoint get_boot_time();
// Returns the time of CLOCK_BOOTTIME, whose rate an NTP client changes. Only for comparisons with times of
// the kernel. Thread-safe.
TimePoint get_slewed_boot_time();
// Returns a wait on a slewed clock that takes at most `duration`. The kernel limits the slew to about 10%.
constexpr Duration subtract_max_slew(Duration duration) { return duration - duration / 8; }
// Returns the time of CLOCK_REALTIME. Thread-safe.
Duration get_real_time();

// Computes get_boot_time and its reference clocks from the kernel's clocks. An NTP client slews all of them
// by the same amount, except for CLOCK_MONOTONIC_RAW, which omits suspends. Thread-safe.
class UnslewedClock {
 public:
  explicit UnslewedClock(std::function<Duration(clockid_t)> read_clock)
      : read_clock_(std::move(read_clock)) {}

  TimePoint get_time();
  // Returns the total duration of all suspends. It never decreases.
  Duration get_suspended_time();
  // Returns a time that follows the steps of CLOCK_REALTIME, but not its slew.
  Duration get_stepped_time() const;

 private:
  std::function<Duration(clockid_t)> read_clock_;
  std::atomic<Duration> suspended_time_{Duration::min()};
};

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

// Returns the unslewed wall clock, a clock that overestimates a suspend and, in an x86 virtual machine, the
// cycle counter and the real-time clock. docs/internals/membership.md says which pauses each of them shows.
std::vector<ReferenceClock> open_reference_clocks();

}  // namespace gyrefs::inline runtime
