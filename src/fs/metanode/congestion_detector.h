#pragma once

#include <absl/container/flat_hash_set.h>

#include "runtime/environment.h"

namespace gyrefs::fs {

// Decides whether the appends to this metanode should pass through relays. A relay adds a round trip and a
// wait for its batch, so it pays only if the messages themselves overload this node.
class CongestionDetector {
 public:
  explicit CongestionDetector(const Environment& environment) : environment_(environment) {}

  void record_append(Incarnation sender);
  // Follows record_append for each of the `append_count` appends of a batch. Returns true if their senders
  // should use relays.
  bool finish_batch(uint64_t append_count);

 private:
  void finish_interval(TimePoint now);

  Environment environment_;
  // The appends to all inodes since `interval_start_`.
  TimePoint interval_start_ = environment_.runtime.get_time();
  uint64_t append_count_ = 0;
  absl::flat_hash_set<Incarnation> senders_;
  // Appends per second in the previous interval.
  double previous_rate_ = 0;
  // The rate at which this machine was last saturated. Relays remove that load, so it is remembered.
  double saturation_rate_ = 0;
  TimePoint saturation_end_ = TimePoint::min();
};

}  // namespace gyrefs::fs
