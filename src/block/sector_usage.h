#pragma once

#include <functional>
#include <string_view>

#include "base/range_set.h"

namespace gyrefs::block {

// The sectors of one data area that may hold file data of disk format 1.
struct SectorUsage {
  RangeSet used_sectors;
  // If set, any other sector is unused only if this returns false for its contents.
  std::function<bool(std::string_view)> may_hold_data{};
};

}  // namespace gyrefs::block
