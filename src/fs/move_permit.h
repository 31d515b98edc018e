#pragma once

#include <memory>

#include "fs/credentials.h"
#include "runtime/synchronization.h"

namespace gyrefs::fs {

// The right to rename directories without a deadlock between the kernels of two nodes. It ends with its
// destruction, with its incarnation, or from `expiry_time` on while no rename uses it.
struct MovePermit {
  ~MovePermit() { released->set(); }

  // One node at a time has the permit for all directories. A permit for particular ones means that no other
  // node watches them, or can begin to.
  MovableDirectories directories;
  TimePoint expiry_time;
  size_t rename_count = 0;
  bool is_held = true;
  std::shared_ptr<Event> released = std::make_shared<Event>();
};

// Whether a caller that waits for the MovePermit holds kernel locks, which the permit's holder may need.
enum class KernelLocks : uint8_t { kFree, kHeld };

}  // namespace gyrefs::fs
