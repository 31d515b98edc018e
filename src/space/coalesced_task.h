#pragma once

#include <functional>

#include "runtime/synchronization.h"

namespace gyrefs::space {

// Runs one coroutine at a time on behalf of any number of callers, none of which is cancelled alone.
class CoalescedTask {
 public:
  explicit CoalescedTask(std::function<Task<>()> work) : work_(std::move(work)) {}

  // Returns after an execution of `work` that started after this call.
  Task<> run() {
    const uint64_t earlier_start_count = start_count_;
    const Mutex::Permit permit = co_await mutex_.acquire();
    if (start_count_ != earlier_start_count) co_return;
    ++start_count_;
    co_await work_();
  }

 private:
  std::function<Task<>()> work_;
  uint64_t start_count_ = 0;
  Mutex mutex_;
};

}  // namespace gyrefs::space
