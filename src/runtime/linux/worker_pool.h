#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace gyrefs::inline runtime {

// Runs jobs in the order of their submission. Thread-safe.
//
// A job goes to the worker that became idle last, whose cache is most likely to hold the job's bytes, and
// whose core is least likely to sleep.
class WorkerPool {
 public:
  explicit WorkerPool(size_t worker_count);
  // Waits for the running jobs, and discards the others.
  ~WorkerPool();

  void submit(std::function<void()> job);

 private:
  void run_worker(size_t index);

  std::mutex mutex_;
  std::deque<std::function<void()>> jobs_;
  // Indexed by worker.
  std::vector<std::condition_variable> wakeups_;
  std::vector<size_t> idle_workers_;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

// Starts a thread with all signals blocked.
std::thread start_background_thread(std::function<void()> function, const char* name);

}  // namespace gyrefs::inline runtime
