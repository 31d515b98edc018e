#include "cluster/damage_report.h"

#include <fmt/format.h>

#include <algorithm>

namespace gyrefs::cluster {

std::vector<std::string> DamageReport::list_problems() const {
  std::vector<std::string> problems;
  if (is_region_table_damaged()) problems.emplace_back("the region table has lost metadata");
  if (damaged_objects.contains(kCatalogObject))
    problems.emplace_back("the catalog has lost metadata, so usage and quota limits may be missing");
  if (const size_t count = std::ranges::count_if(damaged_objects, is_inode_id); count > 0) {
    problems.push_back(fmt::format("{}{} files or directories have lost metadata",
                                   damaged_objects.size() >= kMaxDamagedObjectCount ? "at least " : "",
                                   count));
  }
  if (!damaged_logs.empty())
    problems.push_back(fmt::format("the logs of {} members are damaged", damaged_logs.size()));
  if (are_all_inodes_suspect || !suspect_inodes.empty()) {
    problems.push_back(
        fmt::format("{} files give EIO, because they may lack changes from a lost log",
                    are_all_inodes_suspect ? "all older" : fmt::format("up to {}", suspect_inodes.size())));
  }
  if (needs_repair) problems.emplace_back("the cluster record was lost, or a repair has not finished");
  for (std::string& problem : problems) problem += "; run gyrefs fsck --repair";
  return problems;
}

void DamageReport::merge(const DamageReport& other) {
  for (const ObjectId id : other.damaged_objects) {
    if (damaged_objects.size() < kMaxDamagedObjectCount || id == kRegionTableObject)
      damaged_objects.insert(id);
  }
  damaged_logs.insert(other.damaged_logs.begin(), other.damaged_logs.end());
  suspect_epoch = std::max(suspect_epoch, other.suspect_epoch);
  suspect_inodes.insert(other.suspect_inodes.begin(), other.suspect_inodes.end());
  are_all_inodes_suspect |= other.are_all_inodes_suspect || suspect_inodes.size() > kMaxSuspectInodeCount;
  if (are_all_inodes_suspect) suspect_inodes.clear();
  needs_repair |= other.needs_repair;
  are_directories_suspect |= other.are_directories_suspect;
}

}  // namespace gyrefs::cluster
