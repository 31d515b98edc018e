#pragma once

#include "runtime/environment.h"

namespace gyrefs::block {

// Limits the data mover's reads and writes on one block server to the throughput that clients leave unused,
// and to a small share of theirs if they leave none. See journal/data-mover.md.
class BackgroundThrottle {
 public:
  explicit BackgroundThrottle(const Environment& environment) : environment_(environment) {}

  // Counts a request of `size` bytes. One of the data mover first waits for its share.
  void count_foreground_request(uint64_t size);
  Task<> admit_background_request(uint64_t size);

 private:
  // Starts a new interval if the present one has ended.
  void advance_interval();
  uint64_t get_background_limit() const;

  Environment environment_;
  TimePoint interval_end_ = TimePoint::min();
  // The intervals since the last one without a limit.
  uint64_t limited_interval_count_ = 0;
  uint64_t previous_foreground_bytes_ = 0;
  uint64_t foreground_bytes_ = 0;
  uint64_t background_bytes_ = 0;
  // The background bytes by which earlier intervals exceeded their limits.
  uint64_t excess_bytes_ = 0;
  // The most bytes of both kinds in a recent interval: an estimate of what the server can do.
  uint64_t peak_bytes_ = 0;
  Mutex admission_order_;
};

}  // namespace gyrefs::block
