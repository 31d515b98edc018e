#include "space/repair/region_widener.h"

#include "space/repair/background_copy.h"
#include "space/space_client.h"

namespace gyrefs::space {
namespace {

// The copy should not compete with the burst of writes that narrowed the region, whose data may also be
// deleted soon. The same delay follows a failure.
constexpr Duration kWideningDelay = 30s;
constexpr Duration kWideningPassInterval = 1s;
// A write that waits for space keeps the regions of its earlier pieces open. Others finish within this time.
constexpr Duration kWaitingOwnerClosureTimeout = 1s;
// Space is short while less than this fraction of the capacity is available.
constexpr uint64_t kShortageDivisor = 4;
// Each change of a DiskSpace takes time in proportion to its pins.
constexpr size_t kMaxTargetCount = 4096;

// Returns true if the live bytes of `region` take fewer rows in `target`. Scattered ones may take more.
bool saves_rows(const Region& region, const RegionLayout& target) {
  const Region widened{.layout = target, .live_bytes = region.live_bytes};
  return widened.get_live_rows().get_total_length() < region.get_live_rows().get_total_length();
}

}  // namespace

RegionWidener::RegionWidener(const Environment& environment, cluster::Membership& membership,
                             RegionTable& table, const RegionPlacement& placement)
    : environment_(environment),
      membership_(membership),
      table_(table),
      placement_(placement),
      blocks_(environment, membership.get_rpc_client()),
      health_(environment, membership, blocks_),
      copier_(environment, table, blocks_, health_),
      tasks_(environment.tasks) {
  for (const auto& [id, region] : table.get_regions()) {
    if (region.is_narrowed) add_region(id);
  }
  tasks_.spawn(run_passes());
}

bool RegionWidener::add_region(RegionId id) {
  if (candidates_.empty()) changed_.notify_all();
  Candidate& candidate = candidates_[id];
  candidate.due_time = environment_.runtime.get_time() + kWideningDelay;
  return pin_target(*table_.find_region(id), candidate);
}

bool RegionWidener::is_short_of_space() const {
  return placement_.count_available_bytes(placement_.get_usable_disks({})) <
         placement_.count_total_bytes() / kShortageDivisor;
}

void RegionWidener::serve_waiting_writer(Incarnation owner) {
  const TimePoint deadline = environment_.runtime.get_time() + kWaitingOwnerClosureTimeout;
  for (const RegionId id : table_.get_regions_of(owner)) {
    const auto entry = candidates_.find(id);
    if (entry != candidates_.end())
      entry->second.closure_deadline = std::min(entry->second.closure_deadline, deadline);
  }
  expedite();
}

void RegionWidener::expedite() {
  for (auto& [id, candidate] : candidates_) {
    if (!candidate.has_failed)
      candidate.due_time = std::min(candidate.due_time, environment_.runtime.get_time());
  }
  changed_.notify_all();
}

Task<> RegionWidener::run_passes() {
  Runtime& runtime = environment_.runtime;
  for (;;) {
    co_await changed_.wait_until(candidates_.empty() ? TimePoint::max()
                                                     : runtime.get_time() + kWideningPassInterval);
    if (is_short_of_space()) expedite();
    co_await close_due_regions();
    for (auto entry = candidates_.begin(); entry != candidates_.end();) {
      auto& [id, candidate] = *entry;
      const bool is_due = candidate.due_time <= runtime.get_time() || table_.find_region(id) == nullptr;
      if (is_due && co_await process_candidate(id, candidate)) {
        unpin_target(candidate);
        entry = candidates_.erase(entry);
      } else {
        ++entry;
      }
    }
    if (!(co_await table_.commit()).ok()) co_return;
  }
}

Task<> RegionWidener::close_due_regions() {
  std::set<Incarnation> owners;
  for (const auto& [owner, id] : table_.get_open_regions()) {
    const auto entry = candidates_.find(id);
    if (entry == candidates_.end()) continue;
    const Candidate& candidate = entry->second;
    if (candidate.target && candidate.due_time <= environment_.runtime.get_time()) owners.insert(owner);
  }
  return request_region_closure(environment_.runtime, membership_, std::move(owners));
}

Task<bool> RegionWidener::process_candidate(RegionId id, Candidate& candidate) {
  Runtime& runtime = environment_.runtime;
  const Region* region = table_.find_region(id);
  if (region == nullptr) co_return true;
  if (region->is_open()) {
    if (runtime.get_time() >
        std::min(candidate.closure_deadline, candidate.due_time + 2 * environment_.config.lease_duration)) {
      unpin_target(candidate);
    }
    co_return false;
  }
  if (candidate.target || pin_target(*region, candidate)) {
    if (!saves_rows(*region, candidate.target->layout)) co_return true;
    candidate.has_failed = !co_await widen_region(*candidate.target);
    if (candidate.has_failed) {
      environment_.count_event("probe_space_widening_failed");
      const RegionTarget target = take_target(candidate);
      for (const Shard& shard : target.layout.shards) {
        tasks_.spawn(unpin_after_drain(blocks_, table_, shard.disk, shard.get_sectors(target.rows)));
      }
    } else {
      unpin_target(candidate);
      region = table_.find_region(id);
      if (region == nullptr || !region->is_narrowed) co_return true;
    }
  }
  candidate.due_time = runtime.get_time() + kWideningDelay;
  co_return false;
}

Task<bool> RegionWidener::widen_region(RegionTarget target) {
  Runtime& runtime = environment_.runtime;
  RegionLayout& layout = target.layout;
  // Neither the old sectors nor those of an earlier attempt, which may have other filler, are valid with it.
  layout.checksum_seed = runtime.get_random_number();
  if (!GYREFS_GUARD(widen_seed)) layout.checksum_seed = table_.find_region(layout.id)->layout.checksum_seed;
  for (Shard& shard : layout.shards)
    shard.verified_boot_id = membership_.get_view().disks[shard.disk].boot_id;
  // The change that vacated the target sectors must be durable before they are overwritten.
  if (GYREFS_GUARD(widen_commit) && !(co_await table_.commit()).ok()) co_return false;
  for (Range rows;;) {
    if (GYREFS_GUARD(widen_target_restart) && !is_target_intact(layout)) co_return false;
    rows = copier_.find_next_batch(layout, rows.end);
    if (rows.is_empty()) break;
    const TimePoint start_time = runtime.get_time();
    if (!co_await copier_.copy_rows(layout, rows)) co_return false;
    if (!is_short_of_space()) co_await throttle_copy(runtime, table_, start_time);
  }
  if (table_.find_region(layout.id) == nullptr) co_return true;
  table_.replace_layout(layout, layout.shards.size() < placement_.get_full_stripe_width());
  ++widened_count_;
  environment_.count_event("probe_space_region_widened");
  co_return true;
}

// A disk that has restarted may have lost the copy. One that is draining may have been reported as unused.
bool RegionWidener::is_target_intact(const RegionLayout& layout) const {
  const DiskMask disks = get_target_disks();
  return std::ranges::all_of(layout.shards, [&](const Shard& shard) {
    return disks[shard.disk] && shard.verified_boot_id == membership_.get_view().disks[shard.disk].boot_id;
  });
}

bool RegionWidener::pin_target(const Region& region, Candidate& candidate) {
  if (target_count_ == kMaxTargetCount || region.live_bytes.is_empty()) return false;
  candidate.target = placement_.place_wider_layout(region, get_target_disks());
  if (!candidate.target) return false;
  ++target_count_;
  for (const Shard& shard : candidate.target->layout.shards) {
    table_.pin_copy_target(shard, candidate.target->rows);
  }
  return true;
}

RegionTarget RegionWidener::take_target(Candidate& candidate) {
  --target_count_;
  return std::exchange(candidate.target, std::nullopt).value();
}

void RegionWidener::unpin_target(Candidate& candidate) {
  if (!candidate.target) return;
  const RegionTarget target = take_target(candidate);
  for (const Shard& shard : target.layout.shards) {
    table_.get_disk_space(shard.disk).unpin(shard.get_sectors(target.rows));
  }
}

DiskMask RegionWidener::get_target_disks() const {
  return placement_.get_usable_disks(health_.get_failed_disks());
}

}  // namespace gyrefs::space
