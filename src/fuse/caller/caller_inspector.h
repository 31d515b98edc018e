#pragma once

#include "fuse/caller/caller_thread.h"
#include "fuse/channel/request.h"
#include "fuse/channel/user_thread_pool.h"

namespace gyrefs::fuse {

// Finds out what the FUSE protocol does not tell about the thread that waits for a request.
// A request is answered only after the calls for it have returned. Event loop only.
class CallerInspector {
 public:
  explicit CallerInspector(const Environment& environment)
      : environment_(environment), threads_(environment, kMaxThreadCountPerUser) {}

  // Returns inspect(const CallerThread&), a Result, computed on a thread of the request's user. `inspect`
  // captures by value. Fails with ETIMEDOUT at request.deadline.
  template <typename Inspect>
  auto inspect_caller(const Request& request, Inspect inspect) {
    return inspect_thread(request.header.uid, request.header.pid, request.deadline, std::move(inspect));
  }
  // The same for a thread that need not wait for a request.
  template <typename Inspect, typename Value = std::invoke_result_t<Inspect, const CallerThread&>>
  Task<Value> inspect_thread(uint32_t user_id, uint32_t thread_id, TimePoint deadline, Inspect inspect) {
    const auto result = std::make_shared<std::optional<Value>>();
    UserThreadPool::Function function = [result, inspect = std::move(inspect),
                                         thread_id](const std::atomic<bool>& is_cancelled) {
      result->emplace(inspect(CallerThread(thread_id, is_cancelled)));
    };
    if (!co_await threads_.run_function(user_id, std::move(function), deadline)) {
      environment_.count_event("caller_inspection_timeout_count");
      co_return make_error(ETIMEDOUT, "the inspection of the calling thread timed out");
    }
    if (!(*result)->ok()) environment_.count_event("caller_inspection_failure_count");
    co_return std::move(**result);
  }

 private:
  static constexpr size_t kMaxThreadCountPerUser = 8;

  Environment environment_;
  UserThreadPool threads_;
};

}  // namespace gyrefs::fuse
