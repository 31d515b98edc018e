#include "runtime/linux/disk_thread_pool.h"

#include <boost/asio/post.hpp>

#include "runtime/linux/thread_priority.h"

namespace gyrefs::inline runtime {

DiskThreadPool::DiskThreadPool(EventLoop& loop, size_t max_thread_count, bool has_raised_priority)
    : loop_(loop), max_thread_count_(max_thread_count), has_raised_priority_(has_raised_priority) {
  start_thread();
}

DiskThreadPool::~DiskThreadPool() {
  work_guard_.reset();
  for (std::thread& thread : threads_) thread.join();
}

Task<int> DiskThreadPool::execute(std::function<ssize_t()> system_call) {
  struct Call {
    std::shared_ptr<Semaphore> semaphore;
    Semaphore::Permit permit;
    Event completed;
    int result = 0;
  };
  const auto call = std::make_shared<Call>();
  call->semaphore = free_calls_;
  call->permit = co_await free_calls_->acquire();
  if (++call_count_ > threads_.size() && threads_.size() < max_thread_count_) {
    try {
      start_thread();
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
      // The machine is out of threads, so the call waits for an existing one.
    }
  }
  asio::post(context_, [this, shared_call = call, function = std::move(system_call)]() mutable {
    const ssize_t result = function();
    shared_call->result = result < 0 ? -errno : static_cast<int>(result);
    --call_count_;
    asio::post(loop_.get_context(), [finished_call = std::move(shared_call)] {
      finished_call->permit.reset();
      finished_call->completed.set();
    });
  });
  co_await call->completed.wait();
  co_return call->result;
}

void DiskThreadPool::start_thread() {
  const auto run_calls = [this] {
    if (has_raised_priority_) raise_thread_priority();
    context_.run();
  };
  threads_.push_back(start_background_thread(run_calls, "gyrefs-disk"));
}

}  // namespace gyrefs::inline runtime
