#include "fs/client/slowness_detector.h"

namespace gyrefs::fs {

void SlownessDetector::extend_measurement() {
  constexpr Duration kMeasurementDuration = 2s;
  if (!std::exchange(measurement_end_, runtime_.get_time() + kMeasurementDuration))
    tasks_.spawn(measure_stalls());
}

Task<> SlownessDetector::measure_stalls() {
  constexpr Duration kSampleInterval = 10ms;
  // A timer that is this late shows a stall.
  constexpr Duration kMinStall = 75ms;
  constexpr Duration kMaxCountedStall = 400ms;
  // The process is slow from this score until the score is 0 again.
  constexpr Duration kSlowScore = 2s;
  // Rises if stalls take more than two thirds of the time.
  Duration score{};
  while (score > Duration::zero() || runtime_.get_time() < measurement_end_) {
    const TimePoint deadline = runtime_.get_time() + kSampleInterval;
    co_await runtime_.sleep_until(deadline);
    const Duration delay = runtime_.get_time() - deadline;
    score += delay >= kMinStall ? std::min(delay, kMaxCountedStall) : -2 * (kSampleInterval + delay);
    score = std::clamp(score, Duration::zero(), kSlowScore);
    is_slow_ = score == kSlowScore || (is_slow_ && score > Duration::zero());
  }
  measurement_end_.reset();
}

}  // namespace gyrefs::fs
