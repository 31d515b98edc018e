#pragma once

#include "base/timeouts.h"
#include "cluster/cluster_view.h"
#include "runtime/environment.h"

namespace gyrefs::cluster {

// What a block server tells the leader with each lease renewal.
struct DiskReport {
  uint64_t boot_id = 0;
  // The longest time that a disk operation has taken recently, or has been outstanding.
  Duration latency{};
  uint64_t write_counter = 0;
};

// The state machine of each disk, during one term of the leader. It turns the reports of the block servers,
// and their absence, into the DiskStates of the view.
class DiskMonitor {
 public:
  DiskMonitor(const Environment& environment, const std::vector<DiskState>& states);

  // Added disks are down.
  void set_disk_count(size_t disk_count);
  void record_report(DiskId disk, const DiskReport& report, bool is_lease_granted);
  // Has no effect on a disk that is out of service, whose stop is no reboot.
  void record_planned_stop(DiskId disk);
  // `elapsed` excludes the time in which the leader did not run.
  void advance_time(Duration elapsed, size_t member_count);

  // Stores the states in the next view, and logs their changes.
  void update_view(ClusterView& view) const;

  const std::vector<DiskState>& get_states() const { return states_; }
  Duration get_latency(DiskId disk) const { return records_[disk].report.latency; }
  // Counts the failure groups with a disk that is out of service or has a high latency.
  size_t count_impaired_groups() const;

 private:
  struct Record {
    DiskReport report;
    // The times since the last report, and since the last one that was granted a lease.
    Duration report_age{};
    Duration lease_age{};
    // Rises while the latency is an outlier, and falls otherwise. The limits change is_slow.
    Duration slow_time{};
    bool is_slow = false;
    // Positive from a hang until the latency has been low for that long.
    Duration remaining_hang_time{};
    // The durations of the current period in or out of service.
    Duration uptime{};
    Duration downtime{};
    // The recent time out of service, which includes the short uptimes between failures.
    Duration outage_time{};
    Duration remaining_planned_time{};
    uint32_t short_uptime_count = 0;
  };

  void record_boot(DiskId disk);
  static void end_uptime(Record& record);
  void update_outage(DiskId disk, Duration elapsed);
  void publish_write_counters(Duration elapsed, size_t member_count);
  DiskHealth classify_disk(const Record& record, bool tolerates_hang) const;
  void update_health();
  Duration get_median_latency() const;
  size_t count_groups(const std::function<bool(DiskId)>& predicate) const;

  Environment environment_;
  const LeaseTiming timing_;
  std::vector<DiskState> states_;
  std::vector<Record> records_;
  // The time since the reported write counters were last copied to states_.
  Duration write_counter_age_{};
};

}  // namespace gyrefs::cluster
