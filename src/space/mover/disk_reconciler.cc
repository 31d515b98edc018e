#include "space/mover/disk_reconciler.h"

#include "cluster/damage_reporting.h"
#include "runtime/backoff.h"
#include "space/region_table_format.h"

namespace gyrefs::space {
namespace {

// Only a repair makes the loss of region records final. It begins once no other node is active.
bool is_awaiting_repair(const cluster::ClusterView& view) {
  const cluster::DamageReport& damage = view.damage;
  // A damaged log, or one that was lost with the cluster record, may have held changes of the table.
  if (!damage.is_region_table_damaged() && damage.damaged_logs.empty() && !damage.needs_repair) return false;
  bool has_repair_member = false;
  for (const auto& [incarnation, member] : view.members) {
    if (member.role != cluster::MemberRole::kNode || member.state != cluster::MemberState::kActive) continue;
    if (member.name != cluster::kRepairMemberName) return true;
    has_repair_member = true;
  }
  return !has_repair_member;
}

}  // namespace

DiskReconciler::DiskReconciler(const MoverContext& context)
    : context_(context),
      blocks_(context.environment, context.membership.get_rpc_client()),
      unused_region_ids_{context.table.get_next_region(),
                         get_first_table_number(context.membership.get_incarnation())},
      tasks_(context.environment.tasks) {
  tasks_.spawn(watch_disks());
}

Task<> DiskReconciler::watch_disks() {
  for (;; co_await context_.disk_watcher.get_change_condition().wait()) {
    for (DiskId disk = 0; disk < context_.get_view().disks.size(); ++disk) {
      if (needs_reconciliation(disk) && busy_disks_.insert(disk).second)
        tasks_.spawn(reconcile_until_done(disk));
    }
  }
}

Task<> DiskReconciler::reconcile_until_done(DiskId disk) {
  for (Backoff backoff(context_.environment.runtime, kPeerRetry); needs_reconciliation(disk);) {
    const uint64_t boot_id = context_.get_view().disks[disk].boot_id;
    if ((co_await reconcile_disk(disk, boot_id)).ok()) {
      reconciled_boot_ids_[disk] = boot_id;
    } else {
      co_await backoff.wait_for_retry();
    }
  }
  busy_disks_.erase(disk);
}

Task<Status> DiskReconciler::reconcile_disk(DiskId disk, uint64_t boot_id) {
  CO_ASSIGN_OR_RETURN(block::ShardList list, co_await blocks_.list_shards(disk, {}));
  const uint64_t table_instance = list.table_instance;
  if (!list.is_complete) {
    CO_RETURN_IF_ERROR(co_await adopt_format_1_shards(disk));
    CO_RETURN_IF_ERROR(co_await blocks_.complete_shard_table(disk, table_instance, 0));
    CO_ASSIGN_OR_RETURN(list, co_await blocks_.list_shards(disk, {}));
  }
  CO_RETURN_IF_ERROR(co_await detect_outdated_table(disk, list));
  if (is_awaiting_repair(context_.get_view())) {
    while (is_awaiting_repair(context_.get_view())) co_await context_.membership.get_view_condition().wait();
    co_return make_error(EAGAIN, "the shard list predates the repair of the region table");
  }
  // A salvaged table has lost its pending trims.
  const uint64_t reconciliation_id = boot_id ^ context_.table.get_table_id();
  if (list.reconciled_boot_id == reconciliation_id) co_return Status();
  while (!list.shards.empty() && GYREFS_GUARD(reconciliation)) {
    for (const block::ShardRows& shard : list.shards) {
      // A record that cannot be read may still refer to the shard.
      const Result<RegionHandle> region = co_await context_.table.load_region(shard.id.region);
      if (region.ok()) context_.table.trim_unreferenced_rows(disk, shard.id, *region, shard.rows);
    }
    const block::ShardId last = list.shards.back().id;
    CO_ASSIGN_OR_RETURN(list, co_await blocks_.list_shards(disk, {last.region, last.version + 1}));
  }
  CO_RETURN_IF_ERROR(co_await context_.table.commit());
  context_.environment.count_event("probe_space_disk_reconciled");
  co_return co_await blocks_.complete_shard_table(disk, table_instance, reconciliation_id);
}

// A shard is allocated only after the record of its region is durable (I10).
Task<Status> DiskReconciler::detect_outdated_table(DiskId disk, block::ShardList list) {
  if (!list.shards.empty() && list.shards.back().id.region < unused_region_ids_.begin) {
    CO_ASSIGN_OR_RETURN(list, co_await blocks_.list_shards(disk, {unused_region_ids_.begin, 0}));
  }
  for (const block::ShardRows& shard : list.shards) {
    if (shard.id.region < unused_region_ids_.begin || shard.id.region >= unused_region_ids_.end) continue;
    co_return context_.table.record_damage(
        make_error(EIO, fmt::format("it is outdated: next_region is {}, but disk {} has a shard of region {}",
                                    unused_region_ids_.begin, disk, shard.id.region)));
  }
  co_return Status();
}

Task<Status> DiskReconciler::adopt_format_1_shards(DiskId disk) {
  for (RegionId cursor = 0;;) {
    CO_ASSIGN_OR_RETURN(const std::vector<RegionId> ids,
                        co_await context_.table.list_regions_on(disk, cursor, kRegionPageSize));
    if (ids.empty()) co_return Status();
    cursor = ids.back();
    std::vector<block::AdoptedShard> shards;
    for (const RegionId id : ids) {
      CO_ASSIGN_OR_RETURN(const RegionHandle region, co_await context_.table.load_region(id));
      const std::optional<size_t> index = region ? find_shard_index(region->layout, disk) : std::nullopt;
      if (!index || region->layout.shards[*index].version != kFormat1ShardVersion) continue;
      shards.push_back({{region->layout.get_shard_id(*index), region->get_live_rows()},
                        region->layout.shards[*index].base_sector});
    }
    // The rows that are left out must stay free under the next leader.
    CO_RETURN_IF_ERROR(co_await context_.table.commit());
    CO_RETURN_IF_ERROR(co_await blocks_.adopt_shards(disk, std::move(shards)));
  }
}

bool DiskReconciler::needs_reconciliation(DiskId disk) const {
  const cluster::DiskState& state = context_.get_view().disks[disk];
  const auto reconciled = reconciled_boot_ids_.find(disk);
  return state.is_up() && (reconciled == reconciled_boot_ids_.end() || reconciled->second != state.boot_id);
}

}  // namespace gyrefs::space
