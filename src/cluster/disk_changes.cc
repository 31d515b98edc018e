#include "cluster/disk_changes.h"

#include <fmt/format.h>

#include "base/config_keys.h"
#include "block/disk_layout.h"
#include "cluster/group_plan.h"
#include "cluster/view_codec.h"

namespace gyrefs::cluster {
namespace {

Result<DiskId> find_existing_disk(const DiskTable& table, const std::string& name) {
  if (const std::optional<DiskId> disk = table.find_disk(name)) return *disk;
  if (std::ranges::find(table.entries, name, &DiskEntry::name) != table.entries.end()) {
    return make_error(ClusterError::kDiskRemoved, fmt::format("{} has been removed from the cluster", name));
  }
  return make_error(ENOENT, fmt::format("the cluster has no disk {}; `gyrefs disk add` adds one", name));
}

template <typename T>
Status check_setting(const DiskEntry& entry, std::string_view key, const T& stored, const T& configured,
                     std::string_view advice = kFixedAdvice) {
  if (stored == configured) return {};
  return make_error(EINVAL, fmt::format("{} has {} = {} in the cluster, but {} in the configuration file; {}",
                                        entry.name, key, stored, configured, advice));
}

Status check_fixed_settings(const DiskEntry& entry, const DiskEntry& server) {
  RETURN_IF_ERROR(
      check_setting(entry, "failure_group", entry.failure_group, server.failure_group, kFailureGroupAdvice));
  RETURN_IF_ERROR(check_setting(entry, "disk_size", entry.size, server.size));
  return check_setting(entry, "added or data_only", !entry.is_initial(), !server.is_initial());
}

Status check_unused_address(const DiskTable& table, const DiskEntry& server) {
  if (!server.has_address()) return make_error(EINVAL, fmt::format("{} has no address", server.name));
  const auto other = std::ranges::find(table.entries, server.address, &DiskEntry::address);
  if (other == table.entries.end()) return {};
  return make_error(EADDRINUSE,
                    fmt::format("{} is the address of {}", server.address.to_string(), other->name));
}

Status add_disk(const Config& config, DiskTable& table, DiskEntry server) {
  if (const std::optional<DiskId> disk = table.find_disk(server.name)) {
    RETURN_IF_ERROR(identify_disk(table, server));
    if (server.is_data_only) RETURN_IF_ERROR(check_replica_targets(config, table, *disk));
    table.entries[*disk].phase = DiskPhase::kActive;
    table.entries[*disk].is_data_only = server.is_data_only;
    table.entries[*disk].is_added = server.is_added;
    return {};
  }
  if (server.is_initial()) {
    return make_error(
        EINVAL,
        fmt::format("{} needs added = true, because the cluster was not formatted with it", server.name));
  }
  if (server.size < block::DiskLayout::kMinDiskSize) {
    return make_error(EINVAL,
                      fmt::format("disk_size {} is below {}", server.size, block::DiskLayout::kMinDiskSize));
  }
  if (table.entries.size() >= kMaxDiskCount) {
    return make_error(ENOSPC, fmt::format("the cluster has used all {} disk ids", kMaxDiskCount));
  }
  RETURN_IF_ERROR(check_unused_address(table, server));
  server.phase = DiskPhase::kActive;
  table.entries.push_back(std::move(server));
  return {};
}

// Without its address the disk is unavailable, so the cluster must be able to do without it.
Status check_disk_can_stop(const Config& config, const ClusterView& view, DiskId disk) {
  const DiskEntry& entry = view.disk_table.entries[disk];
  if (view.disks[disk].health != DiskHealth::kDown) {
    return make_error(EBUSY, fmt::format("{} is still up at {}; stop that block server first", entry.name,
                                         entry.address.to_string()));
  }
  const std::set<std::string_view> failed_groups = find_failed_groups(view);
  if (entry.is_data_only || failed_groups.size() <= config.fault_tolerance) return {};
  return make_error(EBUSY, fmt::format("the address of {} cannot change while more than fault_tolerance = {} "
                                       "failure groups are down: {}",
                                       entry.name, config.fault_tolerance, fmt::join(failed_groups, ", ")));
}

Status replace_disk(const Config& config, const ClusterView& view, DiskTable& table,
                    const DiskEntry& server) {
  ASSIGN_OR_RETURN(const DiskId disk, find_existing_disk(table, server.name));
  DiskEntry& entry = table.entries[disk];
  RETURN_IF_ERROR(check_fixed_settings(entry, server));
  if (entry.has_address() && entry.address == server.address) return {};
  RETURN_IF_ERROR(check_unused_address(table, server));
  if (entry.has_address()) RETURN_IF_ERROR(check_disk_can_stop(config, view, disk));
  entry.address = entry.has_address() ? Address() : server.address;
  return {};
}

Status drain_disk(const Config& config, DiskTable& table, const std::string& name) {
  ASSIGN_OR_RETURN(const DiskId disk, find_removable_disk(config, table, name));
  table.entries[disk].phase = DiskPhase::kDraining;
  return {};
}

void remove_disk(DiskTable& table, const std::string& name, Epoch empty_epoch) {
  const std::optional<DiskId> disk = table.find_disk(name);
  // After a later change, the disk may have been active again.
  if (!disk || table.entries[*disk].phase != DiskPhase::kDraining || table.epoch > empty_epoch ||
      table.count_replicas(*disk) > 0)
    return;
  table.entries[*disk].phase = DiskPhase::kRemoved;
  table.entries[*disk].address = {};
}

}  // namespace

Result<DiskTable> plan_disk_change(const Config& config, const ClusterView& view,
                                   const proto::ChangeDiskRequest& request) {
  ASSIGN_OR_RETURN(const DiskEntry server, decode_disk_entry(request.disk()));
  DiskTable table = view.disk_table;
  switch (request.action()) {
    case proto::ChangeDiskRequest::ADD:
      RETURN_IF_ERROR(add_disk(config, table, server));
      return table;
    case proto::ChangeDiskRequest::REPLACE:
      RETURN_IF_ERROR(replace_disk(config, view, table, server));
      return table;
    case proto::ChangeDiskRequest::DRAIN:
      RETURN_IF_ERROR(drain_disk(config, table, server.name));
      return table;
    case proto::ChangeDiskRequest::REMOVE:
      remove_disk(table, server.name, request.empty_epoch());
      return table;
    default:
      return make_error(EINVAL, fmt::format("unknown action {}", static_cast<int>(request.action())));
  }
}

Result<DiskId> identify_disk(const DiskTable& table, const DiskEntry& server) {
  ASSIGN_OR_RETURN(const DiskId disk, find_existing_disk(table, server.name));
  const DiskEntry& entry = table.entries[disk];
  RETURN_IF_ERROR(check_fixed_settings(entry, server));
  if (entry.has_address() && entry.address == server.address) return disk;
  return make_error(
      EADDRNOTAVAIL,
      fmt::format("{} has {} in the cluster, but the address {} in the configuration file; only `gyrefs disk "
                  "replace` changes an address",
                  entry.name, entry.has_address() ? "the address " + entry.address.to_string() : "no address",
                  server.address.to_string()));
}

Result<DiskId> find_removable_disk(const Config& config, const DiskTable& table, const std::string& name) {
  ASSIGN_OR_RETURN(const DiskId disk, find_existing_disk(table, name));
  RETURN_IF_ERROR(check_replica_targets(config, table, disk));
  return disk;
}

bool is_unstarted_disk(const ClusterView& view, DiskId disk) {
  // A restored cluster record has no boot ids.
  return view.damage.is_empty() && !view.disk_table.entries.at(disk).is_initial() &&
         view.disks.at(disk).boot_id == 0 && view.stamp.get_acknowledged_epoch(disk) == 0 &&
         view.disk_table.count_replicas(disk) == 0;
}

std::set<std::string_view> find_failed_groups(const ClusterView& view) {
  std::set<std::string_view> groups;
  for (DiskId disk = 0; disk < view.disk_table.entries.size(); ++disk) {
    const DiskEntry& entry = view.disk_table.entries[disk];
    if (!view.disks[disk].is_up() && entry.phase != DiskPhase::kRemoved && !is_unstarted_disk(view, disk))
      groups.insert(entry.failure_group);
  }
  return groups;
}

void adopt_view_table(const Environment& environment, const ClusterView& view) {
  DiskDirectory& directory = environment.disk_directory;
  if (directory.get_history().has_diverged_from(view.stamp) && GYREFS_GUARD(diverged_disk_table))
    directory.drop_table();
  directory.adopt_table(view.disk_table);
  if (view.stamp.epoch > directory.get_history().epoch) directory.set_history(view.stamp);
}

}  // namespace gyrefs::cluster
