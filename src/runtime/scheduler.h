#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>

#include "base/types.h"

namespace gyrefs::inline runtime {

// Membership in an IntrusiveList, which ends when the element or the list is destroyed.
using ListHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

class Scheduler;

// A suspended coroutine. It lives in the coroutine's frame, so cancellation removes it from every queue.
struct Waiter : ListHook {
  using TimerHook =
      boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  bool operator<(const Waiter& other) const { return deadline < other.deadline; }

  std::coroutine_handle<> handle;
  Scheduler* scheduler = nullptr;
  TimePoint deadline = TimePoint::max();
  TimerHook timer_hook;
  bool timed_out = false;
};

// The ready queue and the timers of one event loop. Event loop only.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  // Queues `waiter` for resumption and cancels its timer.
  void schedule(Waiter& waiter);
  // Schedules `waiter` at its deadline, with timed_out set.
  void start_timer(Waiter& waiter);

 protected:
  // Removes and returns the waiters that are ready at `now`.
  IntrusiveList<Waiter> take_ready_waiters(TimePoint now);
  static void resume_waiters(IntrusiveList<Waiter> batch);
  // Returns when take_ready_waiters next has work: TimePoint::min() for now, TimePoint::max() for never.
  TimePoint get_next_deadline() const;
  // Called when get_next_deadline() may have decreased.
  virtual void on_deadline_changed() = 0;

 private:
  IntrusiveList<Waiter> ready_;
  boost::intrusive::multiset<Waiter,
                             boost::intrusive::member_hook<Waiter, Waiter::TimerHook, &Waiter::timer_hook>,
                             boost::intrusive::constant_time_size<false>>
      timers_;
};

}  // namespace gyrefs::inline runtime
