#include "cluster/stamp_issuer.h"

#include <set>

#include "base/guard.h"

namespace gyrefs::cluster {
namespace {

// A rollback by twice this time always undoes a stamp whose acknowledgement the other disks have stored.
constexpr Duration kStampInterval = 10s;
// Each stamp costs every disk one log write. This limits a cluster to 500 of those writes per second.
constexpr Duration kMinStampIntervalPerDisk = 2ms;
constexpr size_t kMaxStampTermCount = 32;

std::vector<DiskId> list_active_up_disks(const ClusterView& view) {
  std::vector<DiskId> disks;
  for (DiskId disk = 0; disk < view.disks.size() && disk < view.disk_table.entries.size(); ++disk) {
    if (view.disks[disk].is_up() && view.disk_table.entries[disk].phase == DiskPhase::kActive)
      disks.push_back(disk);
  }
  return disks;
}

}  // namespace

void StampIssuer::record_acknowledgement(DiskId disk, Epoch epoch) {
  if (disk >= acknowledged_epochs_.size()) acknowledged_epochs_.resize(disk + 1);
  acknowledged_epochs_[disk] = std::max(acknowledged_epochs_[disk], epoch);
}

bool StampIssuer::is_stamp_due(const ClusterView& view) const {
  if (!last_issue_time_) return true;
  const Duration age = environment_.runtime.get_time() - *last_issue_time_;
  if (age < kMinStampIntervalPerDisk * std::ssize(view.disks)) return false;
  if (age >= kStampInterval || list_active_up_disks(view) != view.stamp.up_disks) return true;
  // Images are usually taken of a stopped cluster. They are outdated once this term has reached their disks.
  const Epoch first_epoch = view.stamp.terms.back().first_epoch;
  for (DiskId disk = 0; disk < acknowledged_epochs_.size(); ++disk) {
    if (acknowledged_epochs_[disk] >= first_epoch && view.stamp.get_acknowledged_epoch(disk) < first_epoch)
      return GYREFS_GUARD(stamp_after_term_start);
  }
  return false;
}

void StampIssuer::update_view(ClusterView& view) {
  if (!is_stamp_due(view)) return;
  block::DiskStamp& stamp = view.stamp;
  if (!last_issue_time_) {
    const uint64_t term_id = environment_.runtime.get_random_number() | 1;
    if (stamp.is_empty()) stamp.history_id = term_id;
    if (stamp.terms.size() >= kMaxStampTermCount) stamp.terms.erase(stamp.terms.begin());
    stamp.terms.push_back({view.epoch, term_id});
  }
  last_issue_time_ = environment_.runtime.get_time();
  environment_.count_event("disk_stamp_count");
  stamp.epoch = view.epoch;
  stamp.acknowledged_epochs = acknowledged_epochs_;
  stamp.up_disks = list_active_up_disks(view);
  std::set<std::string_view> groups;
  for (const DiskId disk : stamp.up_disks) groups.insert(view.disk_table.entries[disk].failure_group);
  stamp.up_group_count = groups.size();
}

}  // namespace gyrefs::cluster
