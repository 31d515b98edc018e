#include "block/placement.h"

#include <algorithm>
#include <map>

#include "base/check.h"

namespace gyrefs::block {

Placement::Placement(const Config& config)
    : replica_count_(2 * config.fault_tolerance + 1),
      disk_count_(std::ranges::count(config.block_servers, false, &BlockServerConfig::is_data_only)),
      set_count_(disk_count_ == replica_count_ ? 1 : disk_count_) {
  std::map<std::string_view, size_t> group_by_name;
  for (DiskId disk = 0; disk < disk_count_; ++disk) {
    const auto [group, is_new] =
        group_by_name.emplace(config.block_servers[disk].failure_group, groups_.size());
    if (is_new) groups_.emplace_back();
    groups_[group->second].push_back(disk);
  }
}

ReplicaSetId Placement::get_set(KeySpace space, uint64_t owner) const {
  // Consecutive incarnations get consecutive sets, which balances the logs exactly.
  const uint64_t hash = space == KeySpace::kObject ? mix_bits(owner) : owner + static_cast<uint64_t>(space);
  return hash % set_count_;
}

std::vector<DiskId> Placement::get_disks(ReplicaSetId replica_set) const {
  GYREFS_CHECK(is_valid());
  std::vector<DiskId> disks;
  for (uint64_t index = replica_set; disks.size() < replica_count_; ++index) {
    const std::vector<DiskId>& group = groups_[index % groups_.size()];
    disks.push_back(group[index / groups_.size() % group.size()]);
  }
  return disks;
}

uint64_t Placement::get_fingerprint() const {
  uint64_t hash = 0;
  for (const std::vector<DiskId>& group : groups_) {
    hash = mix_bits(hash + group.size());
    for (const DiskId disk : group) hash = mix_bits(hash + disk);
  }
  return hash;
}

}  // namespace gyrefs::block
