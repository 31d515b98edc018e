#pragma once

#include <map>
#include <memory>

#include "base/range_set.h"
#include "runtime/synchronization.h"
#include "space/region_layout.h"

namespace gyrefs::space {

// A region that this node has reserved and not finally released.
struct OpenRegion {
  uint64_t get_unused_bytes() const { return layout.get_bytes({next_row, layout.row_count}).get_length(); }
  // Removes `bytes` from pending_bytes.
  void settle(Range bytes) {
    pending_bytes.erase(bytes);
    if (is_retired && pending_bytes.is_empty()) changed.notify_all();
  }

  RegionLayout layout;
  uint64_t next_row = 0;
  // No more rows are allocated.
  bool is_retired = false;
  // Allocated, and neither committed nor discarded.
  RangeSet pending_bytes;
  RangeSet committed_bytes;
  // By shard index: the rows that a failed or cancelled write may still reach.
  std::map<size_t, RangeSet> rows_in_doubt;
  // By shard index: the rows whose write the block server has acknowledged.
  std::map<size_t, RangeSet> durable_rows;
  // Each request asks for a release without waiting for the pending bytes.
  uint64_t release_request_count = 0;
  uint64_t served_release_request_count = 0;
  Condition changed;
};

// Pending bytes of a region, starting on a row. Destruction discards them, unless they were detached.
class Allocation {
 public:
  Allocation(std::shared_ptr<OpenRegion> region, Range bytes) : region_(std::move(region)), bytes_(bytes) {
    region_->pending_bytes.insert(bytes);
  }
  Allocation(Allocation&&) = default;
  Allocation& operator=(Allocation&&) = delete;
  ~Allocation() {
    if (region_) region_->settle(bytes_);
  }

  OpenRegion& get_region() const { return *region_; }
  Range get_bytes() const { return bytes_; }
  // The bytes stay pending until the extent is committed or discarded.
  Extent detach() { return make_extent(std::exchange(region_, nullptr)->layout.id, bytes_); }

 private:
  std::shared_ptr<OpenRegion> region_;
  Range bytes_;
};

}  // namespace gyrefs::space
