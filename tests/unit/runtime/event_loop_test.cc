#include "runtime/linux/event_loop.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <future>
#include <latch>

namespace gyrefs {
namespace {

// A connection has pending handlers and pending jobs. ASan detects a wrong order of destruction.
TEST(EventLoopTest, DestroysPendingHandlersAndJobsThatOwnDescriptors) {
  const int handler_descriptor = eventfd(0, EFD_CLOEXEC);
  const int job_descriptor = eventfd(0, EFD_CLOEXEC);
  {
    EventLoop loop(1, 0s);
    loop.get_workers().submit([] { std::this_thread::sleep_for(50ms); });
    loop.get_workers().submit(
        [descriptor = std::make_shared<Descriptor>(loop.get_context(), job_descriptor)] {});
    asio::post(loop.get_context(),
               [descriptor = std::make_shared<Descriptor>(loop.get_context(), handler_descriptor)] {});
  }
  EXPECT_EQ(fcntl(handler_descriptor, F_GETFD), -1);
  EXPECT_EQ(fcntl(job_descriptor, F_GETFD), -1);
}

TEST(EventLoopTest, RunsOneLargeTransferOfEachTurnItself) {
  const cpu_set_t cores = get_usable_cores();
  if (CPU_COUNT(&cores) == 1) GTEST_SKIP() << "with one core, the event loop runs every transfer";
  EventLoop loop(2, 0s);
  for (int turn = 0; turn < 2; ++turn) {
    std::vector<std::future<bool>> futures;
    for (const size_t size : {4 * kMiB, 256 * kKiB, 256 * kKiB, 1 * kKiB}) {
      const auto promise = std::make_shared<std::promise<bool>>();
      futures.push_back(promise->get_future());
      loop.start_transfer(size, [promise](bool is_on_worker) { promise->set_value(is_on_worker); });
    }
    const TimePoint start = std::chrono::steady_clock::now();
    loop.run_deferred();
    // Outlasts the backoff after the large transfer.
    std::this_thread::sleep_for(5 * (std::chrono::steady_clock::now() - start));
    std::vector<bool> is_on_worker(futures.size());
    std::transform(futures.begin(), futures.end(), is_on_worker.begin(),
                   [](auto& future) { return future.get(); });
    EXPECT_THAT(is_on_worker, testing::ElementsAre(true, false, true, false));
  }
}

TEST(EventLoopTest, LeavesLargeTransfersToWorkersDuringBackoff) {
  const cpu_set_t cores = get_usable_cores();
  if (CPU_COUNT(&cores) == 1) GTEST_SKIP() << "with one core, the event loop runs every transfer";
  std::promise<bool> promise;
  EventLoop loop(2, 0s);
  loop.start_transfer(256 * kKiB, [](bool) { std::this_thread::sleep_for(1s); });
  loop.run_deferred();
  loop.start_transfer(256 * kKiB, [&](bool is_on_worker) { promise.set_value(is_on_worker); });
  loop.run_deferred();
  EXPECT_TRUE(promise.get_future().get());
}

TEST(EventLoopTest, RunsAllSmallTransfersItselfWithTwoCores) {
  cpu_set_t cores = get_usable_cores();
  if (CPU_COUNT(&cores) < 2) GTEST_SKIP() << "the test needs two cores";
  for (int core = 0; CPU_COUNT(&cores) > 2; ++core) CPU_CLR(core, &cores);
  constexpr int kTransferCount = 64;
  std::atomic<int> inline_count = 0;
  std::thread([&] {
    ASSERT_EQ(sched_setaffinity(0, sizeof cores, &cores), 0);
    EventLoop loop(2, 0s);
    for (int index = 0; index < kTransferCount; ++index)
      loop.start_transfer(100, [&](bool is_on_worker) { inline_count += is_on_worker ? 0 : 1; });
  }).join();
  EXPECT_EQ(inline_count, kTransferCount);
}

// Each job blocks until all have started, so a lost wake-up would hang the test.
TEST(WorkerPoolTest, RunsAsManyJobsAtOnceAsItHasWorkers) {
  constexpr int kWorkerCount = 4;
  WorkerPool pool(kWorkerCount);
  for (int round = 0; round < 200; ++round) {
    const auto started = std::make_shared<std::latch>(kWorkerCount);
    for (int index = 0; index < kWorkerCount; ++index) pool.submit([started] { started->arrive_and_wait(); });
    started->wait();
  }
}

}  // namespace
}  // namespace gyrefs
