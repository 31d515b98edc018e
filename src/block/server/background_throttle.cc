#include "block/server/background_throttle.h"

#include "base/range.h"

namespace gyrefs::block {
namespace {

constexpr Duration kThrottleInterval = 200ms;
// One of this many intervals has no limit, which measures the peak again.
constexpr uint64_t kIntervalsPerMeasurement = 32;
// The peak loses this fraction in each interval.
constexpr uint64_t kPeakDecayDivisor = 256;
// Clients count this many times against the peak, which leaves them room to speed up.
constexpr uint64_t kForegroundWeight = 4;
// The data mover may always use this fraction of the clients' throughput.
constexpr uint64_t kMinShareDivisor = 8;

}  // namespace

void BackgroundThrottle::count_foreground_request(uint64_t size) {
  advance_interval();
  foreground_bytes_ += size;
}

Task<> BackgroundThrottle::admit_background_request(uint64_t size) {
  const Mutex::Permit lock = co_await admission_order_.acquire();
  for (advance_interval(); excess_bytes_ + background_bytes_ > get_background_limit(); advance_interval()) {
    environment_.count_event("probe_background_request_delayed");
    co_await environment_.runtime.sleep_until(interval_end_);
  }
  background_bytes_ += size;
}

void BackgroundThrottle::advance_interval() {
  const TimePoint now = environment_.runtime.get_time();
  if (now < interval_end_) return;
  const bool was_idle = now >= interval_end_ + kThrottleInterval;
  const uint64_t charged_bytes = excess_bytes_ + background_bytes_;
  excess_bytes_ = was_idle ? 0 : charged_bytes - std::min(charged_bytes, get_background_limit());
  peak_bytes_ =
      std::max(peak_bytes_ - peak_bytes_ / kPeakDecayDivisor, foreground_bytes_ + background_bytes_);
  previous_foreground_bytes_ = was_idle ? 0 : foreground_bytes_;
  foreground_bytes_ = 0;
  background_bytes_ = 0;
  limited_interval_count_ = (limited_interval_count_ + 1) % kIntervalsPerMeasurement;
  interval_end_ = now + kThrottleInterval;
}

uint64_t BackgroundThrottle::get_background_limit() const {
  const uint64_t foreground_bytes = std::max(previous_foreground_bytes_, foreground_bytes_);
  const uint64_t weighted_bytes = kForegroundWeight * foreground_bytes;
  if (limited_interval_count_ == 0 || weighted_bytes <= peak_bytes_ / kMinShareDivisor) return kInfinity;
  return std::max(foreground_bytes / kMinShareDivisor, peak_bytes_ - std::min(peak_bytes_, weighted_bytes));
}

}  // namespace gyrefs::block
