#include "cluster/group_plan.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "block/disk_layout.h"
#include "block/placement.h"

namespace gyrefs::cluster {
namespace {

bool is_eligible_for_replicas(const DiskEntry& entry) {
  return entry.phase == DiskPhase::kActive && !entry.is_data_only;
}

// The number of replicas of each disk once the moves in progress have ended, relative to its capacity.
class ReplicaLoads {
 public:
  explicit ReplicaLoads(const DiskTable& table) : table_(table), counts_(table.entries.size()) {
    for (const PlacementGroup& group : table.groups) {
      for (const ReplicaSlot& slot : group.slots) ++counts_[slot.disk];
      if (!group.move || group.move->is_switched) continue;
      --counts_[group.move->source];
      ++counts_[group.move->target];
    }
  }

  double get_load(DiskId disk, uint32_t added_count = 0) const {
    return static_cast<double>(counts_[disk] + added_count) /
           static_cast<double>(block::DiskLayout(table_.entries[disk].size).get_metadata_capacity());
  }

 private:
  const DiskTable& table_;
  std::vector<uint32_t> counts_;
};

// Returns the disks that can take `slot` with a load below `max_load`.
std::vector<DiskId> list_targets(const ClusterView& view, const ReplicaLoads& loads,
                                 const std::vector<DiskId>& receivers, const PlacementGroup& group,
                                 uint32_t slot, double max_load) {
  const std::vector<DiskEntry>& entries = view.disk_table.entries;
  std::vector<DiskId> targets;
  for (const DiskId disk : receivers) {
    if (loads.get_load(disk, 1) >= max_load) break;
    const auto shares_failure_group = [&](const ReplicaSlot& other) {
      return &other != &group.slots[slot] && entries[other.disk].failure_group == entries[disk].failure_group;
    };
    if (disk != group.slots[slot].disk && std::ranges::none_of(group.slots, shares_failure_group))
      targets.push_back(disk);
  }
  return targets;
}

}  // namespace

bool must_evacuate_disk(const Config& config, const ClusterView& view, DiskId disk) {
  const DiskState& state = view.disks[disk];
  // Without redundancy, only the disk itself has its metadata.
  if (config.fault_tolerance == 0 && !state.is_up()) return false;
  return !is_eligible_for_replicas(view.disk_table.entries[disk]) ||
         (state.needs_rebuild && config.fault_tolerance > 0);
}

bool can_receive_replica(const ClusterView& view, DiskId disk) {
  return is_eligible_for_replicas(view.disk_table.entries[disk]) && view.disks[disk].is_up() &&
         !view.disks[disk].needs_rebuild;
}

std::vector<MoveProposal> propose_moves(const Config& config, const ClusterView& view) {
  const DiskTable& table = view.disk_table;
  const ReplicaLoads loads(table);
  std::vector<DiskId> receivers;
  for (DiskId disk = 0; disk < table.entries.size(); ++disk) {
    if (can_receive_replica(view, disk)) receivers.push_back(disk);
  }
  std::ranges::sort(receivers, {}, [&](DiskId disk) { return std::pair(loads.get_load(disk, 1), disk); });

  std::vector<MoveProposal> required_moves;
  std::vector<MoveProposal> balancing_moves;
  for (uint32_t index = 0; index < table.groups.size(); ++index) {
    const PlacementGroup& group = table.groups[index];
    // A switch stalls the group briefly if another replica is down.
    const bool may_balance = !group.move && std::ranges::all_of(group.slots, [&](const ReplicaSlot& slot) {
      return can_receive_replica(view, slot.disk);
    });
    std::optional<MoveProposal> best;
    for (uint32_t slot = 0; slot < group.slots.size(); ++slot) {
      const DiskId disk = group.slots[slot].disk;
      const bool has_failed_target =
          group.move && group.move->is_switched && group.move->slot == slot && !view.disks[disk].is_up();
      const bool is_required = (!group.move || has_failed_target) && must_evacuate_disk(config, view, disk);
      if (!is_required && !may_balance) continue;
      std::vector<DiskId> targets =
          list_targets(view, loads, receivers, group, slot, is_required ? HUGE_VAL : loads.get_load(disk));
      // A replica that is down goes first, and otherwise the one with the highest load.
      const auto get_priority = [&](DiskId source) {
        return std::pair(!view.disks[source].is_up(), loads.get_load(source));
      };
      if (!targets.empty() && (!best || get_priority(disk) > get_priority(group.slots[best->slot].disk)))
        best = {index, slot, std::move(targets), is_required};
    }
    if (best) (best->is_required ? required_moves : balancing_moves).push_back(*std::move(best));
  }
  required_moves.insert(required_moves.end(), balancing_moves.begin(), balancing_moves.end());
  return required_moves;
}

bool should_split_groups(const ClusterView& view) {
  const std::vector<PlacementGroup>& groups = view.disk_table.groups;
  if (groups.size() % block::kSplitLimit == 0) return false;
  size_t disk_count = 0;
  for (DiskId disk = 0; disk < view.disk_table.entries.size(); ++disk)
    disk_count += can_receive_replica(view, disk) ? 1 : 0;
  const auto is_stable = [&](const PlacementGroup& group) {
    return !group.move && std::ranges::all_of(group.slots, [&](const ReplicaSlot& slot) {
      return view.disks[slot.disk].is_up();
    });
  };
  return disk_count > std::max(groups.size(), groups.front().slots.size()) &&
         std::ranges::all_of(groups, is_stable);
}

Status check_replica_targets(const Config& config, const DiskTable& table, DiskId disk) {
  std::set<std::string_view> failure_groups;
  for (const DiskEntry& entry : table.entries) {
    if (&entry != &table.entries[disk] && is_eligible_for_replicas(entry))
      failure_groups.insert(entry.failure_group);
  }
  const size_t replica_count = 2 * config.fault_tolerance + 1;
  if (failure_groups.size() >= replica_count || table.entries[disk].is_data_only) return {};
  return make_error(ENOSPC,
                    fmt::format("{} holds metadata, which needs {} failure groups, but the other disks "
                                "without data_only = true form {}; add a disk first",
                                table.entries[disk].name, replica_count, failure_groups.size()));
}

}  // namespace gyrefs::cluster
