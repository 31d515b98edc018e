#pragma once

#include <memory>

#include "fs/credentials.h"
#include "runtime/synchronization.h"

namespace gyrefs::fs {

// The right to rename or remove directories without a deadlock between the kernels of two nodes. It ends with
// its destruction, or with its incarnation.
struct MovePermit {
  ~MovePermit() { released->set(); }

  // One node at a time has the permit for all directories. A permit to rename particular ones means that no
  // other node watches them, or can begin to. One to remove them means that no other node is renaming them.
  MovableDirectories directories;
  // Local callers that hold kernel locks share the permit until this time, and while it is reserved.
  TimePoint sharing_end_time;
  // The number of threads that have the permit, and may still wait for their kernel locks.
  size_t reservation_count = 0;
  bool is_held = true;
  std::shared_ptr<Event> released = std::make_shared<Event>();
};

// Whether a caller that waits for the MovePermit holds kernel locks, which the permit's holder may need.
enum class KernelLocks : uint8_t { kFree, kHeld };

}  // namespace gyrefs::fs
