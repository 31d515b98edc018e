#pragma once

#include <set>
#include <vector>

#include "base/range.h"
#include "base/types.h"

namespace gyrefs::fs {

// What to read ahead after one read.
struct ReadAheadPlan {
  std::vector<Range> file_ranges;
  // 0 unless the reader is sequential. Its range is extended to the end of the last extent, by at most this
  // size.
  uint64_t sequential_window_size = 0;
};

// Predicts the next reads through one handle. It affects only performance. See docs/internals/reads.md.
class AccessPattern {
 public:
  // The plan ends at `end_offset`, and repeats nothing of earlier plans while the pattern lasts.
  ReadAheadPlan plan_read_ahead(Range range, uint64_t end_offset, uint64_t max_window_size, TimePoint now);
  Range get_last_range() const { return last_range_; }
  // Returns true if the last read was sequential or strided.
  bool is_regular() const { return window_size_ > 0; }

 private:
  void grow_window(uint64_t read_size, uint64_t max_window_size);
  ReadAheadPlan plan_sequential_reads(Range range, uint64_t end_offset);
  ReadAheadPlan plan_strided_reads(Range range, uint64_t end_offset);

  Range last_range_;
  uint64_t stride_ = 0;
  TimePoint last_read_time_;
  // The bytes read, with exponential decay.
  double recent_bytes_ = 0;
  uint64_t window_size_ = 0;
  uint64_t prefetched_end_ = 0;
};

// The offsets at which a node has begun long sequential runs in one file. Ranks that read consecutive parts
// of the file each end where the next one began, so a read-ahead beyond that offset would be wasted.
class SequentialRuns {
 public:
  // Returns the first start of another run at or after run.end, or kInfinity.
  uint64_t record_run(Range run);

 private:
  std::set<uint64_t> start_offsets_;
};

}  // namespace gyrefs::fs
