#pragma once

#include <optional>
#include <vector>

#include "base/types.h"

namespace gyrefs::space {

// A proportional-integral controller that equalizes the loads of the disks through their weights, which are
// their relative shares of new shards. See journal/placement-by-load.md.
class WeightController {
 public:
  static constexpr double kMinWeight = 1.0 / 64;
  static constexpr double kMaxWeight = 3;
  // A lower utilization delays no write, so all such loads count as equal.
  static constexpr double kMinRelevantLoad = 0.3;

  // `weights` is indexed by DiskId. Further disks start at 1, which is the mean.
  explicit WeightController(const std::vector<double>& weights) : integrals_(weights), weights_(weights) {}

  // `loads` has a sum of utilizations for each disk that can take shards. They have been caused by writes
  // for `write_duration`.
  void update_weights(std::vector<std::optional<double>> loads, Duration write_duration);
  double get_weight(DiskId disk) const { return disk < weights_.size() ? weights_[disk] : 1; }

 private:
  std::vector<double> integrals_;
  std::vector<double> weights_;
};

}  // namespace gyrefs::space
