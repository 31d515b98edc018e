#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "base/types.h"

namespace gyrefs::inline runtime {

class Runtime;

// The base class of the state that a call shares with all coroutines that it awaits.
struct TaskContext {};

namespace internal {

struct PromiseBase {
  struct ResumeCaller : std::suspend_always {
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) noexcept {
      return handle.promise().caller;
    }
  };

  std::suspend_always initial_suspend() noexcept { return {}; }
  ResumeCaller final_suspend() noexcept { return {}; }
  void unhandled_exception() noexcept { std::terminate(); }

  Runtime* runtime = nullptr;
  std::coroutine_handle<> caller;
  std::optional<TimePoint> call_deadline;
  TaskContext* context = nullptr;
  bool may_wait_for_resources = true;
};

template <typename T>
struct ResultPromise : PromiseBase {
  template <typename Value = T>
  void return_value(Value&& value) {
    result.emplace(std::forward<Value>(value));
  }
  T take_result() { return std::move(result).value(); }

  std::optional<T> result;
};

template <>
struct ResultPromise<void> : PromiseBase {
  void return_void() {}
  void take_result() {}
};

}  // namespace internal

// A coroutine that starts when it is awaited.
//
// Cancellation is destruction: destroying a Task destroys its frame and the frames that it awaits. Every
// awaitable tolerates that, so state that a coroutine must restore belongs in a destructor.
//
// A reference parameter is valid only if the caller awaits the Task while the referent lives. A Task that
// is spawned takes its parameters by value. A lambda coroutine must not outlive its closure.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  using Value = T;
  struct promise_type : internal::ResultPromise<T> {
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // Sets the result of GetCallDeadline in this Task and in those that it awaits, but not in those that it
  // spawns. It starts no timer.
  void set_call_deadline(TimePoint deadline) { handle_.promise().call_deadline = deadline; }
  // The same for GetTaskContext. `context` must outlive this Task.
  void set_context(TaskContext* context) { handle_.promise().context = context; }
  // Makes MayWaitForResources yield false in this Task and in those that it awaits.
  Task forbid_resource_waits() && {
    handle_.promise().may_wait_for_resources = false;
    return std::move(*this);
  }

  bool await_ready() const noexcept { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> caller) noexcept {
    if constexpr (std::is_base_of_v<internal::PromiseBase, Promise>) {
      if (caller.promise().call_deadline) handle_.promise().call_deadline = caller.promise().call_deadline;
      if (caller.promise().context != nullptr) handle_.promise().context = caller.promise().context;
      handle_.promise().may_wait_for_resources &= caller.promise().may_wait_for_resources;
    }
    handle_.promise().caller = caller;
    handle_.promise().runtime = caller.promise().runtime;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_result(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// co_await yields the deadline of Task::set_call_deadline, which must exist. It does not suspend.
class GetCallDeadline {
 public:
  bool await_ready() const noexcept { return false; }
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> caller) noexcept {
    GYREFS_CHECK(caller.promise().call_deadline.has_value());
    deadline_ = *caller.promise().call_deadline;
    return false;
  }
  TimePoint await_resume() const noexcept { return deadline_; }

 private:
  TimePoint deadline_;
};

// co_await yields the argument of Task::set_context, which must be a Context, or null. It does not suspend.
template <typename Context>
class GetTaskContext {
 public:
  bool await_ready() const noexcept { return false; }
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> caller) noexcept {
    context_ = static_cast<Context*>(caller.promise().context);
    return false;
  }
  Context* await_resume() const noexcept { return context_; }

 private:
  Context* context_ = nullptr;
};

// co_await yields false within a Task of forbid_resource_waits, without a suspension. A function that waits
// for a resource which other waiters can exhaust asserts it, whether or not it has to wait this time.
class MayWaitForResources {
 public:
  bool await_ready() const noexcept { return false; }
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> caller) noexcept {
    result_ = caller.promise().may_wait_for_resources;
    return false;
  }
  bool await_resume() const noexcept { return result_; }

 private:
  bool result_ = true;
};

}  // namespace gyrefs::inline runtime
