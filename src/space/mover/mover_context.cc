#include "space/mover/mover_context.h"

namespace gyrefs::space {

bool MoverContext::is_short_of_space() const {
  constexpr uint64_t kShortageDivisor = 4;
  return placement.count_available_bytes(placement.get_usable_disks({})) <
         placement.count_total_bytes() / kShortageDivisor;
}

DiskMask MoverContext::get_target_disks() const {
  DiskMask disks = placement.get_usable_disks({});
  for (DiskId disk = 0; disk < disks.size(); ++disk) {
    if (get_view().disks[disk].needs_rebuild) disks[disk] = false;
  }
  return disks;
}

Task<RegionHandle> MoverContext::find_region(RegionId id) const {
  co_return (co_await table.load_region(id)).value_or(nullptr);
}

Task<bool> MoverContext::move_shard(RegionHandle region, size_t shard_index, DiskMask disks) const {
  if (region->is_deleted || region->is_open() || region->is_moving) co_return false;
  RegionLayout target = region->layout;
  const std::optional<Shard> shard =
      placement.place_shard(target, shard_index, region->live_row_count, disks);
  if (!shard) co_return false;
  target.shards[shard_index] = *shard;
  const bool is_moved =
      co_await mover.execute_move(table.begin_move(region, std::move(target)), region->is_narrowed);
  if (is_moved) environment.count_event("probe_space_shard_moved");
  co_return is_moved;
}

std::optional<size_t> find_shard_index(const RegionLayout& layout, DiskId disk) {
  const auto shard = std::ranges::find(layout.shards, disk, &Shard::disk);
  if (shard == layout.shards.end()) return std::nullopt;
  return shard - layout.shards.begin();
}

}  // namespace gyrefs::space
