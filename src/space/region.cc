#include "space/region.h"

namespace gyrefs::space {

bool Region::is_sparse() const {
  const uint64_t live_size = live_bytes.get_total_length();
  return !is_open() &&
         live_row_count * layout.get_row_size() > live_size + live_size / 5 + layout.get_row_size();
}

RangeSet Region::get_live_rows(Range rows) const {
  RangeSet live_rows;
  for (const Range& bytes : live_bytes.get_ranges(layout.get_bytes(rows))) {
    live_rows.insert(layout.get_rows(bytes));
  }
  return live_rows;
}

RangeSet Region::select_live_rows(const RangeSet& rows) const {
  RangeSet live_rows;
  for (const Range& window : rows.get_ranges()) {
    for (const Range& range : get_live_rows(window).get_ranges()) live_rows.insert(range);
  }
  return live_rows;
}

RangeSet Region::get_live_rows_in(const RegionLayout& target) const {
  RangeSet live_rows;
  for (const Range& bytes : live_bytes.get_ranges()) live_rows.insert(target.get_rows(bytes));
  return live_rows;
}

}  // namespace gyrefs::space
