#include "block/placement.h"

#include <algorithm>
#include <map>

namespace gyrefs::block {

Placement::Placement(const Config& config)
    : disk_count_(std::ranges::count_if(config.block_servers, &BlockServerConfig::is_initial)) {
  std::vector<std::vector<DiskId>> failure_groups;
  std::map<std::string_view, size_t> index_by_name;
  for (DiskId disk = 0; disk < disk_count_; ++disk) {
    const auto [entry, is_new] =
        index_by_name.emplace(config.block_servers[disk].failure_group, failure_groups.size());
    if (is_new) failure_groups.emplace_back();
    failure_groups[entry->second].push_back(disk);
  }
  for (const std::vector<DiskId>& disks : failure_groups) {
    fingerprint_ = mix_bits(fingerprint_ + disks.size());
    for (const DiskId disk : disks) fingerprint_ = mix_bits(fingerprint_ + disk);
  }
  const uint32_t replica_count = 2 * config.fault_tolerance + 1;
  if (failure_groups.size() < replica_count) return;
  initial_groups_.resize(disk_count_ == replica_count ? 1 : disk_count_);
  for (ReplicaSetId replica_set = 0; replica_set < initial_groups_.size(); ++replica_set) {
    for (uint64_t index = replica_set; index < replica_set + replica_count; ++index) {
      const std::vector<DiskId>& disks = failure_groups[index % failure_groups.size()];
      initial_groups_[replica_set].slots.push_back({disks[index / failure_groups.size() % disks.size()]});
    }
  }
}

}  // namespace gyrefs::block
