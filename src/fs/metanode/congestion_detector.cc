#include "fs/metanode/congestion_detector.h"

namespace gyrefs::fs {
namespace {

constexpr Duration kRateInterval = 500ms;
// With fewer idle cores, the event loop and the network stack wait for each other.
constexpr double kMinMetanodeIdleCoreCount = 0.5;
// Relays remove most of the load, so with fewer idle cores than this the machine still needs them.
constexpr double kMinRelayedIdleCoreCount = 0.9;
constexpr Duration kSaturationDuration = 30s;

}  // namespace

void CongestionDetector::record_append(Incarnation sender) {
  ++append_count_;
  senders_.insert(sender);
}

bool CongestionDetector::finish_batch(uint64_t append_count) {
  const TimePoint now = environment_.runtime.get_time();
  if (now >= interval_start_ + kRateInterval) finish_interval(now);
  if (now < saturation_end_ && previous_rate_ >= saturation_rate_ / 2) return true;
  // A large batch alone may be the result of a stall, and relays would then keep the batches large.
  const uint64_t threshold = environment_.config.append_relay_threshold;
  return append_count >= threshold &&
         std::max(append_count_, static_cast<uint64_t>(previous_rate_)) >= threshold * threshold;
}

// The event loop of a saturated machine sees no large batches: the messages wait in the network stack.
void CongestionDetector::finish_interval(TimePoint now) {
  const Duration duration = now - std::exchange(interval_start_, now);
  previous_rate_ = static_cast<double>(std::exchange(append_count_, 0)) / (duration / 1.0s);
  const uint64_t sender_count = std::exchange(senders_, {}).size();
  const uint64_t threshold = environment_.config.append_relay_threshold;
  // Below these numbers, the batches of the relays would have only one or two appends.
  if (sender_count < 2 * threshold || previous_rate_ < static_cast<double>(threshold * threshold) / 2 ||
      environment_.runtime.get_cpu_load().count_idle_cores() >=
          (now < saturation_end_ ? kMinRelayedIdleCoreCount : kMinMetanodeIdleCoreCount))
    return;
  saturation_rate_ = now < saturation_end_ ? std::min(saturation_rate_, previous_rate_) : previous_rate_;
  saturation_end_ = now + kSaturationDuration;
}

}  // namespace gyrefs::fs
