#include "block/server/sector_allocator.h"

#include "base/check.h"

namespace gyrefs::block {

std::vector<Range> SectorAllocator::allocate(uint64_t sector_count) {
  GYREFS_CHECK(sector_count <= get_free_count());
  std::vector<Range> runs;
  while (sector_count > 0) {
    // The shortest run that fits, or else the longest.
    auto best = runs_by_length_.lower_bound({sector_count, 0});
    if (best == runs_by_length_.end()) --best;
    const auto [length, begin] = *best;
    runs.push_back({begin, begin + std::min(length, sector_count)});
    GYREFS_CHECK(occupy(runs.back()));
    sector_count -= runs.back().get_length();
  }
  return runs;
}

bool SectorAllocator::occupy(Range run) {
  const std::optional<Range> free_run = free_sectors_.find_range(run.begin);
  if (run.is_empty() || !free_run || !free_run->contains(run)) return false;
  runs_by_length_.erase({free_run->get_length(), free_run->begin});
  free_sectors_.erase(run);
  index_run({free_run->begin, run.begin});
  index_run({run.end, free_run->end});
  return true;
}

bool SectorAllocator::occupy_all(std::span<const Range> runs) {
  for (size_t count = 0; count < runs.size(); ++count) {
    if (occupy(runs[count])) continue;
    for (const Range& run : runs.first(count)) free(run);
    return false;
  }
  return true;
}

std::vector<Range> SectorAllocator::occupy_free_parts(Range run) {
  std::vector<Range> parts = free_sectors_.get_ranges(run);
  GYREFS_CHECK(occupy_all(parts));
  return parts;
}

void SectorAllocator::free(Range run) {
  if (run.is_empty()) return;
  GYREFS_CHECK(!free_sectors_.overlaps(run));
  free_sectors_.insert(run);
  const Range merged = free_sectors_.find_range(run.begin).value();
  runs_by_length_.erase({run.begin - merged.begin, merged.begin});
  runs_by_length_.erase({merged.end - run.end, run.end});
  index_run(merged);
}

void SectorAllocator::index_run(Range run) {
  if (!run.is_empty()) runs_by_length_.emplace(run.get_length(), run.begin);
}

}  // namespace gyrefs::block
