#pragma once

#include <absl/container/btree_set.h>

#include <set>

#include "base/range_set.h"

namespace gyrefs::space {

// The sectors of one data area. A sector is available if no row occupies it and no pin covers it.
class DiskSpace {
 public:
  explicit DiskSpace(uint64_t sector_count);

  uint64_t get_sector_count() const { return sector_count_; }
  uint64_t get_unoccupied_count() const { return unoccupied_.get_total_length(); }
  uint64_t get_available_count() const { return available_.get_total_length(); }
  // Returns the shortest available run of at least `sector_count` sectors, or else the longest one.
  Range find_run(uint64_t sector_count) const;

  // Returns false and changes nothing if any of `sectors` is occupied or outside of the disk.
  [[nodiscard]] bool occupy(Range sectors);
  void vacate(Range sectors);
  // Pins may overlap each other and occupied sectors.
  void pin(Range sectors);
  void unpin(Range sectors);
  // Returns true if one pin covers all of `sectors`.
  bool is_pinned(Range sectors) const;

 private:
  void update_available(Range sectors);

  uint64_t sector_count_;
  RangeSet unoccupied_;
  std::multiset<Range> pins_;
  RangeSet available_;
  // The (length, begin) of each range of available_.
  absl::btree_set<std::pair<uint64_t, uint64_t>> runs_by_length_;
};

}  // namespace gyrefs::space
