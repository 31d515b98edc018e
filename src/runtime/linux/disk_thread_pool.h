#pragma once

#include "runtime/linux/event_loop.h"
#include "runtime/synchronization.h"

namespace gyrefs::inline runtime {

// Makes the blocking system calls of one disk, each on a thread of its own. Threads start when they are first
// needed. Event loop only.
class DiskThreadPool {
 public:
  static constexpr size_t kMaxThreadCount = 64;

  explicit DiskThreadPool(EventLoop& loop);
  // Blocks until the calls that have started have returned.
  ~DiskThreadPool();

  // Returns the result of `system_call`, or its negated errno value. If the caller is cancelled while all
  // threads are busy, the call is never made.
  Task<int> execute(std::function<ssize_t()> system_call);

 private:
  void start_thread();

  EventLoop& loop_;
  // A completion can outlive the pool.
  const std::shared_ptr<Semaphore> idle_threads_ = std::make_shared<Semaphore>(kMaxThreadCount);
  std::atomic<size_t> call_count_ = 0;
  asio::io_context context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  std::vector<std::thread> threads_;
};

}  // namespace gyrefs::inline runtime
