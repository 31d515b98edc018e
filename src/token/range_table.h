#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/range_set.h"
#include "token/interval_index.h"
#include "token/token.h"

namespace gyrefs::token {

// Identifies a holder within one RangeTable. Never zero.
using HolderId = uint64_t;

struct HeldRange {
  HolderId holder = 0;
  TokenMode mode = TokenMode::kNone;
  Range range;
};

// The read and write ranges of all holders of one token or one lock. An operation takes logarithmic time for
// each range that it changes or returns.
class RangeTable {
 public:
  // Makes `holder` hold at least `mode` on `range`.
  void raise_mode(HolderId holder, Range range, TokenMode mode);
  // Makes `holder` hold at most `mode` on `range`.
  void lower_mode(HolderId holder, Range range, TokenMode mode);

  bool has_holder(HolderId holder) const;
  // Returns the parts of `window` that `holder` holds in a mode above `mode`.
  std::vector<Range> get_ranges_above(HolderId holder, Range window, TokenMode mode) const;

  // Returns one maximal range of another holder that conflicts with `request`.
  std::optional<HeldRange> find_conflict(const HeldRange& request) const;
  // Returns the other holders that conflict with `request`, at most `limit` of them.
  std::set<HolderId> list_conflicting_holders(const HeldRange& request, size_t limit = SIZE_MAX) const;
  // Returns the lowest of those holders, or 0. Its time grows with the smaller of two numbers: the
  // conflicting holders, and the holders below the result.
  HolderId find_lowest_conflicting_holder(const HeldRange& request) const;
  // Returns the maximal range around request.range that has no conflict.
  Range widen_range(const HeldRange& request) const;
  // Returns the end of the last range that `holder` has in at least `mode`, or 0.
  uint64_t get_end(HolderId holder, TokenMode mode) const;

 private:
  // The ranges that are held in exactly one mode, by holder and by offset.
  class Layer {
   public:
    void insert(HolderId holder, Range range);
    void erase(HolderId holder, Range range);
    const RangeSet& get_ranges(HolderId holder) const;
    // Tests the first `limit` holders. Returns the lowest other one that overlaps request.range, or 0.
    HolderId find_lowest_overlap(const HeldRange& request, size_t limit) const;
    const IntervalIndex& get_index() const { return index_; }

   private:
    std::map<HolderId, RangeSet> ranges_by_holder_;
    IntervalIndex index_;
  };

  bool visit_conflicts(const HeldRange& request, absl::FunctionRef<bool(const HeldRange&)> predicate) const;

  Layer reads_;
  Layer writes_;
};

}  // namespace gyrefs::token
