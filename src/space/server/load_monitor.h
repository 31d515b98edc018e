#pragma once

#include "space/server/region_table.h"
#include "space/server/weight_controller.h"

namespace gyrefs::space {

// Turns the leader's reports about the block servers into the weights of their disks. A block server reports
// its CPU load and write rate with each lease renewal. A saturated disk or link shows in the latencies that
// the writers report.
class LoadMonitor {
 public:
  LoadMonitor(const Environment& environment, const cluster::ClusterView& view, RegionTable& table);

  // Returns once the weights include `latencies`. The reports of a job's writers arrive together, and share
  // that update.
  Task<> record_latencies(const proto::SpaceWriteLatencies& latencies);
  // Called for each request of a writer. Does nothing if the weights are recent.
  void update_weights();
  // Counts a new region of `size` bytes toward the mean weights.
  void record_region(uint64_t size) { placed_bytes_ += size; }

  double get_weight(DiskId disk) const { return controller_.get_weight(disk); }
  bool has_normal_weight(DiskId disk) const { return get_weight(disk) >= 0.5; }
  // Returns the mean of the weights with which the stored data was placed. The next leader inherits it.
  double get_mean_weight(DiskId disk) const { return disk < mean_weights_.size() ? mean_weights_[disk] : 1; }
  // Returns true if `disk` has had a normal weight at some time since the creation of `region`.
  bool has_had_normal_weight(DiskId disk, RegionId region) const {
    return disk < normal_weight_ends_.size() && region < normal_weight_ends_[disk];
  }
  // Returns true if the recent shard writes to `disk` took over twice as long as the median ones.
  bool has_high_latency(DiskId disk) const {
    return disk < latencies_.size() && latencies_[disk].estimate_utilization() > 0.5;
  }
  // Returns true while clients read or write enough to load the block servers.
  bool has_heavy_traffic() const;
  void collect_gauges(DiskId disk, const std::map<std::string, std::string>& labels, GaugeList& gauges) const;

 private:
  // Sums over shard writes to one disk, in microseconds.
  struct LatencySums {
    double write_count = 0;
    double latency = 0;
    double median_latency = 0;

    void add_report(const proto::SpaceWriteLatencies::Sums& report);
    // Returns the utilization of a queue that would explain the excess over median_latency.
    double estimate_utilization() const;
  };

  // Returns the mean of the disks that are up.
  TransferRates compute_mean_rates() const;
  // Returns nullopt for a disk that takes no shards.
  std::vector<std::optional<double>> measure_loads() const;
  void update_mean_weights();

  Environment environment_;
  const cluster::ClusterView& view_;
  RegionTable& table_;
  // All three are indexed by DiskId. latencies_ decays with time, and total_latencies_ does not.
  std::vector<double> mean_weights_;
  std::vector<LatencySums> latencies_;
  std::vector<LatencySums> total_latencies_;
  // By DiskId: the id of the next region when the weight was last normal.
  std::vector<RegionId> normal_weight_ends_;
  WeightController controller_;
  TimePoint update_time_ = environment_.runtime.get_time();
  // Since update_time_.
  uint64_t placed_bytes_ = 0;
};

}  // namespace gyrefs::space
