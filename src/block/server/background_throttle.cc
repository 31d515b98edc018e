#include "block/server/background_throttle.h"

#include "base/range.h"

namespace gyrefs::block {
namespace {

// The first intervals of each period probe for the peak, by raising the limit while the clients keep their
// rate. A step is as slow as the slowest of several servers, so the periods follow the wall clock.
constexpr uint64_t kIntervalsPerProbePeriod = 256;
constexpr uint64_t kProbeIntervalCount = 16;
// A probe backs off once the clients have lost this fraction of their rate.
constexpr uint64_t kProbeLossDivisor = 16;
// In bytes per second. Any server achieves this, even if it has not been measured yet.
constexpr uint64_t kMinPeakRate = 64 * kMiB;
// Clients count this many times against the peak, because the data mover delays their synchronous calls.
constexpr uint64_t kForegroundWeight = 8;
// There is no limit while clients use at most this fraction of the peak.
constexpr uint64_t kIdleDivisor = 64;
// The data mover may always use these fractions of the clients' rate and of the peak.
constexpr uint64_t kForegroundShareDivisor = 8;
constexpr uint64_t kPeakShareDivisor = 16;

}  // namespace

void BackgroundThrottle::count_foreground_request(uint64_t size) {
  advance_interval();
  current_.foreground += size;
}

// Requests are spaced evenly, because a burst would delay the clients' requests on the same link.
Task<> BackgroundThrottle::admit_background_request(uint64_t size) {
  Runtime& runtime = environment_.runtime;
  const Mutex::Permit lock = co_await admission_order_.acquire();
  if (runtime.get_time() < next_admission_time_) {
    environment_.count_event("probe_background_request_delayed");
    co_await runtime.sleep_until(next_admission_time_);
  }
  advance_interval();
  current_.background += size;
  if (const std::optional<uint64_t> limit = get_background_limit()) {
    // The delay of a late wakeup is made up for, up to this much.
    constexpr Duration kMaxCredit = 10ms;
    next_admission_time_ = std::max(next_admission_time_, runtime.get_time() - kMaxCredit) +
                           Duration(1s) * static_cast<int64_t>(size) / static_cast<int64_t>(*limit);
  }
}

void BackgroundThrottle::advance_interval() {
  const auto index =
      static_cast<uint64_t>(std::chrono::nanoseconds(environment_.runtime.get_wall_time()) / 1s);
  if (index == interval_index_) return;
  // The first interval with a higher limit also counts the requests that had been waiting.
  peak_rate_ = std::max(peak_rate_, (previous_.get_total() + current_.get_total()) / 2);
  if (index / kIntervalsPerProbePeriod != interval_index_ / kIntervalsPerProbePeriod)
    previous_peak_rate_ = std::exchange(peak_rate_, 0);
  if (!is_probing()) baseline_rate_ = (baseline_rate_ + current_.foreground) / 2;
  previous_ = index == interval_index_ + 1 ? current_ : ServedBytes();
  current_ = {};
  interval_index_ = index;
}

std::optional<uint64_t> BackgroundThrottle::get_background_limit() const {
  const uint64_t foreground_rate = std::max(previous_.foreground, current_.foreground);
  const uint64_t peak_rate = std::max({peak_rate_, previous_peak_rate_, kMinPeakRate});
  if (foreground_rate <= peak_rate / kIdleDivisor) return std::nullopt;
  const uint64_t unused_rate = Range{kForegroundWeight * foreground_rate, peak_rate}.get_length();
  return std::max({unused_rate, foreground_rate / kForegroundShareDivisor, peak_rate / kPeakShareDivisor,
                   get_probe_limit()});
}

bool BackgroundThrottle::is_probing() const {
  return interval_index_ % kIntervalsPerProbePeriod < kProbeIntervalCount;
}

uint64_t BackgroundThrottle::get_probe_limit() const {
  // baseline_rate_ cannot show the loss of clients that have started since.
  if (!is_probing() || std::max(previous_.foreground, current_.foreground) > 2 * baseline_rate_) return 0;
  const bool has_loss = previous_.foreground < baseline_rate_ - baseline_rate_ / kProbeLossDivisor;
  return has_loss ? previous_.background / 2 : 2 * previous_.background;
}

}  // namespace gyrefs::block
