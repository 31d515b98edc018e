#pragma once

#include <map>

#include "space/space_client.h"

namespace gyrefs::space {

// Estimates how a disk's read latency compares with that of the other disks of a stripe. The node's own
// recent samples, which include its network path, correct the mean of all readers, which the leader computes.
class ReadLatencyEstimator {
 public:
  ReadLatencyEstimator(const Environment& environment, const cluster::ClusterView& view, SpaceClient& manager)
      : environment_(environment), view_(view), manager_(manager), tasks_(environment.tasks) {}

  // `ratio` is the latency of a shard of `disk`, divided by the mean of the shards that were read with it.
  void record_ratio(DiskId disk, double ratio);
  // Returns 1 for an ordinary disk.
  double estimate_ratio(DiskId disk) const;
  // Called before a read of `size` bytes. Exchanges ratios with the leader in the background, if that is due.
  void refresh_shared_ratios(uint64_t size);

 private:
  struct OwnRatio {
    double value = 1;
    TimePoint time;
  };
  struct RatioSum {
    uint32_t sample_count = 0;
    double sum = 0;
  };

  Task<> exchange_ratios();

  Environment environment_;
  const cluster::ClusterView& view_;
  SpaceClient& manager_;
  std::map<DiskId, OwnRatio> own_ratios_;
  std::map<DiskId, RatioSum> unreported_ratios_;
  // Only of the slow disks.
  std::map<DiskId, double> shared_ratios_;
  // The end of the last exchange, or TimePoint::max() during one.
  TimePoint exchange_time_ = TimePoint::min();
  TimePoint shared_ratios_expiry_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
