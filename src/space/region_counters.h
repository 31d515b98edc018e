#pragma once

#include <set>

#include "space/region_table_format.h"

namespace gyrefs::space {

struct ShardTotals {
  uint64_t shard_count = 0;
  // Of the live rows.
  uint64_t sector_count = 0;

  bool operator==(const ShardTotals&) const = default;
};

struct TableTotals {
  uint64_t region_count = 0;
  uint64_t live_bytes = 0;
  uint64_t lost_bytes = 0;
  uint64_t narrowed_region_count = 0;
  uint64_t sparse_region_count = 0;
  // The live bytes of the preallocation regions, which live_bytes excludes.
  uint64_t preallocated_bytes = 0;
  // The sectors that the compaction of all regions with a dead grade frees. Excludes the narrowed regions.
  uint64_t dead_sector_count = 0;
  // The sectors and the live bytes of the narrowed regions.
  uint64_t narrowed_sector_count = 0;
  uint64_t narrowed_bytes = 0;

  bool operator==(const TableTotals&) const = default;
};

// The sums over all regions of the table. They are stored with each change, so that no leader computes them.
class RegionCounters {
 public:
  const TableTotals& get_totals() const { return totals_; }
  ShardTotals get_disk_totals(DiskId disk) const { return disk_totals_[disk]; }
  // Returns the totals of the shards of `disk` whose verified_boot_id is not `boot_id`.
  ShardTotals get_unverified_totals(DiskId disk, const std::set<uint64_t>& verified_ids) const;

  // Both ignore a deleted region.
  void add_region(const Region& region) { add_multiple(region, 1); }
  void subtract_region(const Region& region) { add_multiple(region, -1); }

  void load_totals(const proto::SpaceTableHeader& header);
  void store_totals(proto::SpaceTableHeader& header) const;
  // `entry` has the prefix kDiskCounter.
  Status load_disk_counter(const storage::ObjectEntry& entry);
  // Returns the disk counters that have changed since the last call. nullopt erases the key.
  std::map<std::string, std::optional<std::string>> take_changed_entries();

 private:
  using DiskBoot = std::pair<DiskId, uint64_t>;

  void add_multiple(const Region& region, int64_t factor);
  // Like add_shards, for a change that the table does not have yet.
  void change_shards(DiskBoot boot, ShardTotals difference);
  void add_shards(DiskBoot boot, ShardTotals difference);

  TableTotals totals_;
  std::vector<ShardTotals> disk_totals_ = std::vector<ShardTotals>(kMaxDiskCount);
  // By disk and verified_boot_id.
  std::map<DiskBoot, ShardTotals> boot_totals_;
  // The totals that the table has for the counters that may have changed.
  std::map<DiskBoot, ShardTotals> stored_totals_;
};

}  // namespace gyrefs::space
