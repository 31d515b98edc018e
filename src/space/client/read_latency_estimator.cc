#include "space/client/read_latency_estimator.h"

#include <cmath>

namespace gyrefs::space {
namespace {

constexpr Duration kSharedRatioLifetime = 10s;

}  // namespace

void ReadLatencyEstimator::record_ratio(DiskId disk, double ratio) {
  constexpr double kSampleWeight = 0.4;
  own_ratios_[disk] = {std::lerp(estimate_ratio(disk), ratio, kSampleWeight),
                       environment_.runtime.get_time()};
  RatioSum& unreported = unreported_ratios_[disk];
  ++unreported.sample_count;
  unreported.sum += ratio;
}

double ReadLatencyEstimator::estimate_ratio(DiskId disk) const {
  constexpr std::chrono::duration<double> kDecayTime = 3s;
  const TimePoint now = environment_.runtime.get_time();
  const auto shared = shared_ratios_.find(disk);
  const double prior = shared != shared_ratios_.end() && now < shared_ratios_expiry_ ? shared->second : 1;
  const auto own = own_ratios_.find(disk);
  if (own == own_ratios_.end()) return prior;
  return std::lerp(prior, own->second.value, std::exp(-(now - own->second.time) / kDecayTime));
}

void ReadLatencyEstimator::refresh_shared_ratios(uint64_t size) {
  constexpr uint64_t kMinReadSize = 256 * kKiB;
  // The leader gets at most about 500 requests a second.
  const Duration interval = std::max<Duration>(200ms, 2ms * static_cast<int64_t>(view_.members.size()));
  const Duration min_age = unreported_ratios_.empty() ? kSharedRatioLifetime / 2 : interval;
  if (size < kMinReadSize || exchange_time_ > environment_.runtime.get_time() - min_age) return;
  exchange_time_ = TimePoint::max();
  tasks_.spawn(exchange_ratios());
}

Task<> ReadLatencyEstimator::exchange_ratios() {
  proto::SpaceReadLatencyRequest request;
  for (const auto& [disk, ratios] : std::exchange(unreported_ratios_, {})) {
    proto::SpaceLatencyRatio& entry = *request.add_disks();
    entry.set_disk(disk);
    entry.set_sample_count(ratios.sample_count);
    entry.set_percent(static_cast<uint32_t>(100 * ratios.sum / ratios.sample_count));
  }
  const auto reply = co_await manager_.call_once<proto::SpaceReadLatencyReply>(request);
  exchange_time_ = environment_.runtime.get_time();
  if (!reply.ok()) co_return;
  shared_ratios_.clear();
  for (const proto::SpaceLatencyRatio& entry : reply->slow_disks())
    shared_ratios_[entry.disk()] = entry.percent() / 100.0;
  shared_ratios_expiry_ = exchange_time_ + kSharedRatioLifetime;
}

}  // namespace gyrefs::space
