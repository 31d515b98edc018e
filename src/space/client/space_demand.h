#pragma once

#include <functional>

#include "runtime/task.h"

namespace gyrefs::space {

// Which free space a write may take.
enum class SpaceClass : uint8_t {
  kOrdinary,
  // Also the space that the leader withholds for preallocated ranges.
  kPreallocated,
};

// How a write can use preallocated space.
struct PreallocationUse {
  // Called at most once, when no other space is left. Returns true if the write is to a preallocated range.
  std::function<Task<bool>()> check{};
  // Such a write then omits its last partial row, whose padding the preallocation does not cover.
  bool allows_short_write = false;
};

// The state of one write's search for space.
struct SpaceDemand {
  bool waits_for_space = true;
  PreallocationUse preallocation{};
  SpaceClass space_class = SpaceClass::kOrdinary;
};

}  // namespace gyrefs::space
