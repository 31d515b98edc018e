#pragma once

#include <optional>

#include "fs/mapping.h"

namespace gyrefs::fs {

// What to read ahead after one read.
struct ReadAheadPlan {
  std::vector<Range> file_ranges;
  // 0 unless the reader is sequential. Its range is extended to the end of the last extent, by at most this
  // size.
  uint64_t sequential_window_size = 0;
  // Bytes of a region that no known mapping names. They may be unwritten or freed.
  std::optional<space::Extent> speculative_extent;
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
  void grow_window(uint64_t read_size, uint64_t max_window_size);
  ReadAheadPlan plan_sequential_reads(Range range, uint64_t file_size);
  ReadAheadPlan plan_strided_reads(Range range, uint64_t file_size);
  // Returns true if `mappings` continue a sequence of adjacent extents.
  bool advance_region_position(const std::vector<Mapping>& mappings);
  ReadAheadPlan plan_region_reads();

  Range last_range_;
  uint64_t stride_ = 0;
  TimePoint last_read_time_;
  // The bytes read, with exponential decay.
  double recent_bytes_ = 0;
  uint64_t window_size_ = 0;
  uint64_t prefetched_end_ = 0;
  // The position after the last extent that was read, and the end of the read-ahead in its region.
  RegionId region_ = 0;
  uint64_t region_offset_ = 0;
  uint64_t region_prefetched_end_ = 0;
  uint64_t consecutive_read_count_ = 0;
};

}  // namespace gyrefs::fs
