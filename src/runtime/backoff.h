#pragma once

#include <algorithm>
#include <utility>

#include "base/timeouts.h"
#include "runtime/runtime.h"

namespace gyrefs::inline runtime {

// The delays between the attempts of one retry loop. The bound doubles with each attempt, and each delay is a
// random time in the upper half of it, so that nodes which saw the same failure do not retry together.
class Backoff {
 public:
  Backoff(Runtime& runtime, RetrySchedule schedule)
      : runtime_(runtime), schedule_(schedule), bound_(schedule.initial_delay) {}

  // Returns the time of the next attempt, for a wait that an event can end earlier.
  TimePoint take_retry_time() { return runtime_.get_time() + take_delay(); }
  WaitOperation wait_for_retry() { return runtime_.sleep_until(take_retry_time()); }
  Duration take_delay() {
    const Duration bound = std::exchange(bound_, std::min(2 * bound_, schedule_.max_delay));
    return bound - Duration(runtime_.get_random_number() % (bound.count() / 2 + 1));
  }
  void reset() { bound_ = schedule_.initial_delay; }

 private:
  Runtime& runtime_;
  const RetrySchedule schedule_;
  Duration bound_;
};

}  // namespace gyrefs::inline runtime
