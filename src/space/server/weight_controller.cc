#include "space/server/weight_controller.h"

#include <algorithm>

namespace gyrefs::space {
namespace {

constexpr double kProportionalGain = 2;
// Both per second of writes. The decay lets a disk recover its share although no other disk is loaded.
constexpr double kIntegralGain = 0.8;
constexpr double kIntegralDecay = 0.02;
// A disk gets at most one shard of each stripe, and the limit of the imbalance is tight while the stripes
// span much of the cluster. With more disks than this, a weight has its full effect, after a longer delay,
// and the gains above make it oscillate. So they fall in proportion, down to the factor below.
constexpr double kMaxFullGainDiskCount = 64;
constexpr double kMinGainFactor = 0.2;

}  // namespace

void WeightController::update_weights(std::vector<std::optional<double>> loads, Duration write_duration) {
  integrals_.resize(loads.size(), 1);
  weights_.resize(loads.size(), 1);
  double disk_count = 0;
  double load_sum = 0;
  double integral_sum = 0;
  for (DiskId disk = 0; disk < loads.size(); ++disk) {
    std::optional<double>& load = loads[disk];
    if (!load) continue;
    load = std::max(*load, kMinRelevantLoad);
    ++disk_count;
    load_sum += *load;
    integral_sum += integrals_[disk];
  }
  const double seconds = std::chrono::duration<double>(write_duration).count();
  for (DiskId disk = 0; disk < loads.size(); ++disk) {
    const std::optional<double>& load = loads[disk];
    if (!load) continue;
    const double error =
        std::clamp(kMaxFullGainDiskCount / disk_count, kMinGainFactor, 1.0) * (load_sum / disk_count - *load);
    double integral = integrals_[disk] * disk_count / integral_sum;
    integral += (kIntegralGain * error + kIntegralDecay * (1 - integral)) * seconds;
    integrals_[disk] = std::clamp(integral, kMinWeight, kMaxWeight);
    weights_[disk] = std::clamp(integrals_[disk] + kProportionalGain * error, kMinWeight, kMaxWeight);
  }
}

}  // namespace gyrefs::space
