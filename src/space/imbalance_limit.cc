#include "space/imbalance_limit.h"

#include <algorithm>
#include <cmath>

namespace gyrefs::space {
namespace {

// A low weight must stay low for most of the way to the limit: a stripe is as slow as its slowest disk.
constexpr int kAttenuationExponent = 8;
// A disk with a high weight keeps at least 1 - kMaxDeficit of the mean free fraction.
constexpr double kMaxDeficit = 0.5;
constexpr double kMinReversedWeight = 0.5;
constexpr double kMaxReversedWeight = 1.5;

}  // namespace

double ImbalanceLimit::get_intended_difference(double weight, double free_fraction) const {
  const double limit = get_max_difference(weight);
  return std::clamp(free_fraction - mean_free_fraction, std::min(limit, 0.0), std::max(limit, 0.0));
}

double ImbalanceLimit::attenuate_weight(double weight, double free_fraction) const {
  const double limit = get_max_difference(weight);
  if (limit == 0) return 1;
  const double used_fraction = get_intended_difference(weight, free_fraction) / limit;
  const double reversed_weight = std::clamp(1 / weight, kMinReversedWeight, kMaxReversedWeight);
  return std::lerp(weight, reversed_weight, std::pow(used_fraction, kAttenuationExponent));
}

// The score of a disk is proportional to its weight and its free space, so it is at the mean at 1 / weight.
double ImbalanceLimit::get_max_difference(double weight) const {
  return mean_free_fraction *
         std::clamp(1 / weight - 1, -std::min(max_deviation, kMaxDeficit), max_deviation);
}

}  // namespace gyrefs::space
