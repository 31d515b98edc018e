#pragma once

#include <algorithm>
#include <functional>

#include "runtime/task_group.h"

namespace gyrefs::storage {

// Awaits `make_task(index)` for each index below `count`, at most `concurrency` at a time.
inline Task<> run_for_each_index(Runtime& runtime, size_t count, size_t concurrency,
                                 std::function<Task<>(size_t)> make_task) {
  size_t next_index = 0;
  const auto run_worker = [&]() -> Task<> {
    while (next_index < count) co_await make_task(next_index++);
  };
  TaskGroup workers(runtime);
  for (size_t worker = 1; worker < std::min(count, concurrency); ++worker) workers.spawn(run_worker());
  co_await run_worker();
  co_await workers.join();
}

}  // namespace gyrefs::storage
