#pragma once

#include <string>

#include "base/range_set.h"

namespace gyrefs::block {

// Consecutive rows of a shard in consecutive sectors of the data area.
struct ShardRun {
  Range rows;
  uint64_t first_sector = 0;

  Range get_sectors() const { return {first_sector, first_sector + rows.get_length()}; }
  // Returns the part of this run that holds `window`, which overlaps its rows.
  ShardRun intersect(Range window) const;
};

// Maps the allocated rows of one shard to sectors.
class ShardMap {
 public:
  // Returns nullopt if `value` is not a result of `encode`.
  static std::optional<ShardMap> decode(std::string_view value);
  std::string encode() const;

  bool is_empty() const { return runs_.empty(); }
  RangeSet get_rows() const;
  // Returns the parts of the runs that hold `rows`, in ascending order of rows.
  std::vector<ShardRun> get_runs(Range rows = kWholeRange) const;
  // The rows of `runs` are not allocated yet.
  void insert(const std::vector<ShardRun>& runs);
  // Returns the sectors that held `rows`.
  std::vector<Range> erase(const RangeSet& rows);

 private:
  // In ascending order of rows.
  std::vector<ShardRun> runs_;
};

}  // namespace gyrefs::block
