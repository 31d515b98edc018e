#include "space/mover/mover_context.h"

#include "space/mover/bounded_packing.h"

namespace gyrefs::space {
namespace {

// Returns the first result of `place` for `disks` without `failed_disks`, which are added again in their
// order.
template <typename Place>
auto place_around_failures(DiskMask disks, std::vector<DiskId> failed_disks, const Place& place) {
  std::erase_if(failed_disks, [&](DiskId disk) { return !disks[disk]; });
  for (const DiskId disk : failed_disks) disks[disk] = false;
  auto result = place(disks);
  for (auto disk = failed_disks.begin(); !result && disk != failed_disks.end(); ++disk) {
    disks[*disk] = true;
    result = place(disks);
  }
  return result;
}

}  // namespace

double MoverContext::compute_free_fraction() const {
  return static_cast<double>(clamp_balance(ledger.compute_balance(topology.get_usable_disks({})))) /
         static_cast<double>(std::max<uint64_t>(1, ledger.get_capacity_bytes()));
}

DiskMask MoverContext::get_target_disks() const {
  DiskMask disks = topology.get_usable_disks({});
  for (DiskId disk = 0; disk < disks.size(); ++disk) {
    if (get_view().disks[disk].needs_rebuild) disks[disk] = false;
  }
  return disks;
}

DiskMask MoverContext::get_compaction_disks() const {
  DiskMask disks = get_target_disks();
  const std::vector<DiskId> unwritable_disks = mover.list_unwritable_targets();
  for (const DiskId disk : unwritable_disks) disks[disk] = false;
  return unwritable_disks.empty() || topology.has_enough_groups(disks) ? disks : get_target_disks();
}

std::optional<Shard> MoverContext::place_moved_shard(const Region& region, size_t shard_index,
                                                     DiskMask disks) const {
  return place_around_failures(std::move(disks), mover.list_failed_targets(), [&](const DiskMask& subset) {
    return placement.place_shard(region.layout, shard_index, region.live_row_count, subset);
  });
}

std::optional<RegionLayout> MoverContext::place_packed_copy(const Region& region, DiskMask disks,
                                                            uint64_t size) const {
  const StripeShape shape = topology.get_shape(region.stripe_class, disks);
  return place_around_failures(std::move(disks), mover.list_failed_targets(), [&](const DiskMask& subset) {
    return topology.get_shape(region.stripe_class, subset) == shape
               ? placement.place_whole_region(region, subset, size)
               : std::nullopt;
  });
}

Task<RegionHandle> MoverContext::find_region(RegionId id) const {
  co_return (co_await table.load_region(id)).value_or(nullptr);
}

Task<bool> MoverContext::move_shard(RegionHandle region, size_t shard_index, DiskMask disks) const {
  if (region->is_deleted || region->is_open() || region->is_moving) co_return false;
  if (region->layout.retained_shards.size() >= RetainedShard::kMaxCountPerRegion) co_return false;
  RegionLayout target = region->layout;
  const std::optional<Shard> shard = place_moved_shard(*region, shard_index, std::move(disks));
  if (!shard) co_return false;
  target.shards[shard_index] = *shard;
  const bool is_moved =
      co_await mover.execute_move(table.begin_move(region, std::move(target)), region->is_narrowed);
  if (is_moved) environment.count_event("probe_space_shard_moved");
  co_return is_moved;
}

std::vector<DiskId> MoverContext::list_full_disks(const Region& region, DiskMask disks) const {
  std::vector<DiskId> full_disks;
  // Each narrower stripe has more rows, for which further disks can be too full.
  for (bool is_changed = true; std::exchange(is_changed, false);) {
    const uint32_t data_shard_count = std::clamp(
        topology.get_shape(region.stripe_class, disks).data_shard_count, 1U, region.layout.data_shard_count);
    const uint64_t row_count =
        divide_rounding_up(region.live_row_count * region.layout.data_shard_count, data_shard_count);
    for (DiskId disk = 0; disk < disks.size(); ++disk) {
      const uint64_t source_row_count = region.layout.uses_disk(disk) ? region.live_row_count : 0;
      if (!disks[disk] || ledger.has_unused_sectors(disk, row_count - source_row_count)) continue;
      disks[disk] = false;
      full_disks.push_back(disk);
      is_changed = true;
    }
  }
  return full_disks;
}

std::optional<RegionLayout> MoverContext::place_narrower_layout(const Region& region,
                                                                DiskId removed_disk) const {
  DiskMask disks = get_target_disks();
  disks[removed_disk] = false;
  const StripeClass stripe_class = region.stripe_class;
  // Two dead disks must not each wait for the other as a target.
  DiskMask remaining_disks(disks.size());
  for (DiskId disk = 0; disk < disks.size(); ++disk) {
    const cluster::DiskState& state = get_view().disks[disk];
    remaining_disks[disk] =
        disk != removed_disk && (state.is_up() || !state.needs_rebuild || !GYREFS_GUARD(dead_drain_target));
  }
  // A stripe above the final width uses every remaining failure group, so it cannot avoid a full one.
  if (ledger.needs_narrow_stripes(removed_disk) ||
      region.layout.shards.size() > topology.get_full_shape(stripe_class, removed_disk).get_width()) {
    for (const DiskId disk : list_full_disks(region, disks)) disks[disk] = remaining_disks[disk] = false;
  }
  // A narrower stripe takes more sectors, so a removal that cannot finish must not start to copy.
  if (topology.has_disks_for(region.layout.get_shape(), remaining_disks) ||
      topology.get_shape(stripe_class, disks).get_width() <
          topology.get_shape(stripe_class, remaining_disks).get_width() ||
      ledger.compute_final_balance(removed_disk) + static_cast<int64_t>(ledger.get_margin_bytes()) < 0) {
    return std::nullopt;
  }
  std::shared_ptr<const PackedRanges> packing = pack_live_bytes(region);
  if (packing == nullptr) return std::nullopt;
  std::optional<RegionLayout> target = place_packed_copy(region, disks, packing->get_packed_size());
  if (target) target->packing = std::move(packing);
  return target;
}

std::unique_ptr<RegionMove> MoverContext::begin_packing(const RegionHandle& region,
                                                        RegionLayout target) const {
  target.id = region->layout.id;
  // No sector of an earlier layout or attempt is valid with a new seed. It also tells the executor to encode.
  target.checksum_seed = region->layout.checksum_seed;
  while (GYREFS_GUARD(widen_seed) && target.checksum_seed == region->layout.checksum_seed)
    target.checksum_seed = environment.runtime.get_random_number();
  return table.begin_move(region, std::move(target));
}

Task<bool> MoverContext::execute_packing(std::unique_ptr<RegionMove> move) const {
  const RegionHandle region = move->get_region();
  if (co_await mover.probe_unrecovered_row(region)) co_return false;
  const uint64_t change_count = disk_watcher.get_change_count();
  const bool is_narrowed =
      move->get_target().shards.size() < topology.get_full_shape(region->stripe_class).get_width();
  const bool is_moved = co_await mover.execute_move(std::move(move), is_narrowed);
  if (!is_moved && change_count == disk_watcher.get_change_count()) {
    // This records the unreadable rows, which suspends the attempts.
    co_await mover.repair_bytes(region, kWholeRange, region->layout.get_all_shards());
  }
  co_return is_moved;
}

std::shared_ptr<const PackedRanges> pack_live_bytes(const Region& region) {
  const RegionLayout& layout = region.layout;
  RangeSet readable_bytes;
  for (const Range& rows : region.get_live_rows().get_ranges()) {
    const Range span = layout.get_bytes(rows);
    for (const Range& bytes : layout.packing ? layout.packing->get_ranges(span) : std::vector{span})
      readable_bytes.insert(bytes);
  }
  return make_bounded_packing(region.live_bytes, readable_bytes);
}

std::optional<size_t> find_shard_index(const RegionLayout& layout, DiskId disk) {
  const auto shard = std::ranges::find(layout.shards, disk, &Shard::disk);
  if (shard == layout.shards.end()) return std::nullopt;
  return shard - layout.shards.begin();
}

}  // namespace gyrefs::space
