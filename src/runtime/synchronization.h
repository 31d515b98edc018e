#pragma once

#include <memory>
#include <optional>

#include "runtime/runtime.h"

// Synchronization between the coroutines of one event loop. Nothing here resumes a coroutine inline.
namespace gyrefs::inline runtime {

class Condition {
 public:
  WaitOperation wait() { return {&waiters_, TimePoint::max()}; }
  // co_await yields false after a timeout.
  WaitOperation wait_until(TimePoint deadline) { return {&waiters_, deadline}; }
  void notify_all() {
    while (!waiters_.empty()) waiters_.front().scheduler->schedule(waiters_.front());
  }

 private:
  IntrusiveList<Waiter> waiters_;
};

// A flag that is set once.
class Event {
 public:
  bool is_set() const { return is_set_; }
  void set() {
    is_set_ = true;
    condition_.notify_all();
  }
  // Returns false after a timeout.
  Task<bool> wait_until(TimePoint deadline) {
    if (!is_set_) co_await condition_.wait_until(deadline);
    co_return is_set_;
  }
  Task<> wait() { co_await wait_until(TimePoint::max()); }

 private:
  bool is_set_ = false;
  Condition condition_;
};

// A counting semaphore that serves waiters in arrival order. It outlives its permits.
class Semaphore {
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->release(count); }
    uint64_t count;
  };

 public:
  // Returns its units on destruction or reset().
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(uint64_t capacity = 1) : capacity_(capacity), available_(capacity) {}

  // A `count` above the capacity takes the whole capacity.
  Task<Permit> acquire(uint64_t count = 1);
  // Returns nullopt if acquire would wait.
  std::optional<Permit> try_acquire(uint64_t count);
  bool is_idle() const { return available_ == capacity_ && requests_.empty(); }

 private:
  struct Request : ListHook {
    Condition condition;
  };

  void release(uint64_t count);

  uint64_t capacity_;
  uint64_t available_;
  IntrusiveList<Request> requests_;
};

// A Semaphore with its default capacity of 1.
using Mutex = Semaphore;

}  // namespace gyrefs::inline runtime
