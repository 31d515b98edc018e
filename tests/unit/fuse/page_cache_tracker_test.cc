#include "fuse/cache/page_cache_tracker.h"

#include <gmock/gmock.h>

#include <array>

#include "simulator/assertions.h"
#include "simulator/simulator.h"

namespace gyrefs::fuse {
namespace {

using testing::ElementsAre;

constexpr InodeId kInode = 7;
constexpr NodeId kNodeId = 2;
constexpr size_t kPageCount = 4;

Range get_page_range(size_t index) { return {index * kSectorSize, (index + 1) * kSectorSize}; }

// The kernel's pages of one file, and the token that covers the file.
class CacheModel {
 public:
  explicit CacheModel(uint64_t seed = 1) : simulator(seed) {}

  Task<> fault_page(size_t index) {
    Page& page = pages[index];
    const Mutex::Permit lock = co_await page.lock.acquire();
    if (page.version) co_return;
    co_await sleep_randomly();
    const Result<BufferList> result = co_await tracker.read_pages(
        kInode, kNodeId, ++request_count, get_page_range(index), std::bind_front(&CacheModel::read, this));
    if (!result.ok()) co_return;
    page.version = result->front().size();
    EXPECT_EQ(page.version, version);
  }

  // Another node takes the token and writes.
  Task<> write_remotely() {
    is_revoking = true;
    co_await tracker.invalidate_pages(kInode, kWholeRange);
    ++version;
    for (const Page& page : pages) EXPECT_EQ(page.version, std::nullopt);
    co_await sleep_randomly();
    is_revoking = false;
    token_returned.notify_all();
  }

