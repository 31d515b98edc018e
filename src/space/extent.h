#pragma once

#include <compare>

#include "base/range.h"
#include "base/types.h"

namespace gyrefs::space {

// No region has this id. A file range that is mapped to it is lost: reading it fails, and freeing it does
// nothing.
constexpr RegionId kLostRegion = 0;

// A byte range of a region. Region ids are never reused and each byte of a region is written at most once,
// so an extent names the same bytes forever: caches need no invalidation and frees are idempotent.
// Any subrange of an extent is an extent, and the one with the last byte keeps the padding.
struct Extent {
  RegionId region = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  // The unused bytes that follow in the last row, and are committed and freed with the extent. They join the
  // extents of successive writes into one range of the region table.
  uint64_t padding = 0;

  auto operator<=>(const Extent&) const = default;
};

inline Extent make_extent(RegionId region, Range bytes) { return {region, bytes.begin, bytes.get_length()}; }
inline Range get_byte_range(const Extent& extent) { return {extent.offset, extent.offset + extent.length}; }
// Returns the bytes that `extent` keeps live.
inline Range get_padded_range(const Extent& extent) {
  return {extent.offset, extent.offset + extent.length + extent.padding};
}

}  // namespace gyrefs::space
