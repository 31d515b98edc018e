#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "runtime/environment.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {

// Runs functions that a user can block for any time. Each user has threads of their own, so that only the
// same user's functions wait. Event loop of a LinuxRuntime only.
//
// A thread starts on demand, ends when it is idle, and is never joined. It has a private descriptor table, so
// that the device is closed when the process is killed, even if the thread waits for a page of this mount.
class UserThreadPool {
  struct SharedState;

 public:
  class Job;
  // Captures by value, and uses no descriptor that it has not opened.
  using Function = std::function<void(Job&)>;

  class Job : public std::enable_shared_from_this<Job> {
   public:
    Job(SharedState& state, Function function, Event& resumed)
        : state_(state), function_(std::move(function)), resumed_(resumed) {}

    // Becomes true if the waiter gives up.
    const std::atomic<bool>& is_cancelled() const { return is_cancelled_; }
    // Lets run_function return before the function does.
    void resume_waiter();

   private:
    friend class UserThreadPool;

    SharedState& state_;
    Function function_;
    std::atomic<bool> is_cancelled_ = false;
    bool has_resumed_waiter_ = false;
    // Event loop only.
    Event& resumed_;
  };

  UserThreadPool(const Environment& environment, size_t max_thread_count_per_user);
  ~UserThreadPool();

  // Returns false if `function` has not finished by `deadline`. It then does not start any more.
  Task<bool> run_function(uint32_t user_id, Function function, TimePoint deadline);

 private:
  // Returns false if no thread can run `job`.
  bool add_job(uint32_t user_id, std::shared_ptr<Job> job);
  Task<> receive_completions();

  const size_t max_thread_count_per_user_;
  std::shared_ptr<SharedState> state_;
  Descriptor completion_descriptor_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
