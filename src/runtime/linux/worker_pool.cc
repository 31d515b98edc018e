#include "runtime/linux/worker_pool.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <algorithm>
#include <csignal>

namespace gyrefs::inline runtime {

WorkerPool::WorkerPool(size_t worker_count) : wakeups_(worker_count) {
  for (size_t index = 0; index < worker_count; ++index)
    threads_.push_back(start_background_thread([this, index] { run_worker(index); }, "gyrefs-worker"));
}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    idle_workers_.clear();
  }
  for (std::condition_variable& wakeup : wakeups_) wakeup.notify_one();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::submit(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (idle_workers_.empty()) return;
  const size_t index = idle_workers_.back();
  idle_workers_.pop_back();
  lock.unlock();
  wakeups_[index].notify_one();
}

void WorkerPool::run_worker(size_t index) {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (jobs_.empty()) {
      idle_workers_.push_back(index);
      wakeups_[index].wait(lock, [&] { return std::ranges::count(idle_workers_, index) == 0; });
      continue;
    }
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
  }
}

std::thread start_background_thread(std::function<void()> function, const char* name) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  const absl::Cleanup restore_signals = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  std::thread thread(std::move(function));
  pthread_setname_np(thread.native_handle(), name);
  return thread;
}

}  // namespace gyrefs::inline runtime
