#include "runtime/scheduler.h"

namespace gyrefs::inline runtime {

void Scheduler::schedule(Waiter& waiter) {
  waiter.unlink();
  waiter.timer_hook.unlink();
  const bool was_empty = ready_.empty();
  ready_.push_back(waiter);
  if (was_empty) on_deadline_changed();
}

void Scheduler::start_timer(Waiter& waiter) {
  const auto position = timers_.insert(waiter);
  if (position == timers_.begin()) on_deadline_changed();
}

IntrusiveList<Waiter> Scheduler::take_ready_waiters(TimePoint now) {
  while (!timers_.empty() && timers_.begin()->deadline <= now) {
    timers_.begin()->timed_out = true;
    schedule(*timers_.begin());
  }
  return std::move(ready_);
}

void Scheduler::resume_waiters(IntrusiveList<Waiter> batch) {
  while (!batch.empty()) {
    const std::coroutine_handle<> handle = batch.front().handle;
    batch.pop_front();
    handle.resume();
  }
}

TimePoint Scheduler::get_next_deadline() const {
  if (!ready_.empty()) return TimePoint::min();
  return timers_.empty() ? TimePoint::max() : timers_.begin()->deadline;
}

}  // namespace gyrefs::inline runtime
