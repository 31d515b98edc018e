#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "base/range.h"

namespace gyrefs::inline base {

// A set of integers, stored as maximal disjoint ranges.
class RangeSet {
 public:
  void insert(Range range);
  void erase(Range range);

  bool is_empty() const { return begin_by_end_.empty(); }
  bool contains(Range range) const;
  bool overlaps(Range range) const;
  uint64_t get_total_length() const { return total_length_; }
  size_t get_range_count() const { return begin_by_end_.size(); }

  // Returns the maximal range that contains `value`.
  std::optional<Range> find_range(uint64_t value) const;
  // Returns the first maximal range that ends after `value`.
  std::optional<Range> find_next_range(uint64_t value) const;
  // Returns the end of the last range, or 0.
  uint64_t get_end() const { return is_empty() ? 0 : begin_by_end_.rbegin()->first; }
  // Returns the parts of `window` that are in the set, in ascending order.
  std::vector<Range> get_ranges(Range window = kWholeRange) const;
  // Returns the parts of `window` that are not in the set, in ascending order.
  std::vector<Range> get_gaps(Range window) const;

  bool operator==(const RangeSet&) const = default;

 private:
  absl::btree_map<uint64_t, uint64_t> begin_by_end_;
  uint64_t total_length_ = 0;
};

}  // namespace gyrefs::inline base
