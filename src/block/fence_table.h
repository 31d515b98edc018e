#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"
#include "block/disk_stamp.h"

namespace gyrefs::block {

// The incarnations whose I/O is refused. A table of a higher epoch fences a superset.
struct FenceTable {
  Epoch epoch = 0;
  // Incarnations from this one upward joined after the table was made, and are not fenced.
  Incarnation next_incarnation = 1;
  // The incarnations below next_incarnation that are not fenced, in ascending order.
  std::vector<Incarnation> active;
  // That of the view of `epoch`.
  DiskStamp stamp{};

  bool is_fenced(Incarnation incarnation) const {
    return incarnation < next_incarnation && !std::binary_search(active.begin(), active.end(), incarnation);
  }
};

}  // namespace gyrefs::block
