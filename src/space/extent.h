#pragma once

#include <compare>

#include "base/types.h"

namespace gyrefs::space {

// No region has this id. A file range that is mapped to it is lost: reading it fails, and freeing it does
// nothing.
constexpr RegionId kLostRegion = 0;

// A byte range of a region. Region ids are never reused and each byte of a region is written at most once,
// so an extent names the same bytes forever: caches need no invalidation and frees are idempotent.
// Any subrange of an extent is an extent.
struct Extent {
  RegionId region = 0;
  uint64_t offset = 0;
  uint64_t length = 0;

  auto operator<=>(const Extent&) const = default;
};

}  // namespace gyrefs::space
