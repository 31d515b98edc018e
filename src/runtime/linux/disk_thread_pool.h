#pragma once

#include "runtime/linux/event_loop.h"
#include "runtime/synchronization.h"

namespace gyrefs::inline runtime {

// Makes the blocking system calls of one disk. Threads start when they are first needed. Event loop only.
class DiskThreadPool {
 public:
  // The limit of the calls that are running, or waiting for a thread.
  static constexpr size_t kMaxCallCount = 64;

  // `has_raised_priority` is for calls that only wait for a device, and copy no data.
  DiskThreadPool(EventLoop& loop, size_t max_thread_count, bool has_raised_priority = false);
  // Blocks until the calls that have started have returned.
  ~DiskThreadPool();

  // Returns the result of `system_call`, or its negated errno value. If the caller is cancelled while it
  // is beyond kMaxCallCount, the call is never made.
  Task<int> execute(std::function<ssize_t()> system_call);
  // True if no call is running, or waiting for a thread.
  bool is_idle() const { return call_count_ == 0; }

 private:
  void start_thread();

  EventLoop& loop_;
  const size_t max_thread_count_;
  const bool has_raised_priority_;
  // A completion can outlive the pool.
  const std::shared_ptr<Semaphore> free_calls_ = std::make_shared<Semaphore>(kMaxCallCount);
  std::atomic<size_t> call_count_ = 0;
  asio::io_context context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  std::vector<std::thread> threads_;
};

}  // namespace gyrefs::inline runtime
