#include "cluster/disk_monitor.h"

#include <algorithm>
#include <set>

namespace gyrefs::cluster {
namespace {

// A slow disk has this multiple of the median latency. A load that delays all disks makes none slow.
constexpr int kSlowLatencyFactor = 4;
// A block server is in a crash loop after this many consecutive short uptimes.
constexpr uint32_t kCrashLoopUptimeCount = 2;
// The write counters of all disks are sent to every member. This limits that to about 1 MB/s.
constexpr Duration kIntervalPerSentState = 10us;

}  // namespace

DiskMonitor::DiskMonitor(const Environment& environment, const std::vector<DiskState>& states)
    : environment_(environment), timing_(environment.config) {
  set_disk_count(states.empty() ? environment.config.block_servers.size() : states.size());
  for (DiskId disk = 0; disk < states.size(); ++disk) {
    const DiskState& state = states_[disk] = states[disk];
    Record& record = records_[disk];
    record.report = {.boot_id = state.boot_id, .write_counter = state.write_counter};
    if (state.health != DiskHealth::kDown) record.report_age = record.lease_age = {};
    record.is_slow = state.health == DiskHealth::kSlow;
    if (record.is_slow) record.slow_time = kDiskHealthDelay;
    if (state.health == DiskHealth::kHung) record.remaining_hang_time = kDiskHealthDelay;
    if (state.is_long_outage) record.downtime = timing_.long_disk_outage;
    if (state.is_outage_planned) record.remaining_planned_time = kPlannedOutageDuration;
    if (state.needs_rebuild) record.outage_time = kDiskRebuildDelay;
    if (state.needs_rebuild && state.is_up()) record.short_uptime_count = kCrashLoopUptimeCount;
  }
}

void DiskMonitor::set_disk_count(size_t disk_count) {
  states_.resize(disk_count);
  records_.resize(disk_count,
                  {.report_age = timing_.disk_down_timeout, .lease_age = timing_.disk_down_timeout});
}

void DiskMonitor::record_report(DiskId disk, const DiskReport& report, bool is_lease_granted) {
  Record& record = records_.at(disk);
  record.report_age = {};
  record.report.latency = report.latency;
  const Duration hang_latency = record.remaining_hang_time > 0s ? kHungDiskLatency / 2 : kHungDiskLatency;
  if (report.latency >= hang_latency) record.remaining_hang_time = kDiskHealthDelay;
  if (!is_lease_granted) return;
  record.lease_age = {};
  // The reports of one boot can arrive out of order.
  if (report.boot_id == states_[disk].boot_id) {
    record.report.write_counter = std::max(record.report.write_counter, report.write_counter);
  } else {
    record.report = report;
    record_boot(disk);
  }
  if (states_[disk].health == DiskHealth::kDown) {
    states_[disk].health = classify_disk(record, /*tolerates_hang=*/false);
    update_outage(disk, {});
  }
}

void DiskMonitor::record_planned_stop(DiskId disk) {
  if (!states_.at(disk).is_up()) return;
  records_[disk].remaining_planned_time = kPlannedOutageDuration;
  update_outage(disk, {});
}

void DiskMonitor::record_boot(DiskId disk) {
  Record& record = records_[disk];
  DiskState& state = states_[disk];
  const bool has_lost_writes = record.report.write_counter < state.write_counter;
  if (has_lost_writes) {
    environment_.count_event("probe_disk_lost_writes");
    environment_.logger.warn("disk {} has write_counter {} instead of {}; all of its data will be verified",
                             disk, record.report.write_counter, state.write_counter);
  }
  if ((has_lost_writes && GYREFS_GUARD(write_counter)) || state.content_id == 0)
    state.content_id = environment_.runtime.get_random_number() | 1;
  state.boot_id = record.report.boot_id;
  state.write_counter = record.report.write_counter;
  record.remaining_planned_time = {};
  end_uptime(record);
}

void DiskMonitor::end_uptime(Record& record) {
  const Duration uptime = std::exchange(record.uptime, {});
  if (uptime == 0s || uptime >= kStableDiskUptime) return;
  record.outage_time += uptime;
  ++record.short_uptime_count;
}

void DiskMonitor::advance_time(Duration elapsed, size_t member_count) {
  const Duration slow_latency =
      std::max<Duration>(kSlowDiskLatency, kSlowLatencyFactor * get_median_latency());
  for (Record& record : records_) {
    record.report_age += elapsed;
    record.lease_age += elapsed;
    record.remaining_hang_time -= std::min(elapsed, record.remaining_hang_time);
    const Duration change = record.report.latency >= slow_latency ? elapsed : -elapsed;
    record.slow_time = std::clamp<Duration>(record.slow_time + change, 0s, kDiskHealthDelay);
    record.is_slow = record.is_slow ? record.slow_time > 0s : record.slow_time == kDiskHealthDelay;
  }
  update_health();
  for (DiskId disk = 0; disk < states_.size(); ++disk) update_outage(disk, elapsed);

  publish_write_counters(elapsed, member_count);
}

void DiskMonitor::publish_write_counters(Duration elapsed, size_t member_count) {
  write_counter_age_ += elapsed;
  const auto sent_state_count = static_cast<int64_t>(member_count * states_.size());
  if (write_counter_age_ < std::max(kWriteCounterInterval, sent_state_count * kIntervalPerSentState)) return;
  write_counter_age_ = {};
  for (DiskId disk = 0; disk < states_.size(); ++disk)
    states_[disk].write_counter = records_[disk].report.write_counter;
}

void DiskMonitor::update_outage(DiskId disk, Duration elapsed) {
  Record& record = records_[disk];
  DiskState& state = states_[disk];
  record.remaining_planned_time -= std::min(elapsed, record.remaining_planned_time);
  state.is_outage_planned = record.remaining_planned_time > 0s;
  if (state.is_up()) {
    record.downtime = {};
    record.uptime += elapsed;
  } else {
    end_uptime(record);
    record.downtime += elapsed;
    if (!state.is_outage_planned) record.outage_time += elapsed;
  }
  record.outage_time = std::min<Duration>(record.outage_time, kDiskRebuildDelay);
  if (record.uptime >= kStableDiskUptime) {
    record.short_uptime_count = 0;
    record.outage_time -= std::min(elapsed, record.outage_time);
  }
  state.is_long_outage = record.downtime >= timing_.long_disk_outage;
  state.needs_rebuild = record.outage_time == kDiskRebuildDelay &&
                        (!state.is_up() || record.short_uptime_count >= kCrashLoopUptimeCount);
}

DiskHealth DiskMonitor::classify_disk(const Record& record, bool tolerates_hang) const {
  if (record.lease_age >= timing_.disk_down_timeout) {
    // A block server that reports, but gets no lease, cannot store the fence table.
    const bool is_hung =
        record.report_age < timing_.disk_down_timeout && record.report.latency >= kSlowDiskLatency;
    return is_hung ? DiskHealth::kHung : DiskHealth::kDown;
  }
  if (record.remaining_hang_time > 0s && (!tolerates_hang || record.report.latency >= kMaxDiskLatency))
    return DiskHealth::kHung;
  return record.is_slow ? DiskHealth::kSlow : DiskHealth::kHealthy;
}

// The cluster cannot do without more than f failure groups, so it then waits for disks that make progress.
void DiskMonitor::update_health() {
  const size_t failed_group_count = count_groups([this](DiskId disk) {
    return classify_disk(records_[disk], /*tolerates_hang=*/false) >= DiskHealth::kHung;
  });
  for (DiskId disk = 0; disk < states_.size(); ++disk) {
    states_[disk].health =
        classify_disk(records_[disk], failed_group_count > environment_.config.fault_tolerance);
  }
}

void DiskMonitor::update_view(ClusterView& view) const {
  for (DiskId disk = 0; disk < view.disks.size() && disk < states_.size(); ++disk) {
    const DiskState& state = states_[disk];
    const DiskState& previous = view.disks[disk];
    const std::string& name = view.disk_table.entries[disk].name;
    if (state.health != previous.health) {
      const char* health_name = kDiskHealthNames.at(static_cast<size_t>(state.health));
      environment_.count_event(fmt::format("probe_disk_{}", health_name));
      environment_.logger.info("block server {} is {}", name,
                               state.health == DiskHealth::kHealthy ? "up" : health_name);
    }
    if (state.is_outage_planned && !previous.is_outage_planned) {
      environment_.logger.info(
          "block server {} has stopped; its data is rebuilt unless it returns within {} minutes", name,
          kPlannedOutageDuration / 1min);
    }
    if (state.needs_rebuild && !previous.needs_rebuild &&
        view.disk_table.entries[disk].phase != DiskPhase::kRemoved) {
      environment_.count_event("probe_disk_needs_rebuild");
      environment_.logger.warn("block server {} {}; its data will be rebuilt on other disks", name,
                               records_[disk].short_uptime_count >= kCrashLoopUptimeCount
                                   ? "keeps failing"
                                   : "stays out of service");
    }
  }
  view.disks = states_;
}

size_t DiskMonitor::count_impaired_groups() const {
  return count_groups(
      [this](DiskId disk) { return !states_[disk].is_up() || get_latency(disk) >= kSlowDiskLatency; });
}

Duration DiskMonitor::get_median_latency() const {
  std::vector<Duration> latencies;
  for (const Record& record : records_) {
    if (record.report_age < timing_.disk_down_timeout) latencies.push_back(record.report.latency);
  }
  if (latencies.empty()) return {};
  const auto median = latencies.begin() + (std::ssize(latencies) - 1) / 2;
  std::ranges::nth_element(latencies, median);
  return *median;
}

size_t DiskMonitor::count_groups(const std::function<bool(DiskId)>& predicate) const {
  const std::vector<DiskEntry>& entries = environment_.disk_directory.get_table().entries;
  std::set<std::string_view> groups;
  for (DiskId disk = 0; disk < states_.size() && disk < entries.size(); ++disk) {
    if (entries[disk].phase != DiskPhase::kRemoved && predicate(disk))
      groups.insert(entries[disk].failure_group);
  }
  return groups.size();
}

}  // namespace gyrefs::cluster
