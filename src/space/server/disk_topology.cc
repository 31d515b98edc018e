#include "space/server/disk_topology.h"

namespace gyrefs::space {

const FailureGroups& DiskTopology::get_groups() const {
  if (std::exchange(groups_epoch_, view_.disk_table.epoch) != view_.disk_table.epoch)
    groups_ = list_failure_groups(view_.disk_table);
  return groups_;
}

DiskMask DiskTopology::get_usable_disks(const std::vector<DiskId>& excluded_disks) const {
  DiskMask disks(view_.disks.size());
  for (DiskId disk = 0; disk < disks.size(); ++disk) {
    disks[disk] = is_active(disk) && view_.disks[disk].is_up() &&
                  std::ranges::find(excluded_disks, disk) == excluded_disks.end();
  }
  return disks;
}

bool DiskTopology::has_enough_groups(const DiskMask& disks) const {
  return get_shape(StripeClass::kWide, disks).data_shard_count > 0;
}

StripeShape DiskTopology::get_shape(StripeClass stripe_class, const DiskMask& disks) const {
  return get_policy().fit_shape(stripe_class,
                                measure_space([&](DiskId disk) { return disks[disk] ? 1 : 0; }));
}

StripeShape DiskTopology::get_full_shape(StripeClass stripe_class,
                                         std::optional<DiskId> excluded_disk) const {
  return get_policy(excluded_disk).get_full_shape(stripe_class);
}

bool DiskTopology::has_disks_for(StripeShape shape, const DiskMask& disks) const {
  const GroupSpace space = measure_space([&](DiskId disk) { return disks[disk] ? 1 : 0; });
  return space.get_max_width(shape) >= shape.get_width();
}

uint64_t DiskTopology::count_data_sectors(absl::FunctionRef<uint64_t(DiskId)> count_sectors,
                                          std::optional<DiskId> excluded_disk) const {
  GroupSpace space =
      measure_space([&](DiskId disk) { return disk == excluded_disk ? 0 : count_sectors(disk); });
  return get_policy(excluded_disk).count_data_sectors(StripeClass::kWide, std::move(space));
}

uint64_t DiskTopology::count_narrow_data_sectors(absl::FunctionRef<uint64_t(DiskId)> count_sectors,
                                                 DiskId excluded_disk) const {
  const GroupSpace space =
      measure_space([&](DiskId disk) { return disk == excluded_disk ? 0 : count_sectors(disk); });
  return count_data_sectors(count_sectors, excluded_disk) -
         space.count_data_sectors(get_full_shape(StripeClass::kWide, excluded_disk));
}

const StripePolicy& DiskTopology::get_policy(std::optional<DiskId> excluded_disk) const {
  return policies_.try_emplace(excluded_disk, config_, view_.disk_table, excluded_disk).first->second;
}

GroupSpace DiskTopology::measure_space(absl::FunctionRef<uint64_t(DiskId)> count_sectors) const {
  return {get_groups(), config_.fault_tolerance,
          [&](DiskId disk) { return is_active(disk) ? count_sectors(disk) : 0; }};
}

}  // namespace gyrefs::space
