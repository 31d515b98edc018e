#pragma once

#include <functional>
#include <span>

#include "runtime/cpu_load.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace gyrefs::inline runtime {

class Network;

// Suspends the calling coroutine until `queue` (optional) schedules it or `deadline` passes.
// co_await yields false after a timeout.
class [[nodiscard]] WaitOperation : Waiter {
 public:
  WaitOperation(IntrusiveList<Waiter>* queue, TimePoint wait_deadline) : queue_(queue) {
    deadline = wait_deadline;
  }

  bool await_ready() const noexcept { return false; }
  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> caller) {
    handle = caller;
    scheduler = caller.promise().runtime;
    if (queue_ != nullptr) queue_->push_back(*this);
    if (deadline != TimePoint::max()) scheduler->start_timer(*this);
  }
  bool await_resume() const noexcept { return !timed_out; }

 private:
  IntrusiveList<Waiter>* queue_;
};

// The clock, network, random numbers and threads of one process, real or simulated.
// Event loop only, except for post.
class Runtime : public Scheduler {
 public:
  // Monotonic, and includes the time that the process was stopped or the machine was suspended.
  virtual TimePoint get_time() = 0;
  // Returns the time since `start` that get_time has missed, as far as another clock shows it. get_time
  // stands still while a hypervisor pauses the machine. See PauseDetector.
  virtual Duration get_uncounted_time(TimePoint start) = 0;
  virtual WallTime get_wall_time() = 0;
  virtual uint64_t get_random_number() = 0;
  // Unpredictable in a real process, unlike get_random_number.
  virtual void fill_secure_random_bytes(std::span<uint8_t> bytes) = 0;
  virtual Network& get_network() = 0;
  // Returns the mean between the last two measurements. A call measures unless the last measurement is newer
  // than kMinLoadInterval, so the first call after a long time returns the mean of that time.
  CpuLoad get_cpu_load();

  // Runs `callback` on the event loop. Thread-safe.
  virtual void post(std::function<void()> callback) = 0;
  // Runs `work` on a worker thread. It must own all that it uses, and must not wait for the event loop.
  virtual void post_to_worker(std::function<void()> work) = 0;

  WaitOperation sleep_until(TimePoint deadline) { return {nullptr, deadline}; }
  WaitOperation sleep_for(Duration duration) { return sleep_until(get_time() + duration); }
  // Lets every other ready coroutine run.
  WaitOperation yield() { return sleep_until(TimePoint::min()); }

 private:
  virtual CpuTimes read_cpu_times() = 0;

  CpuTimes cpu_times_;
  CpuLoad cpu_load_;
  TimePoint next_cpu_sample_time_ = TimePoint::min();
};

}  // namespace gyrefs::inline runtime
