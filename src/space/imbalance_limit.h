#pragma once

namespace gyrefs::space {

// How far the weight of a disk may move its free fraction away from that of all disks. Placement stays within
// the limit, and the rebalancer ignores what is within it. The limit is relative to the free space, so all
// disks become full together.
struct ImbalanceLimit {
  // Each disk counts with its mean weight, so the space that slow disks have left does not raise this.
  double mean_free_fraction = 0;
  // A fraction of mean_free_fraction.
  double max_deviation = 0;

  // Returns the part of `free_fraction` - mean_free_fraction that `weight` justifies.
  double get_intended_difference(double weight, double free_fraction) const;
  // Returns `weight` for a disk at the mean. Toward the limit, the result passes 1 and reverses the
  // preference.
  double attenuate_weight(double weight, double free_fraction) const;

 private:
  // Returns the limit of that difference, which is negative for a `weight` above 1.
  double get_max_difference(double weight) const;
};

}  // namespace gyrefs::space
