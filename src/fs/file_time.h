#pragma once

#include <algorithm>
#include <compare>

#include "runtime/environment.h"

namespace gyrefs::fs {

// This node's wall clock at one instant. It is read after each FileTime that it advances.
struct ClockReading {
  static ClockReading read(const Environment& environment) {
    return {environment.runtime.get_wall_time(), environment.config.max_clock_skew};
  }

  WallTime now = 0;
  Duration max_skew{};
};

// Orders the changes of one inode. It never decreases, even if the wall time that `stat` shows is set back.
// See docs/internals/sizes.md.
struct FileTime {
  // From a message with the fields `time` and `clock_step_count`.
  static FileTime parse(const auto& message) { return {message.clock_step_count(), message.time()}; }
  void serialize(auto& message) const {
    message.set_clock_step_count(step_count);
    message.set_time(wall_time);
  }

  FileTime get_successor() const { return {step_count, wall_time + 1}; }
  // Returns a time that is not below this one, and whose wall time leads `clock` by at most its `max_skew`.
  FileTime advance_to(ClockReading clock) const {
    if (wall_time > clock.now + clock.max_skew.count()) return {step_count + 1, clock.now};
    return {step_count, std::max(wall_time, clock.now)};
  }
  auto operator<=>(const FileTime&) const = default;

  // How often the wall time of the inode has been set back.
  uint64_t step_count = 0;
  WallTime wall_time = 0;
};

}  // namespace gyrefs::fs
