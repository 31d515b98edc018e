#include "base/disk_table.h"

#include <algorithm>

namespace gyrefs::inline base {

DiskEntry make_disk_entry(const BlockServerConfig& server) {
  return {server.name,         server.address,     server.failure_group, server.disk_size,
          server.is_data_only, DiskPhase::kActive, server.is_added};
}

std::optional<uint32_t> PlacementGroup::find_slot(DiskId disk) const {
  const auto slot = std::ranges::find(slots, disk, &ReplicaSlot::disk);
  return slot == slots.end() ? std::nullopt : std::optional<uint32_t>(slot - slots.begin());
}

bool PlacementGroup::has_disk(DiskId disk) const {
  return find_slot(disk) || (move && (move->source == disk || move->target == disk));
}

size_t DiskTable::count_replicas(DiskId disk) const {
  return std::ranges::count_if(groups, [&](const PlacementGroup& group) { return group.has_disk(disk); });
}

std::optional<DiskId> DiskTable::find_disk(std::string_view name) const {
  for (DiskId disk = 0; disk < entries.size(); ++disk) {
    if (entries[disk].name == name && entries[disk].phase != DiskPhase::kRemoved) return disk;
  }
  return std::nullopt;
}

size_t DiskTable::count_active_disks() const {
  return std::ranges::count(entries, DiskPhase::kActive, &DiskEntry::phase);
}

bool DiskTable::apply_config(const Config& config) {
  const bool is_fresh = entries.empty();
  if (!is_fresh && config.address_generation <= address_generation) return false;
  address_generation = config.address_generation;
  for (const BlockServerConfig& server : config.block_servers) {
    if (is_fresh) {
      entries.push_back(make_disk_entry(server));
    } else if (const std::optional<DiskId> disk = find_disk(server.name)) {
      entries[*disk].address = server.address;
    }
  }
  return true;
}

Status DiskDirectory::adopt_instance_id(uint64_t instance_id) {
  if (instance_id_.value_or(instance_id) != instance_id) {
    return make_error(
        EXDEV,
        "the disk belongs to another cluster of the same name: the instance ids differ, as after "
        "`gyrefs format --force` or a start on zeroed disks. Keep its contents, which may be the only copy "
        "of "
        "the files. If disks were swapped by mistake, stop every manager and block server, and put all "
        "original disks back");
  }
  instance_id_ = instance_id;
  return {};
}

void DiskDirectory::set_instance_id(uint64_t instance_id) {
  if (instance_id_ != instance_id) drop_table();
  instance_id_ = instance_id;
}

void DiskDirectory::drop_table() {
  table_ = committed_table_ = {};
  history_ = {};
}

}  // namespace gyrefs::inline base
