#pragma once

#include "runtime/environment.h"

namespace gyrefs::block {

// Limits the data mover's reads and writes on one block server to the throughput that clients leave unused,
// and to a small share of theirs if they leave none. See journal/rebuild-on-many-machines.md.
class BackgroundThrottle {
 public:
  explicit BackgroundThrottle(const Environment& environment) : environment_(environment) {}

  // Counts a request of `size` bytes. One of the data mover first waits for its share.
  void count_foreground_request(uint64_t size);
  Task<> admit_background_request(uint64_t size);

 private:
  struct ServedBytes {
    uint64_t foreground = 0;
    uint64_t background = 0;

    uint64_t get_total() const { return foreground + background; }
  };

  // Starts a new interval if the wall clock has left the present second.
  void advance_interval();
  // Returns bytes per second, or nullopt if there is no limit.
  std::optional<uint64_t> get_background_limit() const;
  bool is_probing() const;
  // Returns bytes per second, and 0 outside a probe.
  uint64_t get_probe_limit() const;

  Environment environment_;
  // The second of the wall clock that current_ counts.
  uint64_t interval_index_ = 0;
  ServedBytes current_;
  ServedBytes previous_;
  // The highest rate of both kinds over two intervals, in this probe period and in the previous one.
  uint64_t peak_rate_ = 0;
  uint64_t previous_peak_rate_ = 0;
  // The clients' mean rate in the last intervals outside a probe.
  uint64_t baseline_rate_ = 0;
  TimePoint next_admission_time_ = TimePoint::min();
  Mutex admission_order_;
};

}  // namespace gyrefs::block
