#pragma once

#include "fs/mapping.h"

namespace gyrefs::fs {

// What to read ahead after one read.
struct ReadAheadPlan {
  std::vector<Range> file_ranges;
  // A file range is extended to the end of its last extent, if that adds at most this many bytes.
  uint64_t max_extension_size = 0;
  // Bytes of regions that no known mapping names. They may be unwritten or freed.
  std::vector<space::Extent> speculative_extents;
};

// Predicts the next reads through one handle. It affects only performance. See docs/internals/reads.md.
class AccessPattern {
 public:
  // `mappings` are those of `range`. The plan ends at `file_size`, and repeats nothing of earlier plans while
  // the pattern lasts.
  ReadAheadPlan plan_read_ahead(Range range, const std::vector<Mapping>& mappings, uint64_t file_size,
                                uint64_t max_window_size, TimePoint now);
  Range get_last_range() const { return last_range_; }

 private:
  // The position of the reader in one region.
  struct RegionCursor {
    RegionId region = 0;
    uint64_t expected_offset = 0;
    uint64_t prefetched_end = 0;
  };

  void grow_window(uint64_t read_size, uint64_t max_window_size);
  ReadAheadPlan plan_sequential_reads(Range range, uint64_t file_size);
  ReadAheadPlan plan_strided_reads(Range range, uint64_t file_size);
  // Returns true if `mappings` continue a sequence of adjacent extents.
  bool advance_region_cursors(const std::vector<Mapping>& mappings);
  ReadAheadPlan plan_region_reads();

  Range last_range_;
  uint64_t stride_ = 0;
  TimePoint last_read_time_;
  // The bytes read, with exponential decay.
  double recent_bytes_ = 0;
  uint64_t window_size_ = 0;
  uint64_t prefetched_end_ = 0;
  // Least recently used first.
  std::vector<RegionCursor> cursors_;
  uint64_t consecutive_read_count_ = 0;
};

}  // namespace gyrefs::fs
