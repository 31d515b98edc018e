#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <vector>

#include "runtime/task_group.h"

namespace gyrefs::inline runtime {
namespace internal {

template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result, Condition* finished = nullptr) {
  result.emplace(co_await task);
  if (finished != nullptr) finished->notify_all();
}

}  // namespace internal

// Runs `tasks` concurrently and waits for all of them.
inline Task<> run_all(Runtime& runtime, std::vector<Task<>> tasks) {
  TaskGroup group(runtime);
  for (Task<>& task : tasks) group.spawn(std::move(task));
  co_await group.join();
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> collect_all(Runtime& runtime, std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  if (tasks.size() == 1) {
    slots[0].emplace(co_await tasks[0]);
  } else {
    TaskGroup group(runtime);
    for (size_t index = 0; index < tasks.size(); ++index) {
      group.spawn(internal::store_result(std::move(tasks[index]), slots[index]));
    }
    co_await group.join();
  }
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(slot).value());
  co_return results;
}

// Returns the result of `task`, or cancels it and returns nullopt after `timeout`.
template <typename T>
Task<std::optional<T>> run_with_timeout(Runtime& runtime, Duration timeout, Task<T> task) {
  std::optional<T> result;
  Condition finished;
  TaskGroup group(runtime);
  group.spawn(internal::store_result(std::move(task), result, &finished));
  co_await finished.wait_until(runtime.get_time() + timeout);
  co_return std::move(result);
}

// Returns the result of the task that finishes first, and cancels the other. `first` wins a tie.
template <typename T>
Task<T> run_until_first(Runtime& runtime, Task<T> first, Task<T> second) {
  std::optional<T> first_result;
  std::optional<T> second_result;
  Condition finished;
  TaskGroup group(runtime);
  group.spawn(internal::store_result(std::move(first), first_result, &finished));
  group.spawn(internal::store_result(std::move(second), second_result, &finished));
  co_await finished.wait();
  co_return std::move(first_result ? first_result : second_result).value();
}

// Awaits `task`, and then sets `event`, which is a plain or a shared pointer to an Event.
template <typename T, typename EventPointer>
Task<> set_event_after(Task<T> task, EventPointer event) {
  static_cast<void>(co_await task);
  event->set();
}

// Returns work(), computed on a worker thread. `work` captures by value, because it continues if the
// caller is cancelled.
template <typename Work, typename T = std::invoke_result_t<Work>>
Task<T> run_on_worker(Runtime& runtime, Work work) {
  struct State {
    Work work;
    std::optional<T> result;
    Event finished;
  };
  const auto state = std::make_shared<State>(State{std::move(work), std::nullopt, {}});
  runtime.post_to_worker([&runtime, shared_state = state]() mutable {
    shared_state->result.emplace(shared_state->work());
    runtime.post([moved_state = std::move(shared_state)] { moved_state->finished.set(); });
  });
  co_await state->finished.wait();
  co_return std::move(state->result).value();
}

}  // namespace gyrefs::inline runtime
