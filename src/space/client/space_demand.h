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

// Called at most once, when no other space is left. Returns true if the write is to a preallocated range.
using PreallocationCheck = std::function<Task<bool>()>;

// The state of one write's search for space.
struct SpaceDemand {
  bool waits_for_space = true;
  PreallocationCheck check_preallocation{};
  SpaceClass space_class = SpaceClass::kOrdinary;
};

}  // namespace gyrefs::space
