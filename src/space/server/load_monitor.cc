#include "space/server/load_monitor.h"

#include <cmath>
#include <unordered_map>

namespace gyrefs::space {
namespace {

constexpr Duration kWeightUpdateInterval = 100ms;
// A writer reports its progress this often, so a longer interval between updates was not all writes.
constexpr Duration kMaxWriteDuration = 1s;
// In bytes per second, for the mean disk.
constexpr uint64_t kHeavyRate = 1 * kMiB;
constexpr Duration kLatencyHalfLife = 1s;
// Fewer writes, or a smaller excess of their mean latency, are noise.
constexpr double kMinLatencySampleCount = 8;
constexpr double kLatencyMarginMicroseconds = 2000;
// The table stores each mean weight in one byte, as a multiple of this.
constexpr double kStoredWeightUnit = 1.0 / 64;

std::vector<double> decode_weights(std::string_view bytes) {
  std::vector<double> weights;
  for (const char byte : bytes) {
    weights.push_back(std::clamp(static_cast<uint8_t>(byte) * kStoredWeightUnit, WeightController::kMinWeight,
                                 WeightController::kMaxWeight));
  }
  return weights;
}

// Omits trailing weights of 1.
std::string encode_weights(const std::vector<double>& weights) {
  const auto encode_weight = [](double weight) {
    return static_cast<char>(std::lround(weight / kStoredWeightUnit));
  };
  std::string bytes;
  std::ranges::transform(weights, std::back_inserter(bytes), encode_weight);
  bytes.resize(bytes.find_last_not_of(encode_weight(1)) + 1);
  return bytes;
}

}  // namespace

void LoadMonitor::LatencySums::add_report(const proto::SpaceWriteLatencies::Sums& report) {
  write_count += static_cast<double>(report.write_count());
  latency += static_cast<double>(report.microseconds());
  median_latency += static_cast<double>(report.median_microseconds());
}

double LoadMonitor::LatencySums::estimate_utilization() const {
  const double unloaded_latency = median_latency + write_count * kLatencyMarginMicroseconds;
  return write_count < kMinLatencySampleCount || latency <= unloaded_latency ? 0
                                                                             : 1 - unloaded_latency / latency;
}

LoadMonitor::LoadMonitor(const Environment& environment, const cluster::ClusterView& view, RegionTable& table)
    : environment_(environment),
      view_(view),
      table_(table),
      mean_weights_(decode_weights(table.get_mean_weights())),
      controller_(mean_weights_) {}

Task<> LoadMonitor::record_latencies(const proto::SpaceWriteLatencies& latencies) {
  latencies_.resize(view_.disks.size());
  total_latencies_.resize(view_.disks.size());
  for (const proto::SpaceWriteLatencies::Sums& report : latencies.disks()) {
    if (report.disk() >= latencies_.size()) continue;
    latencies_[report.disk()].add_report(report);
    total_latencies_[report.disk()].add_report(report);
  }
  co_await environment_.runtime.sleep_for(kWeightUpdateInterval);
  update_weights();
}

void LoadMonitor::update_weights() {
  const Duration elapsed = environment_.runtime.get_time() - update_time_;
  if (elapsed < kWeightUpdateInterval) return;
  update_time_ += elapsed;
  update_mean_weights();
  normal_weight_ends_.resize(view_.disks.size());
  for (DiskId disk = 0; disk < view_.disks.size(); ++disk) {
    if (has_normal_weight(disk)) normal_weight_ends_[disk] = table_.get_next_region();
  }
  latencies_.resize(view_.disks.size());
  const double decay = std::exp2(-std::chrono::duration<double>(elapsed) / kLatencyHalfLife);
  for (LatencySums& sums : latencies_)
    sums = {sums.write_count * decay, sums.latency * decay, sums.median_latency * decay};
  const bool has_heavy_writes = compute_mean_rates().write_rate > kHeavyRate;
  controller_.update_weights(measure_loads(), has_heavy_writes ? std::min(elapsed, kMaxWriteDuration) : 0s);
}

bool LoadMonitor::has_heavy_traffic() const {
  const TransferRates rates = compute_mean_rates();
  return rates.write_rate + rates.read_rate > kHeavyRate;
}

TransferRates LoadMonitor::compute_mean_rates() const {
  TransferRates sums;
  uint64_t disk_count = 0;
  for (DiskId disk = 0; disk < view_.disks.size(); ++disk) {
    if (!view_.disks[disk].is_up()) continue;
    const TransferRates rates = environment_.disk_directory.get_load(disk).rates;
    sums.write_rate += rates.write_rate;
    sums.read_rate += rates.read_rate;
    ++disk_count;
  }
  return disk_count == 0 ? sums : TransferRates{sums.write_rate / disk_count, sums.read_rate / disk_count};
}

void LoadMonitor::collect_gauges(DiskId disk, const std::map<std::string, std::string>& labels,
                                 GaugeList& gauges) const {
  const LatencySums sums = disk < total_latencies_.size() ? total_latencies_[disk] : LatencySums();
  gauges.gauges.push_back({"disk_weight", get_weight(disk), labels});
  gauges.gauges.push_back({"disk_shard_write_seconds", sums.latency / 1e6, labels});
  gauges.gauges.push_back({"disk_median_shard_write_seconds", sums.median_latency / 1e6, labels});
}

std::vector<std::optional<double>> LoadMonitor::measure_loads() const {
  const std::vector<DiskEntry>& entries = view_.disk_table.entries;
  // The block servers of one machine measure the same cores, but at different times.
  std::unordered_map<std::string_view, double> host_loads;
  std::vector<std::optional<double>> loads(view_.disks.size());
  for (DiskId disk = 0; disk < loads.size(); ++disk) {
    if (!view_.disks[disk].is_up() || entries[disk].phase != DiskPhase::kActive) continue;
    const double reported_load = environment_.disk_directory.get_load(disk).cpu_utilization;
    const double host_load = host_loads.try_emplace(entries[disk].address.host, reported_load).first->second;
    // The maximum of the two would hide a saturated disk or link whenever all machines are busy.
    loads[disk] =
        std::max(host_load, WeightController::kMinRelevantLoad) + latencies_[disk].estimate_utilization();
  }
  return loads;
}

void LoadMonitor::update_mean_weights() {
  if (placed_bytes_ == 0) return;
  const double new_fraction = static_cast<double>(placed_bytes_) /
                              static_cast<double>(std::max(placed_bytes_, table_.get_totals().live_bytes));
  placed_bytes_ = 0;
  mean_weights_.resize(view_.disks.size(), 1);
  for (DiskId disk = 0; disk < mean_weights_.size(); ++disk)
    mean_weights_[disk] = std::lerp(mean_weights_[disk], get_weight(disk), new_fraction);
  table_.set_mean_weights(encode_weights(mean_weights_));
}

}  // namespace gyrefs::space
