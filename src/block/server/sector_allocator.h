#pragma once

#include <absl/container/btree_set.h>

#include <span>

#include "base/range_set.h"

namespace gyrefs::block {

// The free sectors of a data area, in memory. Its users record what they have taken.
class SectorAllocator {
 public:
  explicit SectorAllocator(uint64_t sector_count) { free({0, sector_count}); }

  uint64_t get_free_count() const { return free_sectors_.get_total_length(); }
  // Takes `sector_count` sectors, at most get_free_count(), in as few runs as possible.
  std::vector<Range> allocate(uint64_t sector_count);
  // Takes exactly `run`. Returns false, and takes nothing, unless all of it is free.
  bool occupy(Range run);
  // The same for all of `runs`.
  bool occupy_all(std::span<const Range> runs);
  // Takes the sectors of `run` that are free, and returns them.
  std::vector<Range> occupy_free_parts(Range run);
  void free(Range run);

 private:
  void index_run(Range run);

  RangeSet free_sectors_;
  // The length and the begin of each maximal free run.
  absl::btree_set<std::pair<uint64_t, uint64_t>> runs_by_length_;
};

}  // namespace gyrefs::block
