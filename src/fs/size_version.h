#pragma once

#include <compare>
#include <cstdint>

namespace gyrefs::fs {

// A size that a file has had. The size only rises within a generation, so later versions compare greater.
struct SizeVersion {
  auto operator<=>(const SizeVersion&) const = default;

  uint64_t generation = 0;
  uint64_t size = 0;
};

}  // namespace gyrefs::fs
