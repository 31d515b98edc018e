#include "space/group_space.h"

#include <map>

namespace gyrefs::space {

FailureGroups list_failure_groups(const DiskTable& disks) {
  std::map<std::string_view, std::vector<DiskId>> disks_by_group;
  for (DiskId disk = 0; const DiskEntry& entry : disks.entries) {
    disks_by_group[entry.failure_group].push_back(disk++);
  }
  FailureGroups groups;
  for (auto& [name, group] : disks_by_group) groups.push_back(std::move(group));
  return groups;
}

GroupSpace::GroupSpace(const FailureGroups& groups, uint32_t fault_tolerance,
                       absl::FunctionRef<uint64_t(DiskId)> count_sectors)
    : fault_tolerance_(fault_tolerance) {
  for (const std::vector<DiskId>& disks : groups) {
    Group group;
    for (const DiskId disk : disks) group.add_disk(count_sectors(disk));
    if (group.disk_count > 0) groups_.push_back(group);
  }
}

size_t GroupSpace::get_max_width_after_loss(StripeShape shape, size_t group_count, size_t disk_count) const {
  const size_t shards_per_group = get_max_shards_per_group(shape, fault_tolerance_);
  std::vector<Group> groups = groups_;
  std::ranges::sort(groups, {}, &Group::disk_count);
  // The worst groups to lose are the largest ones, and the worst disks are those of the smallest groups.
  size_t group_loss = 0;
  size_t disk_loss = 0;
  for (size_t index = 0; const Group& group : groups) {
    const size_t shard_count = std::min(group.disk_count, shards_per_group);
    if (groups.size() - index++ <= group_count) group_loss += shard_count;
    const size_t lost_disk_count = std::min(group.disk_count, disk_count);
    disk_count -= lost_disk_count;
    disk_loss += shard_count - std::min(group.disk_count - lost_disk_count, shards_per_group);
  }
  return get_max_width(shape) - std::max(group_loss, disk_loss);
}

uint64_t GroupSpace::count_data_sectors(StripeShape shape) const {
  std::vector<Slot> slots = get_slots(shape);
  if (shape.data_shard_count == 0 || slots.size() < shape.get_width()) return 0;
  return fill_slots(slots, shape.get_width()) * shape.data_shard_count;
}

void GroupSpace::subtract_rows(StripeShape shape) {
  std::vector<Slot> slots = get_slots(shape);
  const uint64_t row_count = fill_slots(slots, shape.get_width());
  std::ranges::fill(groups_, Group());
  // Each remaining slot counts as one disk.
  for (const Slot& slot : slots) {
    groups_[slot.group_index].add_disk(slot.sector_count - std::min(slot.sector_count, row_count));
  }
  std::erase_if(groups_, [](const Group& group) { return group.disk_count == 0; });
}

void GroupSpace::Group::add_disk(uint64_t disk_sector_count) {
  disk_count += disk_sector_count > 0 ? 1 : 0;
  sector_count += disk_sector_count;
  max_disk_sector_count = std::max(max_disk_sector_count, disk_sector_count);
}

auto GroupSpace::get_slots(StripeShape shape) const -> std::vector<Slot> {
  static_assert(kMaxShardsPerGroup == 2);
  const bool splits_groups = get_max_shards_per_group(shape, fault_tolerance_) > 1;
  std::vector<Slot> slots;
  slots.reserve(groups_.size());
  for (size_t index = 0; index < groups_.size(); ++index) {
    const Group& group = groups_[index];
    // The two parts are as equal as possible, but a disk cannot have both sectors of a row.
    const uint64_t second_count =
        splits_groups ? std::min(group.sector_count / 2, group.sector_count - group.max_disk_sector_count)
                      : 0;
    slots.push_back({group.sector_count - second_count, index});
    if (second_count > 0) slots.push_back({second_count, index});
  }
  return slots;
}

uint64_t GroupSpace::fill_slots(std::vector<Slot>& slots, size_t width) {
  std::ranges::partial_sort(slots, slots.begin() + width, std::greater(), &Slot::sector_count);
  uint64_t shared_sector_count = 0;
  for (const Slot& slot : slots) shared_sector_count += slot.sector_count;
  // The largest slots are in every row, and the others share the remaining shards.
  size_t large_count = 0;
  while (large_count + 1 < width &&
         slots[large_count].sector_count > shared_sector_count / (width - large_count)) {
    shared_sector_count -= slots[large_count++].sector_count;
  }
  slots.resize(large_count);
  return shared_sector_count / (width - large_count);
}

}  // namespace gyrefs::space
