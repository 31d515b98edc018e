#pragma once

#include "base/types.h"

namespace gyrefs::fs {

// Detects that a node is streaming to a file, which means that its large writes follow each other closely.
// Such a node retains its time delegation, and flushes rarely. See docs/internals/sizes.md.
class WriteStream {
 public:
  // A write is large if it exceeds Config::logged_payload_limit by this factor.
  static constexpr uint64_t kLargeWriteFactor = 16;
  static constexpr Duration kIdleTimeout = 1s;

  void record_write_start(TimePoint now) {
    has_consecutive_writes_ = now < end_time_;
    end_time_ = now + kIdleTimeout;
  }
  void record_write_progress(TimePoint now) { end_time_ = now + kIdleTimeout; }
  bool is_active(TimePoint now) const { return has_consecutive_writes_ && now < end_time_; }

 private:
  bool has_consecutive_writes_ = false;
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace gyrefs::fs
