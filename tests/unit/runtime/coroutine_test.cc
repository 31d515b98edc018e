#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "simulator/simulator.h"

namespace gyrefs {
namespace {

using testing::ElementsAre;

class CoroutineTest : public testing::Test {
 protected:
  Task<int> return_after(Duration delay, int value) {
    co_await runtime.sleep_for(delay);
    events.push_back(value);
    co_return value;
  }
  Task<> record_after(Duration delay, int value) { co_await return_after(delay, value); }
  Task<> hold_permit(uint64_t count, int value) {
    const Semaphore::Permit permit = co_await semaphore.acquire(count);
    co_await return_after(1s, value);
  }

  Simulator simulator;
  Runtime& runtime = simulator.get_driver();
  std::vector<int> events;
  Semaphore semaphore{4};
  TaskGroup tasks{runtime};
};

TEST_F(CoroutineTest, CancelsAtEveryKindOfWait) {
  Condition condition;
  Event event;
  const Semaphore::Permit permit = simulator.run(semaphore.acquire(4));
  TaskGroup joined(runtime);
  joined.spawn(record_after(1min, 1));
  const auto create_batch = [&] {
    std::vector<Task<int>> batch;
    for (const int value : {2, 3}) batch.push_back(return_after(1s, value));
    return batch;
  };
  const std::vector<std::function<Task<>()>> waits{
      [&]() -> Task<> { co_await runtime.sleep_for(1s); },
      [&]() -> Task<> {
        while (true) co_await runtime.yield();
      },
      [&]() -> Task<> { co_await condition.wait(); },
      [&]() -> Task<> { co_await condition.wait_until(runtime.get_time() + 1s); },
      [&]() -> Task<> { co_await event.wait(); },
      [&]() -> Task<> { co_await semaphore.acquire(); },
      [&]() -> Task<> { co_await joined.join(); },
      [&]() -> Task<> { co_await collect_all(runtime, create_batch()); },
      [&]() -> Task<> { co_await run_with_timeout(runtime, 2s, return_after(1s, 4)); },
      [&]() -> Task<> { co_await run_on_worker(runtime, [] { return 5; }); }};
  size_t destroyed_count = 0;
  const auto run_wait = [&](Task<> wait) -> Task<> {
    const absl::Cleanup count_destruction = [&] { ++destroyed_count; };
    co_await wait;
    ADD_FAILURE() << "a cancelled coroutine resumed";
  };
  for (const auto& wait : waits) tasks.spawn(run_wait(wait()));
  simulator.run_for(1ns);
  // The waiter of this event is cancelled while it is in the ready queue.
  event.set();
  tasks.cancel();
  EXPECT_EQ(destroyed_count, waits.size());
  condition.notify_all();
  simulator.run_for(1h);
  EXPECT_THAT(events, ElementsAre(1));
}

TEST_F(CoroutineTest, CancelsDescendantGroupsAndDiscardsLaterTasks) {
  TaskGroup child(&tasks);
  TaskGroup grandchild(&child);
  grandchild.spawn(record_after(1s, 1));
  tasks.cancel();
  TaskGroup late_child(&tasks);
  child.spawn(record_after(1s, 2));
  late_child.spawn(record_after(1s, 3));
  simulator.run_for(1min);
  EXPECT_THAT(events, ElementsAre());
}

TEST_F(CoroutineTest, RunsTasksInDeadlineThenSpawnOrder) {
  tasks.spawn(record_after(2s, 1));
  tasks.spawn(record_after(1s, 2));
  tasks.spawn(record_after(1s, 3));
  simulator.run(tasks.join());
  EXPECT_THAT(events, ElementsAre(2, 3, 1));
  EXPECT_EQ(simulator.get_time(), TimePoint(2s));
}

TEST_F(CoroutineTest, SemaphoreServesInArrivalOrder) {
  tasks.spawn(hold_permit(3, 1));
  tasks.spawn(hold_permit(100, 2));
  tasks.spawn(hold_permit(1, 3));
  tasks.spawn(hold_permit(3, 4));
  simulator.run(tasks.join());
  EXPECT_THAT(events, ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(simulator.get_time(), TimePoint(3s));
  EXPECT_TRUE(semaphore.is_idle());
}

TEST_F(CoroutineTest, CancelledSemaphoreWaiterUnblocksSuccessor) {
  const Semaphore::Permit permit = simulator.run(semaphore.acquire(3));
  TaskGroup blocked(runtime);
  blocked.spawn(hold_permit(2, 1));
  tasks.spawn(hold_permit(1, 2));
  simulator.run_for(1min);
  EXPECT_THAT(events, ElementsAre());
  blocked.cancel();
  simulator.run(tasks.join());
  EXPECT_THAT(events, ElementsAre(2));
}

TEST_F(CoroutineTest, CollectAllKeepsArgumentOrder) {
  std::vector<Task<int>> batch;
  for (const int value : {3, 1, 2}) batch.push_back(return_after(value * 1s, value));
  EXPECT_THAT(simulator.run(collect_all(runtime, std::move(batch))), ElementsAre(3, 1, 2));
  EXPECT_EQ(simulator.get_time(), TimePoint(3s));
}

// Without a tail call for each transfer of control, as in some unoptimized builds, the stack overflows.
TEST_F(CoroutineTest, TasksThatNeverSuspendNeedNoStackSpace) {
  constexpr int kTaskCount = 1'000'000;
  const auto return_one = []() -> Task<int> { co_return 1; };
  const auto sum_results = [&]() -> Task<int> {
    int sum = 0;
    for (int index = 0; index < kTaskCount; ++index) sum += co_await return_one();
    co_return sum;
  };
  EXPECT_EQ(simulator.run(sum_results()), kTaskCount);
}

TEST_F(CoroutineTest, TimeoutCancelsTask) {
  EXPECT_EQ(simulator.run(run_with_timeout(runtime, 2s, return_after(1s, 1))), 1);
  EXPECT_EQ(simulator.run(run_with_timeout(runtime, 2s, return_after(3s, 2))), std::nullopt);
  simulator.run_for(1min);
  EXPECT_THAT(events, ElementsAre(1));
}

}  // namespace
}  // namespace gyrefs
