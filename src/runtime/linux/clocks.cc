#include "runtime/linux/clocks.h"

#include <algorithm>
#include <ctime>
#include <fstream>

#ifdef __x86_64__
#include <cpuid.h>
#include <x86intrin.h>
#endif

namespace gyrefs::inline runtime {
namespace {

constexpr Duration kCalibrationInterval = 100ms;
// For each calibration.
constexpr double kMaxFrequencyChange = 1.0 / 64;

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Never destroyed, because detached threads read it during the exit.
UnslewedClock& get_machine_clock() {
  static auto* const clock = new UnslewedClock(read_clock);
  return *clock;
}

// The kernel may take the duration of a suspend from a clock with whole seconds. The result runs like
// get_boot_time, and gains the largest such error at each suspend.
ReferenceClock make_suspend_clock() {
  constexpr Duration kMaxSuspendError = 2s;
  return {.read = [=, known_time = get_machine_clock().get_suspended_time(), error = Duration()]() mutable {
    if (const Duration time = get_machine_clock().get_suspended_time(); time > known_time + 100ms) {
      known_time = time;
      error += kMaxSuspendError;
    }
    return get_boot_time().time_since_epoch() + error;
  }};
}

#ifdef __x86_64__
constexpr Duration kMaxCounterReadTime = 1ms;

bool is_virtual_machine() {
  constexpr unsigned kHypervisorBit = 1U << 31;
  unsigned ignored = 0;
  unsigned features = 0;
  return __get_cpuid(1, &ignored, &ignored, &features, &ignored) != 0 && (features & kHypervisorBit) != 0;
}

std::optional<Duration> read_real_time_clock() {
  int64_t seconds = 0;
  if (std::ifstream("/sys/class/rtc/rtc0/since_epoch") >> seconds) return std::chrono::seconds(seconds);
  return std::nullopt;
}
#endif

}  // namespace

TimePoint UnslewedClock::get_time() {
  const Duration suspended_time = get_suspended_time();
  return TimePoint(read_clock_(CLOCK_MONOTONIC_RAW) + suspended_time);
}

// The time between the two readings lowers a sample, so the largest sample is the most accurate one.
Duration UnslewedClock::get_suspended_time() {
  const Duration boot_time = read_clock_(CLOCK_BOOTTIME);
  const Duration sample = boot_time - read_clock_(CLOCK_MONOTONIC);
  Duration known_time = suspended_time_.load();
  while (sample > known_time && !suspended_time_.compare_exchange_weak(known_time, sample)) {
  }
  return std::max(sample, known_time);
}

// In this order, the result is the time of an instant during the call, even if the thread is preempted.
Duration UnslewedClock::get_stepped_time() const {
  const Duration real_time = read_clock_(CLOCK_REALTIME);
  const Duration offset = real_time - read_clock_(CLOCK_MONOTONIC);
  return offset + read_clock_(CLOCK_MONOTONIC_RAW);
}

TimePoint get_boot_time() { return get_machine_clock().get_time(); }

TimePoint get_slewed_boot_time() { return TimePoint(read_clock(CLOCK_BOOTTIME)); }

Duration get_real_time() { return read_clock(CLOCK_REALTIME); }

std::optional<Duration> CalibratedCounter::convert_count(uint64_t count, TimePoint time) {
  const auto counted = static_cast<double>(static_cast<int64_t>(count - base_count_));
  const Duration value = base_value_ + Duration(static_cast<int64_t>(counted * nanoseconds_per_count_));
  if (!base_time_ || time - *base_time_ >= kCalibrationInterval) {
    if (base_time_ && counted > 0) {
      const double measured = static_cast<double>((time - *base_time_).count()) / counted;
      const double limit = nanoseconds_per_count_ * kMaxFrequencyChange;
      nanoseconds_per_count_ +=
          limit == 0 ? measured : std::clamp(measured - nanoseconds_per_count_, -limit, limit);
    }
    base_time_ = time;
    base_count_ = count;
    base_value_ = value;
  }
  return nanoseconds_per_count_ == 0 ? std::nullopt : std::optional(value);
}

std::vector<ReferenceClock> open_reference_clocks() {
  std::vector<ReferenceClock> clocks{{.read = [] { return get_machine_clock().get_stepped_time(); }},
                                     make_suspend_clock()};
#ifdef __x86_64__
  // On hardware, the cycle counters of the CPUs may disagree, and the real-time clock takes milliseconds.
  if (!is_virtual_machine()) return clocks;
  clocks.push_back({.read = [counter = CalibratedCounter()]() mutable {
    // A preemption between the two readings would spoil a calibration.
    while (true) {
      const TimePoint time = get_boot_time();
      const uint64_t count = __rdtsc();
      if (get_boot_time() - time < kMaxCounterReadTime) return counter.convert_count(count, time);
    }
  }});
  if (read_real_time_clock()) clocks.push_back({.read = read_real_time_clock, .resolution = 1s});
#endif
  return clocks;
}

}  // namespace gyrefs::inline runtime
