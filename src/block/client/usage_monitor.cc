#include "block/client/usage_monitor.h"

#include "base/guard.h"
#include "runtime/combinators.h"

namespace gyrefs::block {

UsageMonitor::UsageMonitor(const Environment& environment, std::function<Task<>(DiskId)> poll_server)
    : environment_(environment), poll_server_(std::move(poll_server)), tasks_(environment.tasks) {
  tasks_.spawn(run_polls());
}

void UsageMonitor::record_usage(DiskId disk, const proto::MetadataUsage& usage) {
  usages_[disk] = usage;
  if (!usage.is_nearly_full() && !block::is_congested(usage)) {
    polled_disks_.erase(disk);
  } else if (polled_disks_.insert(disk).second) {
    polled_disk_added_.notify_all();
  }
}

void UsageMonitor::forget_usage(DiskId disk) {
  usages_.erase(disk);
  polled_disks_.erase(disk);
}

bool UsageMonitor::is_congested() const {
  return std::ranges::any_of(polled_disks_,
                             [&](DiskId disk) { return block::is_congested(usages_.at(disk)); });
}

bool UsageMonitor::is_out_of_space(MetadataUse use) const {
  return std::ranges::any_of(polled_disks_, [&](DiskId disk) {
    // A hung disk still reports its usage, but cannot free anything, and the other replicas decide without
    // it.
    if (GYREFS_GUARD(hung_disk_usage) && environment_.disk_directory.is_unavailable(disk)) return false;
    return block::is_out_of_space(usages_.at(disk), use, 0);
  });
}

Task<> UsageMonitor::refresh_usages() {
  std::vector<Task<>> polls;
  polls.reserve(polled_disks_.size());
  for (const DiskId disk : polled_disks_) polls.push_back(poll_server_(disk));
  return run_all(environment_.runtime, std::move(polls));
}

Task<> UsageMonitor::refresh_usage(DiskId disk) {
  constexpr Duration kMinRefreshInterval = 50ms;
  const TimePoint now = environment_.runtime.get_time();
  if (now < next_refresh_time_) co_return;
  next_refresh_time_ = now + kMinRefreshInterval;
  co_await poll_server_(disk);
}

Task<> UsageMonitor::run_polls() {
  constexpr Duration kPollInterval = 500ms;
  while (true) {
    while (polled_disks_.empty()) co_await polled_disk_added_.wait();
    co_await environment_.runtime.sleep_for(kPollInterval);
    co_await refresh_usages();
  }
}

}  // namespace gyrefs::block
