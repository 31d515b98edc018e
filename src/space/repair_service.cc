#include "space/repair_service.h"

#include "space/space_client.h"

namespace gyrefs {
namespace {

// A disk that is down for less than this is probably restarting with its data.
constexpr Duration kMoveDelay = 60s;
constexpr Duration kMinPassInterval = 500ms;
constexpr Duration kMaxPassInterval = 16s;
constexpr Duration kCommitInterval = 1s;
constexpr uint64_t kRegionsPerYield = 4096;
constexpr size_t kMaxReportCount = 4096;

}  // namespace

RepairService::RepairService(const Environment& environment, Membership& membership, RpcServer& server,
                             RegionTable& table, const Placement& placement)
    : environment_(environment),
      membership_(membership),
      table_(table),
      placement_(placement),
      repairer_(environment, membership, table),
      scrubber_(environment, membership, server, table, repairer_),
      down_times_(environment.config.block_servers.size(), TimePoint::max()),
      service_(environment, server),
      tasks_(environment.tasks) {
  service_.add_method(this, &RepairService::handle_corruption);
  tasks_.spawn(watch_disks());
  if (!environment.has_injected_bug("space_skip_repair")) tasks_.spawn(run_passes());
  tasks_.spawn(repair_reported_rows());
}

void RepairService::fill_status(proto::SpaceStatusReply& status) {
  uint64_t degraded_count = 0;
  uint64_t backlog_bytes = 0;
  for (const auto& [id, region] : table_.get_regions()) {
    if (!is_degraded(region)) continue;
    ++degraded_count;
    backlog_bytes += region.live_bytes.get_total_length();
  }
  for (const Extent& extent : reported_extents_) backlog_bytes += extent.length;
  status.set_degraded_region_count(degraded_count);
  status.set_repair_backlog_bytes(backlog_bytes);
  status.set_lost_bytes(repairer_.count_lost_bytes());
  status.set_repaired_bytes(environment_.metrics.get_counter("repaired_bytes"));
}

Task<Result<proto::SpaceEmptyReply>> RepairService::handle_corruption(
    const proto::SpaceCorruptionRequest& request, CallContext& /*context*/) {
  if (reported_extents_.size() < kMaxReportCount) reported_extents_.insert(decode_extent(request.extent()));
  extent_reported_.notify_all();
  co_return proto::SpaceEmptyReply();
}

Task<> RepairService::watch_disks() {
  std::vector<DiskState> known_states(down_times_.size(), {.is_up = true});
  for (;;) {
    for (DiskId disk = 0; disk < known_states.size(); ++disk) {
      const DiskState& state = membership_.get_view().disks[disk];
      if (state.is_up == known_states[disk].is_up && state.boot_id == known_states[disk].boot_id) continue;
      known_states[disk] = state;
      down_times_[disk] = state.is_up ? TimePoint::max() : environment_.runtime.get_time();
      ++disk_change_count_;
      disks_changed_.notify_all();
    }
    co_await membership_.get_view_condition().wait();
  }
}

Task<> RepairService::run_passes() {
  for (Duration interval = kMinPassInterval;;) {
    const uint64_t change_count = disk_change_count_;
    const bool is_healthy = co_await run_pass();
    if (change_count == disk_change_count_) {
      co_await disks_changed_.wait_until(is_healthy ? TimePoint::max()
                                                    : environment_.runtime.get_time() + interval);
    }
    interval =
        change_count == disk_change_count_ ? std::min(2 * interval, kMaxPassInterval) : kMinPassInterval;
  }
}

Task<bool> RepairService::run_pass() {
  Runtime& runtime = environment_.runtime;
  // The rows of an open region may be unwritten, and its owner would not notice a moved shard.
  std::set<Incarnation> owners;
  for (const auto& [owner, id] : table_.get_open_regions()) {
    if (get_restarted_shards(table_.find_region(id)->layout).any()) owners.insert(owner);
  }
  co_await request_region_closure(runtime, membership_, std::move(owners));

  const std::map<RegionId, Region>& regions = table_.get_regions();
  bool is_healthy = true;
  TimePoint commit_time = runtime.get_time() + kCommitInterval;
  uint64_t visit_count = 0;
  for (auto entry = regions.begin(); entry != regions.end();) {
    const RegionId id = entry->first;
    const bool needs_repair = is_degraded(entry->second);
    is_healthy &= !needs_repair;
    if (needs_repair && !entry->second.is_open()) {
      const RegionLayout layout = entry->second.layout;
      co_await verify_restarted_shards(layout);
      for (size_t index = 0; index < layout.shards.size(); ++index) {
        if (down_times_[layout.shards[index].disk] <= runtime.get_time() - kMoveDelay)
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
  if (table_.find_region(layout.id) == nullptr) co_return;
  for (size_t index = 0; index < layout.shards.size(); ++index) {
    if (!suspects[index] || result.unfinished_shards[index]) continue;
    table_.replace_shard(layout.id, index, layout.shards[index]);
    environment_.count_event("probe_space_shard_verified");
  }
}

Task<> RepairService::move_shard(RegionId id, size_t shard_index) {
  const Region* region = table_.find_region(id);
  if (region == nullptr || region->live_bytes.is_empty()) co_return;
  const RegionLayout& layout = region->layout;
  const Range rows =
      layout.get_rows({region->live_bytes.find_next_range(0)->begin, region->live_bytes.get_end()});
  const std::optional<Shard> target = placement_.place_shard(layout, shard_index, rows);
  if (!target) co_return;
  DiskSpace& target_space = table_.get_disk_space(target->disk);
  target_space.pin(target->get_sectors(rows));
  // The change that vacated the target sectors must be durable before they are overwritten.
  if ((co_await table_.commit()).ok()) {
    const RepairResult result = co_await repairer_.repair_rows(id, rows, ShardSet().set(shard_index),
                                                               std::pair(shard_index, *target));
    if (result.unfinished_shards.none() && table_.find_region(id) != nullptr) {
      table_.replace_shard(id, shard_index, *target);
      environment_.count_event("probe_space_shard_moved");
    }
  }
  target_space.unpin(target->get_sectors(rows));
}

Task<> RepairService::repair_reported_rows() {
  for (;;) {
    while (reported_extents_.empty()) co_await extent_reported_.wait();
    const Extent extent = *reported_extents_.begin();
    const Region* region = table_.find_region(extent.region);
    const Range bytes =
        get_byte_range(extent).intersect({0, region == nullptr ? 0 : region->layout.get_size()});
    if (!bytes.is_empty()) {
      const RegionLayout& layout = region->layout;
      co_await repairer_.repair_rows(layout.id, layout.get_rows(bytes), layout.get_all_shards());
    }
    reported_extents_.erase(extent);
  }
}

bool RepairService::is_degraded(const Region& region) const {
  return std::ranges::any_of(region.layout.shards, [&](const Shard& shard) {
    const DiskState& disk = membership_.get_view().disks[shard.disk];
    return !disk.is_up || disk.boot_id != shard.verified_boot_id;
  });
}

ShardSet RepairService::get_restarted_shards(const RegionLayout& layout) const {
  ShardSet shards;
  for (size_t index = 0; const Shard& shard : layout.shards) {
    const DiskState& disk = membership_.get_view().disks[shard.disk];
    shards[index++] = disk.is_up && disk.boot_id != shard.verified_boot_id;
  }
  return shards;
}

}  // namespace gyrefs
