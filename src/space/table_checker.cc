#include "space/table_checker.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "block/client/block_client.h"
#include "space/region_counters.h"

namespace gyrefs::space {
namespace {

void check_placement(const DiskTable& disks, uint32_t fault_tolerance, const Region& region,
                     std::vector<std::string>& problems) {
  const RegionId id = region.layout.id;
  std::map<std::string, size_t> shard_counts;
  std::set<DiskId> used_disks;
  for (const Shard& shard : region.layout.shards) {
    const DiskEntry& disk = disks.entries[shard.disk];
    if (disk.phase == DiskPhase::kRemoved) {
      problems.push_back(fmt::format("region {} has a shard on the removed disk {}", id, disk.name));
    }
    if (!used_disks.insert(shard.disk).second) {
      problems.push_back(fmt::format("region {} has two shards on disk {}", id, disk.name));
    }
    ++shard_counts[disk.failure_group];
  }
  for (const auto& [group, count] : shard_counts) {
    if (count <= get_max_shards_per_group(region.layout.get_shape(), fault_tolerance)) continue;
    problems.push_back(fmt::format("region {} has {} shards in failure group {}", id, count, group));
  }
}

bool drops_live_rows(const RegionTableContents& table, const PendingTrim& trim) {
  const auto found = table.regions.find(trim.shard.region);
  if (found == table.regions.end()) return false;
  const Region& region = found->second;
  return region.layout.has_shard(trim.disk, trim.shard.version) && region.get_live_rows().overlaps(trim.rows);
}

void check_derived_entries(const RegionTableContents& table, std::vector<std::string>& problems) {
  RegionCounters counters;
  std::map<std::string, std::string> expected_entries;
  for (const auto& [id, region] : table.regions) {
    counters.add_region(region);
    for (std::string& key : list_index_keys(region)) expected_entries.emplace(std::move(key), "");
  }
  for (const auto& [key, value] : counters.take_changed_entries())
    expected_entries.emplace(key, value.value_or(""));
  std::vector<std::pair<std::string, std::string>> differences;
  std::ranges::set_symmetric_difference(expected_entries, table.derived_entries,
                                        std::back_inserter(differences));
  for (const auto& [key, value] : differences) {
    problems.push_back(fmt::format("the index entry {} of the region table does not match the regions",
                                   absl::BytesToHexString(key)));
  }
  RegionCounters stored_counters;
  stored_counters.load_totals(table.header);
  if (stored_counters.get_totals() != counters.get_totals()) {
    problems.emplace_back("the totals of the region table do not match the regions");
  }
}

}  // namespace

std::vector<std::string> check_table_consistency(const RegionTableContents& table) {
  std::vector<std::string> problems;
  for (const auto& [id, region] : table.regions) {
    if (region.is_open() || !region.live_bytes.is_empty()) continue;
    problems.push_back(fmt::format("region {} is closed and has no live bytes", id));
  }
  for (const PendingTrim& trim : table.pending_trims) {
    if (!drops_live_rows(table, trim)) continue;
    problems.push_back(
        fmt::format("region {} has a pending trim of live rows on disk {}", trim.shard.region, trim.disk));
  }
  check_derived_entries(table, problems);
  return problems;
}

std::vector<std::string> check_table_placement(const DiskTable& disks, uint32_t fault_tolerance,
                                               const RegionTableContents& table) {
  std::vector<std::string> problems;
  RegionCounters counters;
  for (const auto& [id, region] : table.regions) {
    check_placement(disks, fault_tolerance, region, problems);
    counters.add_region(region);
  }
  for (DiskId disk = 0; disk < disks.entries.size(); ++disk) {
    if (counters.get_disk_totals(disk).sector_count >
        block::get_data_sector_count(disks.entries[disk].size)) {
      problems.push_back(fmt::format("disk {} has more live rows than sectors", disks.entries[disk].name));
    }
  }
  return problems;
}

}  // namespace gyrefs::space
