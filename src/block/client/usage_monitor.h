#pragma once

#include <functional>
#include <map>
#include <set>

#include "block/metadata_usage.h"
#include "runtime/environment.h"

namespace gyrefs::block {

// The last usage that each block server has reported to this client. It polls the servers that are congested
// or nearly full, because callers that see that may send them nothing more.
class UsageMonitor {
 public:
  // `poll_server` makes one call, and passes its outcome to record_usage or forget_usage.
  UsageMonitor(const Environment& environment, std::function<Task<>(DiskId)> poll_server);

  void record_usage(DiskId disk, const proto::MetadataUsage& usage);
  // A server that is down cannot report that it has space again.
  void forget_usage(DiskId disk);
  // Polls now.
  Task<> refresh_usages();
  // Polls `disk`, unless a recent call has polled one.
  Task<> refresh_usage(DiskId disk);

  const std::map<DiskId, proto::MetadataUsage>& get_usages() const { return usages_; }
  // These two are true if they hold for any server. is_out_of_space omits the unavailable disks.
  bool is_congested() const;
  bool is_out_of_space(MetadataUse use) const;

 private:
  Task<> run_polls();

  Environment environment_;
  std::function<Task<>(DiskId)> poll_server_;
  std::map<DiskId, proto::MetadataUsage> usages_;
  std::set<DiskId> polled_disks_;
  Condition polled_disk_added_;
  TimePoint next_refresh_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