  WaitOperation sleep_randomly() {
    return simulator.sleep_for(Duration(simulator.get_driver().get_random_number() % 200'000));
  }

  struct Page {
    Mutex lock;
    std::optional<size_t> version;
  };

  Simulator simulator;
  std::array<Page, kPageCount> pages;
  size_t version = 1;
  uint64_t request_count = 0;
  Duration read_latency{};
  bool is_revoking = false;
  Condition token_returned;
  std::vector<Range> invalidated_ranges;
  Duration barrier_duration{};
  int barrier_count = 0;
  PageCacheTracker tracker{simulator.get_environment(), std::bind_front(&CacheModel::notify, this),
                           std::bind_front(&CacheModel::wait_for_readers, this)};

  // The size of the result is the version of the file.
  Task<Result<BufferList>> read() {
    while (is_revoking) co_await token_returned.wait();
    const Buffer data = Buffer::allocate(version);
    co_await simulator.sleep_for(read_latency);
    co_await sleep_randomly();
    co_return BufferList{data};
  }

 private:
  Task<> wait_for_readers(InodeId) {
    ++barrier_count;
    co_await simulator.sleep_for(barrier_duration);
  }

  Task<> notify(Notification notification) {
    co_await sleep_randomly();
    for (const Range range : notification.outdated_ranges) {
      invalidated_ranges.push_back(range);
      for (size_t index = 0; index < kPageCount; ++index) {
        if (!range.overlaps(get_page_range(index))) continue;
        const Mutex::Permit lock = co_await pages[index].lock.acquire();
        pages[index].version.reset();
      }
    }
  }
};

TEST(PageCacheTrackerTest, StalledReadsFailAtTheDeadlineOfAWrite) {
  CacheModel model;
  model.simulator.run([&]() -> Task<> {
    Runtime& runtime = model.simulator.get_driver();
    co_await model.fault_page(0);
    const TimePoint deadline = runtime.get_time() + 10s;
    model.tracker.limit_stalled_reads(kInode, deadline, std::make_shared<Event>());
    model.read_latency = 50s;
    for (int attempt = 0; attempt < 2; ++attempt) co_await model.fault_page(1);
    EXPECT_FALSE(model.pages[1].version);
    EXPECT_THAT(runtime.get_time() - deadline, testing::AllOf(testing::Ge(0s), testing::Lt(1s)));
    model.read_latency = 300ms;
    co_await model.fault_page(1);
    EXPECT_TRUE(model.pages[1].version);
    co_await runtime.sleep_until(deadline + 4s);
    model.read_latency = 5s;
    co_await model.fault_page(2);
    EXPECT_TRUE(model.pages[2].version);
  });
}

TEST(PageCacheTrackerTest, NotifiesOnlyForCachedPages) {
  CacheModel model;
  model.simulator.run([&]() -> Task<> {
    co_await model.tracker.invalidate_pages(kInode, kWholeRange);
    co_await model.fault_page(1);
    co_await model.tracker.invalidate_pages(kInode, get_page_range(2));
    co_await model.tracker.invalidate_pages(kInode + 1, kWholeRange);
    EXPECT_THAT(model.invalidated_ranges, ElementsAre());
    co_await model.write_remotely();
    co_await model.write_remotely();
    EXPECT_THAT(model.invalidated_ranges, ElementsAre(get_page_range(1)));
  });
}

TEST(PageCacheTrackerTest, WaitsForReadersOnceForEachShortPage) {
  CacheModel model;
  model.simulator.run([&]() -> Task<> {
    model.version = kSectorSize;
    co_await model.fault_page(0);
    model.version = 10;
    co_await model.fault_page(1);
    co_await model.tracker.invalidate_pages(kInode, get_page_range(0));
    EXPECT_EQ(model.barrier_count, 0);
    for (const uint64_t offset : {kSectorSize + 10, kSectorSize + 11})
      co_await model.tracker.invalidate_pages(kInode, {offset, offset + 1});
    EXPECT_EQ(model.barrier_count, 1);
  });
}

TEST(PageCacheTrackerTest, WaitsForReadersOfAShortPageThatAnEarlierChangeHasDropped) {
  CacheModel model;
  model.version = 10;
  model.barrier_duration = 1s;
  model.simulator.run([&]() -> Task<> {
    co_await model.fault_page(0);
    TaskGroup overwrite(model.simulator.get_driver());
    overwrite.spawn(model.tracker.invalidate_pages(kInode, {0, 1}));
    co_await model.simulator.sleep_for(10ms);
    EXPECT_EQ(model.pages[0].version, std::nullopt);
    const TimePoint start_time = model.simulator.get_driver().get_time();
    co_await model.tracker.invalidate_pages(kInode, {10, 11});
    EXPECT_GE(model.simulator.get_driver().get_time() - start_time, model.barrier_duration);
    co_await overwrite.join();
  });
}

TEST(PageCacheTrackerTest, ReadsBehindAStalledBarrierFailAtTheOperationTimeout) {
  CacheModel model;
  model.version = 10;
  const Duration timeout = model.simulator.get_environment().config.operation_timeout;
  model.barrier_duration = 2 * timeout;
  model.simulator.run([&]() -> Task<> {
    Runtime& runtime = model.simulator.get_driver();
    co_await model.fault_page(0);
    const TimePoint deadline = runtime.get_time() + timeout;
    TaskGroup append(runtime);
    append.spawn(model.tracker.invalidate_pages(kInode, {10, 11}));
    co_await model.simulator.sleep_for(10ms);
    for (int attempt = 0; attempt < 2; ++attempt) co_await model.fault_page(0);
    EXPECT_FALSE(model.pages[0].version);
    EXPECT_THAT(runtime.get_time() - deadline, testing::AllOf(testing::Ge(0s), testing::Lt(1s)));
    co_await append.join();
    co_await model.fault_page(0);
    EXPECT_TRUE(model.pages[0].version);
  });
}

TEST(PageCacheTrackerTest, ForgetsPagesOfClosedFile) {
  CacheModel model;
  model.simulator.run([&]() -> Task<> {
    co_await model.fault_page(0);
    model.tracker.forget_pages(kInode);
    co_await model.tracker.invalidate_pages(kInode, kWholeRange);
    EXPECT_THAT(model.invalidated_ranges, ElementsAre());
  });
}

TEST(PageCacheTrackerTest, RestartedReadDoesNotWaitForItsFirstAttempt) {
  CacheModel model;
  model.read_latency = 1h;
  model.simulator.run(
      [&]() -> Task<> {
        TaskGroup reader(model.simulator.get_driver());
        reader.spawn(model.fault_page(0));
        co_await model.simulator.sleep_for(10ms);
        model.read_latency = {};
        model.tracker.restart_reads(kInode);
        co_await reader.join();
      },
      1s);
  EXPECT_EQ(model.pages[0].version, model.version);
}

TEST(PageCacheTrackerTest, FailedReadFromTheBacklogDoesNotCancelItsRepetition) {
  CacheModel model;
  model.read_latency = 100ms;
  const uint64_t failed_unique = ++model.request_count;
  model.simulator.run(
      [&]() -> Task<> {
        TaskGroup reader(model.simulator.get_driver());
        reader.spawn(model.fault_page(0));
        co_await model.simulator.sleep_for(10ms);
        EXPECT_ERROR(ECANCELED,
                     co_await model.tracker.read_pages(kInode, kNodeId, failed_unique, {0, 2 * kSectorSize},
                                                       std::bind_front(&CacheModel::read, &model)));
        co_await reader.join();
      },
      1s);
  EXPECT_EQ(model.pages[0].version, model.version);
}

TEST(PageCacheTrackerTest, SlowReadEndsUnderContinuousWrites) {
  CacheModel model;
  model.read_latency = 100ms;
  model.simulator.run(
      [&]() -> Task<> {
        TaskGroup reader(model.simulator.get_driver());
        reader.spawn(model.fault_page(0));
        while (!reader.is_empty()) {
          co_await model.sleep_randomly();
          co_await model.write_remotely();
        }
      },
      1s);
  EXPECT_GT(model.simulator.get_counter_total("page_read_restart_count"), 0);
}

TEST(PageCacheTrackerTest, InvalidationFailsAReadAheadThatHasLockedAFurtherPage) {
  CacheModel model;
  const auto read_ahead = [&]() -> Task<> {
    const Mutex::Permit lock = co_await model.pages[2].lock.acquire();
    EXPECT_ERROR(
        EIO, co_await model.tracker.read_pages(kInode, kNodeId, ++model.request_count, {0, 2 * kSectorSize},
                                               std::bind_front(&CacheModel::read, &model)));
  };
  model.simulator.run(
      [&]() -> Task<> {
        for (const size_t index : {2, 3}) co_await model.fault_page(index);
        model.pages[2].version.reset();
        model.is_revoking = true;
        TaskGroup reader(model.simulator.get_driver());
        reader.spawn(read_ahead());
        co_await model.simulator.sleep_for(1ms);
        co_await model.write_remotely();
        co_await reader.join();
      },
      1s);
}

Task<> fault_pages_continuously(CacheModel& model, size_t& fault_count) {
  for (;; ++fault_count) {
    co_await model.fault_page(model.simulator.get_driver().get_random_number() % kPageCount);
    co_await model.sleep_randomly();
  }
}

TEST(PageCacheTrackerTest, RevocationsEndAndLeaveNoPageUnderContinuousFaults) {
  uint64_t restart_count = 0;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    CacheModel model(seed);
    model.read_latency = seed % 3 * 1ms;
    size_t fault_count = 0;
    model.simulator.run(
        [&]() -> Task<> {
          TaskGroup readers(model.simulator.get_driver());
          for (int index = 0; index < 3; ++index) readers.spawn(fault_pages_continuously(model, fault_count));
          for (int index = 0; index < 50; ++index) {
            co_await model.sleep_randomly();
            co_await model.write_remotely();
          }
        },
        5s);
    EXPECT_GT(fault_count, 0);
    restart_count += model.simulator.get_counter_total("page_read_restart_count");
  }
  EXPECT_GT(restart_count, 0);
}

}  // namespace
}  // namespace gyrefs::fuse
