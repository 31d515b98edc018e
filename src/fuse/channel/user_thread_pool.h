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
 public:
  // Captures by value, and uses no descriptor that it has not opened.
  // `is_cancelled` becomes true if the waiter gives up.
  using Function = std::function<void(const std::atomic<bool>& is_cancelled)>;

  UserThreadPool(const Environment& environment, size_t max_thread_count_per_user);
  ~UserThreadPool();

  // Returns false if `function` has not finished by `deadline`. It then does not start any more.
  Task<bool> run_function(uint32_t user_id, Function function, TimePoint deadline);

 private:
  struct Job;
  struct SharedState;

  // Returns false if no thread can run `job`.
  bool add_job(uint32_t user_id, std::shared_ptr<Job> job);
  Task<> receive_completions();

  const size_t max_thread_count_per_user_;
  std::shared_ptr<SharedState> state_;
  Descriptor completion_descriptor_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
