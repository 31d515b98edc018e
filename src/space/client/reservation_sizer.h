#pragma once

#include "runtime/runtime.h"
#include "space/stripe_shape.h"

namespace gyrefs::space {

// Chooses the sizes and times of a node's reservations for one stripe class.
class ReservationSizer {
 public:
  // Returns the size of the next reservation. `required_bytes` are those for which writes wait.
  uint64_t choose_size(Runtime& runtime, StripeShape shape, uint64_t required_bytes,
                       size_t member_count) const;
  void record_grant(TimePoint time, uint64_t size) {
    last_grant_time_ = time;
    last_grant_size_ = size;
  }
  // Returns true if the next reservation should start, although the node has `unused_bytes`.
  bool is_reservation_due(uint64_t unused_bytes) const { return unused_bytes < last_grant_size_ / 2; }

 private:
  TimePoint last_grant_time_;
  uint64_t last_grant_size_ = 0;
};

}  // namespace gyrefs::space
