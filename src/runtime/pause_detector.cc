#include "runtime/pause_detector.h"

#include <algorithm>
#include <utility>

namespace gyrefs::inline runtime {
namespace {

// Smaller differences are noise, such as the skew between the cycle counters of two CPUs.
constexpr Duration kMinPauseDuration = 10ms;
// A reference clock may be faster by this fraction, which is half of what the leases allow for.
constexpr int kDriftDivisor = 32;
// A slow clock is read again after this multiple of the duration of its last reading, up to the limit.
constexpr int kReadIntervalFactor = 200;
constexpr Duration kMaxReadInterval = 1s;
constexpr size_t kMaxPauseCount = 16;

}  // namespace

PauseDetector::PauseDetector(std::function<TimePoint()> get_time, std::vector<ReferenceClock> clocks)
    : get_time_(std::move(get_time)) {
  for (ReferenceClock& clock : clocks) references_.push_back({.clock = std::move(clock)});
  read_clocks();
}

Duration PauseDetector::get_uncounted_time(TimePoint start) {
  read_clocks();
  Duration total{};
  for (auto pause = pauses_.rbegin(); pause != pauses_.rend() && pause->detection_time >= start; ++pause)
    total += pause->duration;
  return total;
}

// Each reading lies between two of the monotonic clock, so a preempted thread finds no pause.
void PauseDetector::read_clocks() {
  TimePoint now = get_time_();
  for (Reference& reference : references_) {
    if (now < reference.next_read_time) continue;
    const std::optional<Duration> value = reference.clock.read();
    const TimePoint read_time = std::exchange(now, get_time_());
    const Duration resolution = reference.clock.resolution;
    if (resolution > 0ns)
      reference.next_read_time = now + std::min(kMaxReadInterval, (now - read_time) * kReadIntervalFactor);
    if (!value) continue;
    if (reference.value) {
      const Duration counted = now - reference.read_time;
      const Duration excess = *value - *reference.value - counted;
      if (excess > kMinPauseDuration + resolution + counted / kDriftDivisor)
        record_pause({now, excess + resolution});
    }
    reference.value = value;
    reference.read_time = read_time;
  }
}

void PauseDetector::record_pause(Pause pause) {
  pauses_.push_back(pause);
  if (pauses_.size() <= kMaxPauseCount) return;
  pauses_[1].duration += pauses_[0].duration;
  pauses_.pop_front();
}

}  // namespace gyrefs::inline runtime
