#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/types.h"

namespace gyrefs::inline runtime {

// A clock that may advance, at once or later, over a time in which the monotonic clock stands still.
struct ReferenceClock {
  // Returns the time since any fixed point, or nullopt after an error.
  std::function<std::optional<Duration>()> read;
  // A clock with a positive resolution is taken to be slow to read, and is not read at every call.
  Duration resolution{};
};

// Finds the time that a monotonic clock has not counted, as in a paused virtual machine, by comparing it with
// other clocks. A forward step of one of them is indistinguishable from a pause, and counts as one.
class PauseDetector {
 public:
  PauseDetector(std::function<TimePoint()> get_time, std::vector<ReferenceClock> clocks);

  // Reads the clocks, and returns the sum of the pauses that were found at `start` or later.
  Duration get_uncounted_time(TimePoint start);

 private:
  struct Reference {
    ReferenceClock clock;
    std::optional<Duration> value;
    // Not after the reading of `value`.
    TimePoint read_time;
    TimePoint next_read_time = TimePoint::min();
  };

  struct Pause {
    TimePoint detection_time;
    Duration duration;
  };

  void read_clocks();
  void record_pause(Pause pause);

  std::function<TimePoint()> get_time_;
  std::vector<Reference> references_;
  // In the order of detection.
  std::deque<Pause> pauses_;
};

}  // namespace gyrefs::inline runtime
