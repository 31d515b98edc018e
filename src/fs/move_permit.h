#pragma once

#include <memory>

#include "runtime/synchronization.h"

namespace gyrefs::fs {

// The exclusive right to rename directories that other nodes watch. It ends with its destruction, with its
// incarnation, or at `expiry_time`.
struct MovePermit {
  ~MovePermit() { released->set(); }

  TimePoint expiry_time;
  std::shared_ptr<Event> released = std::make_shared<Event>();
};

}  // namespace gyrefs::fs
