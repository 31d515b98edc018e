#include "space/region_counters.h"

#include "base/key_encoding.h"

namespace gyrefs::space {

ShardTotals RegionCounters::get_unverified_totals(DiskId disk, const std::set<uint64_t>& verified_ids) const {
  ShardTotals totals = disk_totals_[disk];
  for (const uint64_t id : verified_ids) {
    const auto verified = boot_totals_.find({disk, id});
    if (verified == boot_totals_.end()) continue;
    totals.shard_count -= verified->second.shard_count;
    totals.sector_count -= verified->second.sector_count;
  }
  return totals;
}

void RegionCounters::load_totals(const proto::SpaceTableHeader& header) {
  totals_ = {header.region_count(),        header.live_bytes(),
             header.lost_bytes(),          header.narrowed_region_count(),
             header.sparse_region_count(), header.preallocated_bytes(),
             header.dead_sector_count(),   header.narrowed_sector_count(),
             header.narrowed_bytes()};
}

void RegionCounters::store_totals(proto::SpaceTableHeader& header) const {
  header.set_region_count(totals_.region_count);
  header.set_live_bytes(totals_.live_bytes);
  header.set_lost_bytes(totals_.lost_bytes);
  header.set_narrowed_region_count(totals_.narrowed_region_count);
  header.set_sparse_region_count(totals_.sparse_region_count);
  header.set_preallocated_bytes(totals_.preallocated_bytes);
  header.set_dead_sector_count(totals_.dead_sector_count);
  header.set_narrowed_sector_count(totals_.narrowed_sector_count);
  header.set_narrowed_bytes(totals_.narrowed_bytes);
}

Status RegionCounters::load_disk_counter(const storage::ObjectEntry& entry) {
  if (!has_number_count(entry.key, 2) || get_key_number(entry.key, 0) >= kMaxDiskCount ||
      entry.value.size() != 2 * sizeof(uint64_t)) {
    return make_malformed_entry_error(entry.key);
  }
  add_shards({get_key_number(entry.key, 0), get_key_number(entry.key, 1)},
             {decode_key_number(entry.value, 0), decode_key_number(entry.value, sizeof(uint64_t))});
  return {};
}

std::map<std::string, std::optional<std::string>> RegionCounters::take_changed_entries() {
  std::map<std::string, std::optional<std::string>> entries;
  for (const auto& [boot, stored_totals] : std::exchange(stored_totals_, {})) {
    const ShardTotals totals = boot_totals_.at(boot);
    if (totals.shard_count == 0) boot_totals_.erase(boot);
    if (totals == stored_totals) continue;
    auto& value = entries[make_table_key(TablePrefix::kDiskCounter, {boot.first, boot.second})];
    if (totals.shard_count > 0)
      value = encode_key_number(totals.shard_count) + encode_key_number(totals.sector_count);
  }
  return entries;
}

void RegionCounters::add_multiple(const Region& region, int64_t factor) {
  if (region.is_deleted) return;
  // The arithmetic is modular, so a negative factor subtracts.
  const auto multiplier = static_cast<uint64_t>(factor);
  totals_.region_count += multiplier;
  (region.layout.is_preallocation() ? totals_.preallocated_bytes : totals_.live_bytes) +=
      multiplier * region.live_bytes.get_total_length();
  totals_.lost_bytes += multiplier * region.lost_bytes.get_total_length();
  if (region.is_narrowed) {
    totals_.narrowed_region_count += multiplier;
    totals_.narrowed_sector_count += multiplier * region.get_sector_count();
    totals_.narrowed_bytes += multiplier * region.live_bytes.get_total_length();
  } else if (region.get_dead_grade() > 0) {
    totals_.dead_sector_count += multiplier * region.get_dead_row_count() * region.layout.shards.size();
  }
  totals_.sparse_region_count += region.is_sparse() ? multiplier : 0;
  for (const Shard& shard : region.layout.shards) {
    change_shards({shard.disk, shard.verified_boot_id}, {multiplier, multiplier * region.live_row_count});
  }
  for (const RetainedShard& shard : region.layout.retained_shards) {
    change_shards({shard.disk, kUnverifiedBootId}, {multiplier, multiplier * shard.rows.get_total_length()});
  }
}

void RegionCounters::change_shards(DiskBoot boot, ShardTotals difference) {
  stored_totals_.try_emplace(boot, boot_totals_[boot]);
  add_shards(boot, difference);
}

void RegionCounters::add_shards(DiskBoot boot, ShardTotals difference) {
  for (ShardTotals* totals : {&disk_totals_[boot.first], &boot_totals_[boot]}) {
    totals->shard_count += difference.shard_count;
    totals->sector_count += difference.sector_count;
  }
}

}  // namespace gyrefs::space
