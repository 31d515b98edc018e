#include "space/server/read_latency_service.h"

#include <cmath>

namespace gyrefs::space {
namespace {

constexpr std::chrono::duration<double> kRatioHalfLife = 2s;
// Each disk starts with this many samples of the ratio 1, so that a few outliers do not make it slow.
constexpr double kPriorSampleCount = 16;
// A lower ratio hardly affects the choice of shards.
constexpr double kMinReportedRatio = 1.15;

}  // namespace

ReadLatencyService::ReadLatencyService(const Environment& environment, const cluster::ClusterView& view,
                                       rpc::RpcServer& server)
    : runtime_(environment.runtime), view_(view), service_(environment, server) {
  service_.add_method(this, &ReadLatencyService::handle_report);
}

Task<Result<proto::SpaceReadLatencyReply>> ReadLatencyService::handle_report(
    const proto::SpaceReadLatencyRequest& request, rpc::CallContext& /*context*/) {
  const TimePoint now = runtime_.get_time();
  const double decay = std::exp2(-(now - std::exchange(decay_time_, now)) / kRatioHalfLife);
  sums_.resize(view_.disks.size());
  for (RatioSums& sums : sums_) sums = {sums.sample_count * decay, sums.ratio * decay};
  for (const proto::SpaceLatencyRatio& report : request.disks()) {
    if (report.disk() >= sums_.size()) continue;
    sums_[report.disk()].sample_count += report.sample_count();
    sums_[report.disk()].ratio += report.sample_count() * (report.percent() / 100.0);
  }
  proto::SpaceReadLatencyReply reply;
  for (DiskId disk = 0; disk < sums_.size(); ++disk) {
    const double ratio =
        (sums_[disk].ratio + kPriorSampleCount) / (sums_[disk].sample_count + kPriorSampleCount);
    if (ratio < kMinReportedRatio) continue;
    proto::SpaceLatencyRatio& entry = *reply.add_slow_disks();
    entry.set_disk(disk);
    entry.set_percent(static_cast<uint32_t>(100 * ratio));
  }
  co_return reply;
}

}  // namespace gyrefs::space
