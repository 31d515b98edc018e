#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>

namespace gyrefs::inline base {

constexpr uint64_t kInfinity = std::numeric_limits<uint64_t>::max();

// The half-open interval [begin, end).
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool is_empty() const { return begin >= end; }
  uint64_t get_length() const { return is_empty() ? 0 : end - begin; }
  bool contains(Range other) const { return begin <= other.begin && other.end <= end; }
  Range intersect(Range other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }
  bool overlaps(Range other) const { return !intersect(other).is_empty(); }
  auto operator<=>(const Range&) const = default;
};

constexpr Range kWholeRange{0, kInfinity};

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}

}  // namespace gyrefs::inline base
