#include "space/server/disk_space.h"

namespace gyrefs::space {

DiskSpace::DiskSpace(uint64_t sector_count) : sector_count_(sector_count) { vacate({0, sector_count}); }

Range DiskSpace::find_run(uint64_t sector_count) const {
  if (runs_by_length_.empty()) return {};
  auto run = runs_by_length_.lower_bound({sector_count, 0});
  if (run == runs_by_length_.end()) --run;
  return {run->second, run->second + run->first};
}

bool DiskSpace::occupy(Range sectors) {
  if (sectors.is_empty() || !unoccupied_.contains(sectors)) return false;
  unoccupied_.erase(sectors);
  update_available(sectors);
  return true;
}

void DiskSpace::vacate(Range sectors) {
  unoccupied_.insert(sectors);
  update_available(sectors);
}

void DiskSpace::pin(Range sectors) {
  pins_.insert(sectors);
  update_available(sectors);
}

void DiskSpace::unpin(Range sectors) {
  pins_.erase(pins_.find(sectors));
  update_available(sectors);
}

bool DiskSpace::is_pinned(Range sectors) const {
  return std::ranges::any_of(pins_, [&](const Range& pinned) { return pinned.contains(sectors); });
}

void DiskSpace::update_available(Range sectors) {
  // The window includes the runs that may be split or merged.
  Range window = sectors;
  if (const auto left = available_.find_range(sectors.begin - 1)) window.begin = left->begin;
  if (const auto right = available_.find_range(sectors.end)) window.end = right->end;
  for (const Range& run : available_.get_ranges(window)) runs_by_length_.erase({run.get_length(), run.begin});

  available_.erase(sectors);
  for (const Range& run : unoccupied_.get_ranges(sectors)) available_.insert(run);
  for (const Range& pinned : pins_) {
    if (pinned.begin >= sectors.end) break;
    if (pinned.overlaps(sectors)) available_.erase(pinned);
  }
  for (const Range& run : available_.get_ranges(window)) runs_by_length_.emplace(run.get_length(), run.begin);
}

}  // namespace gyrefs::space
