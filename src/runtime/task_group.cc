#include "runtime/task_group.h"

namespace gyrefs::inline runtime {

// A coroutine that destroys its own frame when it finishes.
struct TaskGroup::Root {
  struct promise_type : Coroutine {
    Root get_return_object() { return {this}; }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() noexcept { std::terminate(); }

    Runtime* runtime = nullptr;
  };

  promise_type* promise;
};

TaskGroup::TaskGroup(TaskGroup* parent) : runtime_(parent->runtime_), is_cancelled_(parent->is_cancelled_) {
  parent->children_.push_back(*this);
}

TaskGroup::Root TaskGroup::run_root(Task<> task) {
  co_await task;
  finished_.notify_all();
}

void TaskGroup::spawn(Task<> task) {
  if (is_cancelled_) return;
  Root::promise_type& promise = *run_root(std::move(task)).promise;
  promise.runtime = &runtime_;
  promise.start.handle = std::coroutine_handle<Root::promise_type>::from_promise(promise);
  coroutines_.push_back(promise);
  runtime_.schedule(promise.start);
}

void TaskGroup::cancel() {
  is_cancelled_ = true;
  // Children go first: a component that lives in a coroutine frame is destroyed with that frame.
  while (!children_.empty()) {
    TaskGroup& child = children_.back();
    child.unlink();
    child.cancel();
  }
  while (!coroutines_.empty()) {
    Coroutine& coroutine = coroutines_.back();
    coroutine.unlink();
    coroutine.start.handle.destroy();
  }
  finished_.notify_all();
}

Task<> TaskGroup::join() {
  while (!is_empty()) co_await finished_.wait();
}

}  // namespace gyrefs::inline runtime
