#include "space/repair/repair_service.h"

#include "space/space_client.h"

namespace gyrefs::space {
namespace {

constexpr Duration kMinPassInterval = 500ms;
constexpr Duration kMaxPassInterval = 16s;
constexpr Duration kCommitInterval = 1s;
constexpr uint64_t kRegionsPerYield = 4096;

}  // namespace

RepairService::RepairService(const Environment& environment, cluster::Membership& membership,
                             rpc::RpcServer& server, RegionTable& table, const RegionPlacement& placement,
                             DiskWatcher& disk_watcher)
    : environment_(environment),
      membership_(membership),
      table_(table),
      placement_(placement),
      disk_watcher_(disk_watcher),
      repairer_(environment, membership, table),
      scrubber_(environment, membership, server, table, repairer_),
      service_(environment, server),
      tasks_(environment.tasks) {
  service_.add_method(this, &RepairService::handle_corruption);
  service_.add_method(this, &RepairService::handle_inspect_disk);
  if (GYREFS_GUARD(background_repair)) tasks_.spawn(run_passes());
  tasks_.spawn(repair_reported_rows());
  tasks_.spawn(verify_lost_rows());
}

void RepairService::fill_status(proto::SpaceStatusReply& status) {
  uint64_t degraded_count = 0;
  uint64_t backlog_bytes = 0;
  for (const auto& [id, region] : table_.get_regions()) {
    if (!is_degraded(region)) continue;
    ++degraded_count;
    backlog_bytes += region.live_bytes.get_total_length();
  }
  for (const auto& [extent, processed] : reported_extents_) backlog_bytes += extent.length;
  status.set_degraded_region_count(degraded_count);
  status.set_repair_backlog_bytes(backlog_bytes);
  status.set_lost_bytes(table_.count_lost_bytes());
  status.set_repaired_bytes(environment_.metrics.get_counter("repaired_bytes"));
}

Task<Result<proto::SpaceEmptyReply>> RepairService::handle_corruption(
    const proto::SpaceCorruptionRequest& request, rpc::CallContext& /*context*/) {
  // The reader keeps the report until the reply, and bounds the number of its calls.
  const Extent extent = decode_extent(request.extent());
  std::shared_ptr<Event>& entry = reported_extents_[extent];
  if (entry == nullptr) entry = std::make_shared<Event>();
  const std::shared_ptr<Event> processed = entry;
  extent_reported_.notify_all();
  co_await processed->wait();
  CO_RETURN_IF_ERROR(co_await table_.commit());
  co_return proto::SpaceEmptyReply();
}

Task<Result<proto::SpaceInspectDiskReply>> RepairService::handle_inspect_disk(
    const proto::SpaceInspectDiskRequest& request, rpc::CallContext& /*context*/) {
  const cluster::ClusterView& view = membership_.get_view();
  const DiskId disk = request.disk();
  if (disk >= view.disks.size())
    co_return make_error(ClusterError::kUnavailable, fmt::format("disk {} is not in the view", disk));
  std::set<Incarnation> owners;
  for (const auto& [owner, id] : table_.get_open_regions()) {
    if (request.closes_regions() && table_.find_region(id)->layout.uses_disk(disk)) owners.insert(owner);
  }
  co_await request_region_closure(environment_.runtime, membership_, std::move(owners));

  proto::SpaceInspectDiskReply reply;
  reply.set_view_epoch(view.epoch);
  reply.set_is_drained(is_draining(disk));
  for (const auto& [id, region] : table_.get_regions()) {
    const std::vector<Shard>& shards = region.layout.shards;
    const auto shard = std::ranges::find(shards, disk, &Shard::disk);
    if (shard == shards.end()) continue;
    const uint64_t size = region.get_live_rows().get_total_length() * kSectorSize;
    reply.set_is_drained(false);
    reply.set_used_bytes(reply.used_bytes() + size);
    if (!view.disks[disk].is_verified(shard->verified_boot_id))
      reply.set_unverified_bytes(reply.unverified_bytes() + size);
    if (!region.lost_bytes.is_empty()) reply.set_unrecoverable_bytes(reply.unrecoverable_bytes() + size);
    if (!region.is_open() && !placement_.place_shard(region.layout, shard - shards.begin(),
                                                     region.layout.get_rows(region.get_live_span()))) {
      reply.set_unmovable_bytes(reply.unmovable_bytes() + size);
    }
  }
  CO_RETURN_IF_ERROR(co_await table_.commit());
  co_return reply;
}

Task<> RepairService::run_passes() {
  for (Duration interval = kMinPassInterval;;) {
    const uint64_t change_count = disk_watcher_.get_change_count();
    const bool is_healthy = co_await run_pass();
    if (change_count == disk_watcher_.get_change_count()) {
      co_await disk_watcher_.get_change_condition().wait_until(
          is_healthy ? TimePoint::max() : environment_.runtime.get_time() + interval);
    }
    interval = change_count == disk_watcher_.get_change_count() ? std::min(2 * interval, kMaxPassInterval)
                                                                : kMinPassInterval;
  }
}

Task<bool> RepairService::run_pass() {
  Runtime& runtime = environment_.runtime;
  // The rows of an open region may be unwritten, and its owner would not notice a moved shard.
  std::set<Incarnation> owners;
  for (const auto& [owner, id] : table_.get_open_regions()) {
    const RegionLayout& layout = table_.find_region(id)->layout;
    if (get_restarted_shards(layout).any() || uses_draining_disk(layout)) owners.insert(owner);
  }
  co_await request_region_closure(runtime, membership_, std::move(owners));

  const std::map<RegionId, Region>& regions = table_.get_regions();
  bool is_healthy = true;
  TimePoint commit_time = runtime.get_time() + kCommitInterval;
  uint64_t visit_count = 0;
  for (auto entry = regions.begin(); entry != regions.end();) {
    const RegionId id = entry->first;
    const bool needs_repair = is_degraded(entry->second) || uses_draining_disk(entry->second.layout);
    is_healthy &= !needs_repair;
    if (needs_repair && !entry->second.is_open()) {
      const RegionLayout layout = entry->second.layout;
      co_await verify_restarted_shards(layout);
      for (size_t index = 0; index < layout.shards.size(); ++index) {
        if (should_move_shards_of(layout.shards[index].disk) && table_.has_rows_of(layout))
          co_await move_shard(id, index);
      }
    }
    if (++visit_count % kRegionsPerYield == 0) co_await runtime.yield();
    if (runtime.get_time() >= commit_time) {
      if (!(co_await table_.commit()).ok()) co_return false;
      commit_time = runtime.get_time() + kCommitInterval;
    }
    entry = regions.upper_bound(id);
  }
  co_return (co_await table_.commit()).ok() && is_healthy;
}

Task<> RepairService::verify_restarted_shards(RegionLayout layout) {
  const ShardSet suspects = get_restarted_shards(layout);
  if (suspects.none()) co_return;
  // The boot ids are taken first, so that a restart during the verification causes another one.
  for (Shard& shard : layout.shards)
    shard.verified_boot_id = membership_.get_view().disks[shard.disk].boot_id;
  const RepairResult result = co_await repairer_.repair_rows(layout.id, {0, layout.row_count}, suspects);
  if (!table_.has_rows_of(layout)) co_return;
  for (size_t index = 0; index < layout.shards.size(); ++index) {
    if (!suspects[index] || result.unfinished_shards[index]) continue;
    table_.replace_shard(layout.id, index, layout.shards[index]);
    environment_.count_event("probe_space_shard_verified");
  }
}

Task<> RepairService::move_shard(RegionId id, size_t shard_index) {
  const Region* region = table_.find_region(id);
  if (region == nullptr || region->live_bytes.is_empty()) co_return;
  const RegionLayout layout = region->layout;
  const Range rows = layout.get_rows(region->get_live_span());
  const std::optional<Shard> target = placement_.place_shard(layout, shard_index, rows);
  if (!target) co_return;
  table_.pin_copy_target(*target, rows);
  // The change that vacated the target sectors must be durable before they are overwritten.
  if (!GYREFS_GUARD(move_commit) || (co_await table_.commit()).ok()) {
    const RepairResult result = co_await repairer_.repair_rows(id, rows, ShardSet().set(shard_index),
                                                               std::pair(shard_index, *target));
    // A target that has begun to drain may already have been reported as unused.
    const bool is_target_active =
        membership_.get_view().disk_table.entries[target->disk].phase == DiskPhase::kActive;
    if (result.unfinished_shards.none() && is_target_active && table_.has_rows_of(layout)) {
      table_.replace_shard(id, shard_index, *target);
      environment_.count_event("probe_space_shard_moved");
    }
  }
  table_.get_disk_space(target->disk).unpin(target->get_sectors(rows));
}

Task<> RepairService::repair_reported_rows() {
  for (;;) {
    while (reported_extents_.empty()) co_await extent_reported_.wait();
    const auto [extent, processed] = *reported_extents_.begin();
    co_await repair_extent(extent);
    reported_extents_.erase(extent);
    processed->set();
  }
}

Task<> RepairService::verify_lost_rows() {
  for (;;) {
    const uint64_t change_count = disk_watcher_.get_change_count();
    std::vector<Extent> lost_extents;
    for (const auto& [id, region] : table_.get_regions()) {
      for (const Range& bytes : region.lost_bytes.get_ranges())
        lost_extents.push_back(make_extent(id, bytes));
    }
    for (const Extent& extent : lost_extents) co_await repair_extent(extent);
    while (change_count == disk_watcher_.get_change_count())
      co_await disk_watcher_.get_change_condition().wait();
  }
}

Task<> RepairService::repair_extent(Extent extent) {
  const Region* region = table_.find_region(extent.region);
  if (region == nullptr) co_return;
  const RegionLayout& layout = region->layout;
  const Range bytes = get_byte_range(extent).intersect({0, layout.get_size()});
  if (!bytes.is_empty())
    co_await repairer_.repair_rows(layout.id, layout.get_rows(bytes), layout.get_all_shards());
}

bool RepairService::is_degraded(const Region& region) const {
  return std::ranges::any_of(region.layout.shards, [&](const Shard& shard) {
    const cluster::DiskState& disk = membership_.get_view().disks[shard.disk];
    return !disk.is_up() || disk.needs_rebuild || !disk.is_verified(shard.verified_boot_id);
  });
}

bool RepairService::is_draining(DiskId disk) const {
  return membership_.get_view().disk_table.entries[disk].phase == DiskPhase::kDraining;
}

bool RepairService::uses_draining_disk(const RegionLayout& layout) const {
  return std::ranges::any_of(layout.shards, [&](const Shard& shard) { return is_draining(shard.disk); });
}

bool RepairService::should_move_shards_of(DiskId disk) const {
  return is_draining(disk) || membership_.get_view().disks[disk].needs_rebuild;
}

ShardSet RepairService::get_restarted_shards(const RegionLayout& layout) const {
  ShardSet shards;
  for (size_t index = 0; const Shard& shard : layout.shards) {
    const cluster::DiskState& disk = membership_.get_view().disks[shard.disk];
    shards[index++] = disk.is_up() && !disk.is_verified(shard.verified_boot_id);
  }
  return shards;
}

}  // namespace gyrefs::space
