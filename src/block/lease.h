#pragma once

#include "runtime/runtime.h"

namespace gyrefs::block {

// The holder's side of a lease. It is valid only while every clock of the process says so. A grantor uses
// Runtime::get_time alone, because a step of another clock must not shorten its wait.
class Lease {
 public:
  // The lease has ended at first.
  explicit Lease(Runtime& runtime) : runtime_(runtime), start_(runtime.get_time()), end_(start_) {}

  // Applies a grant until `end` that was requested at `request_time`, unless the lease lasts longer already.
  void extend(TimePoint request_time, TimePoint end);
  // The latest end of any grant, regardless of pauses.
  TimePoint get_granted_end() const { return granted_end_; }
  // In terms of Runtime::get_time. It moves back when a pause is found.
  TimePoint get_end() const { return end_ - get_uncounted_time(start_); }
  // Negative after the end.
  Duration get_remaining_time() const {
    const TimePoint end = get_end();
    return end - runtime_.get_time();
  }
  bool is_valid() const { return get_remaining_time() > 0ns; }

 private:
  Duration get_uncounted_time(TimePoint start) const;

  Runtime& runtime_;
  TimePoint start_;
  TimePoint end_;
  TimePoint granted_end_ = end_;
};

}  // namespace gyrefs::block
