#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>
#include <latch>

#include "fuse/caller/user_memory.h"
#include "fuse/channel/blocking_thread_pool.h"
#include "runtime/combinators.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/thread_priority.h"
#include "simulator/assertions.h"

namespace gyrefs::fuse {
namespace {

constexpr uint32_t kUserId = 1000;
constexpr uint32_t kOtherUserId = 1001;

class UserLimitsTest : public testing::Test {
 protected:
  TimePoint get_short_deadline() { return runtime_.get_time() + 20ms; }

  LinuxRuntime runtime_;
  TaskGroup tasks_{runtime_};
  Config config_;
  Metrics metrics_;
  spdlog::logger logger_{"test"};
  DiskDirectory disks_;
  Environment environment_{runtime_, &tasks_, config_, metrics_, logger_, disks_};
};

TEST_F(UserLimitsTest, BlockedFunctionsDelayOnlyTheirUser) {
  constexpr size_t kThreadCount = 2;
  BlockingThreadPool pool(environment_, kThreadCount);
  const auto release = std::make_shared<std::latch>(1);
  const auto blocked_count = std::make_shared<std::atomic<size_t>>(0);
  const BlockingThreadPool::Function block_thread = [release, blocked_count](const std::atomic<bool>&) {
    ++*blocked_count;
    release->wait();
  };
  const auto run_blocked_function = [&]() -> Task<> {
    EXPECT_TRUE(co_await pool.run_function(kUserId, block_thread, TimePoint::max()));
  };
  TaskGroup blocked_functions(runtime_);
  for (size_t index = 0; index < kThreadCount; ++index) blocked_functions.spawn(run_blocked_function());
  const auto wait_until_blocked = [&]() -> Task<> {
    while (*blocked_count < kThreadCount) co_await runtime_.sleep_for(1ms);
  };
  runtime_.run(wait_until_blocked());
  const auto run_count = std::make_shared<std::atomic<int>>(0);
  const auto count_run = [run_count](const std::atomic<bool>&) { ++*run_count; };
  EXPECT_FALSE(runtime_.run(pool.run_function(kUserId, count_run, get_short_deadline())));
  EXPECT_TRUE(runtime_.run(pool.run_function(kOtherUserId, count_run, TimePoint::max())));

  release->count_down();
  EXPECT_TRUE(runtime_.run(pool.run_function(kUserId, count_run, TimePoint::max())));
  EXPECT_EQ(*run_count, 2) << "the function that timed out in the queue has run";
}

TEST_F(UserLimitsTest, NotificationRunsWhileEveryQueueIsBlocked) {
  constexpr BlockingThreadPool::QueueId kNotifications = BlockingThreadPool::kNotificationQueue;
  BlockingThreadPool pool(environment_, 1);
  ASSERT_TRUE(pool.start_notification_queue(STDERR_FILENO).ok());
  const auto release = std::make_shared<std::latch>(1);
  const BlockingThreadPool::Function block_thread = [release](const std::atomic<bool>&) { release->wait(); };
  std::vector<Task<bool>> functions;
  for (const BlockingThreadPool::QueueId queue_id :
       {BlockingThreadPool::QueueId{0}, BlockingThreadPool::kSpliceBarrierQueue, kNotifications,
        kNotifications, kNotifications})
    functions.push_back(pool.run_function(queue_id, block_thread, TimePoint::max()));
  functions.push_back(pool.run_function(
      kNotifications, [release](const std::atomic<bool>&) { release->count_down(); }, TimePoint::max()));
  EXPECT_EQ(runtime_.run(collect_all(runtime_, std::move(functions))), std::vector(6, true));
}

TEST_F(UserLimitsTest, MountSearchHasThePriorityOfTheEventLoop) {
  BlockingThreadPool pool(environment_);
  int priority = PRIO_MAX;
  const auto read_priority = [&](const std::atomic<bool>&) { priority = getpriority(PRIO_PROCESS, 0); };
  ASSERT_TRUE(runtime_.run(pool.run_function(BlockingThreadPool::kFirstMountSearchQueue + kUserId,
                                             read_priority, TimePoint::max())));
  const auto get_raised_priority = [] {
    raise_thread_priority();
    return getpriority(PRIO_PROCESS, 0);
  };
  EXPECT_EQ(priority, std::async(std::launch::async, get_raised_priority).get());
}

TEST_F(UserLimitsTest, MemoryIsBoundedForEachUser) {
  UserMemory memory(runtime_, kMiB);
  std::optional<UserMemory::Permit> permit = memory.try_acquire(kUserId, kMiB - kKiB);
  ASSERT_TRUE(permit);
  EXPECT_FALSE(memory.try_acquire(kUserId, UserMemory::kMinCountedSize));
  EXPECT_TRUE(memory.try_acquire(kUserId, UserMemory::kMinCountedSize - 1));
  EXPECT_TRUE(memory.try_acquire(kOtherUserId, kMiB));
  EXPECT_ERROR(EIO, runtime_.run(memory.acquire(kUserId, kMiB, get_short_deadline())).status());

  runtime_.post([&permit] { permit.reset(); });
  EXPECT_TRUE(runtime_.run(memory.acquire(kUserId, kMiB, runtime_.get_time() + 1h)).ok());
}

TEST_F(UserLimitsTest, WritePayloadsHaveBoundedReserves) {
  constexpr uint64_t kReserveCapacity = 2 * kMiB;
  UserMemory memory(runtime_, 8 * kMiB, kReserveCapacity);
  const Result<UserMemory::Permit> read_permit =
      runtime_.run(memory.acquire(kUserId, 8 * kMiB, get_short_deadline()));
  ASSERT_TRUE(read_permit.ok());
  EXPECT_TRUE(memory.is_exhausted(kUserId));
  EXPECT_ERROR(EIO, runtime_.run(memory.acquire(kUserId, kMiB, get_short_deadline())).status());
  EXPECT_FALSE(memory.try_acquire(kUserId, kReserveCapacity + 1));

  std::vector<std::optional<UserMemory::Permit>> permits;
  for (const uint64_t size : {kReserveCapacity, kMiB, kMiB}) {
    permits.push_back(memory.try_acquire(kUserId, size));
    EXPECT_TRUE(permits.back());
  }
  EXPECT_FALSE(memory.try_acquire(kUserId, kReserveCapacity));
  EXPECT_FALSE(memory.try_acquire(kUserId, UserMemory::kMinCountedSize));
}

}  // namespace
}  // namespace gyrefs::fuse
