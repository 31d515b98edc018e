#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>

#include "fs/mapping.h"
#include "runtime/synchronization.h"

namespace gyrefs::fs {

// The first read of at least this size fetches the mappings and the layouts of further reads.
constexpr uint64_t kMinLargeReadSize = 1 * kMiB;

struct MappingFetch {
  Range range;
  uint32_t max_count = 0;
};

// Decides which mappings the readers of one file on a node fetch beyond those that they read. All nodes share
// the file's metanode, whose cost grows with the requests and with the mappings. The ranks of a mount usually
// read adjacent records, so the first one to reach a step fetches the mappings of the others too.
class MappingWindow {
 public:
  // Returns true if no reply would span a skip of `distance` bytes.
  bool is_long_skip(uint64_t distance) const { return distance > estimate_span(kMaxMapReplyCount); }
  // Returns a fetch that contains `gap`, for a handle whose last `long_skip_count` reads were long skips.
  MappingFetch plan_fetch(Range gap, const MappingSet& cached_mappings, uint64_t long_skip_count);
  // A reply has reached its maximum of `mapping_count` after `length` bytes.
  void record_full_reply(uint64_t length, uint32_t mapping_count);

  // `fetch` is pending until the result is destroyed.
  [[nodiscard]] auto begin_fetch(Range gap, const MappingFetch& fetch) {
    const auto entry = pending_ranges_.insert(pending_ranges_.end(), predict_reply_range(gap, fetch));
    return absl::Cleanup([this, entry] {
      pending_ranges_.erase(entry);
      finished_fetch_.notify_all();
    });
  }
  // Returns true if a pending fetch probably has mappings of `range`.
  bool is_pending(Range range) const;
  WaitOperation wait_for_fetch_end() { return finished_fetch_.wait(); }

 private:
  MappingFetch plan_first_fetch(Range gap);
  uint64_t estimate_span(uint32_t mapping_count) const;
  Range predict_reply_range(Range gap, const MappingFetch& fetch) const;

  // File bytes for each mapping in the last full reply. Before that, an estimate or 0.
  uint64_t mean_distance_ = 0;
  // Bytes on each side of a gap. It grows while gaps are near other readers' mappings, and shrinks otherwise.
  uint64_t margin_ = 0;
  std::list<Range> pending_ranges_;
  Condition finished_fetch_;
};

}  // namespace gyrefs::fs
