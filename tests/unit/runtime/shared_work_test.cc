#include <gmock/gmock.h>

#include <set>

#include "runtime/backoff.h"
#include "runtime/batcher.h"
#include "runtime/combinators.h"
#include "runtime/range_cache.h"
#include "simulator/assertions.h"
#include "simulator/simulator.h"

namespace gyrefs {
namespace {

using testing::ElementsAre;

class SharedWorkTest : public testing::Test {
 protected:
  Simulator simulator_{1};
  Environment environment_ = simulator_.get_environment();
  Runtime& runtime_ = environment_.runtime;
};

TEST_F(SharedWorkTest, BackoffDoublesUpToItsLimitWithJitter) {
  Backoff backoff(runtime_, {10ms, 50ms});
  std::set<Duration> delays;
  for (const Duration bound : {10ms, 20ms, 40ms, 50ms, 50ms, 50ms}) {
    const Duration delay = backoff.take_delay();
    EXPECT_THAT(delay, testing::AllOf(testing::Ge(bound / 2), testing::Le(bound)));
    EXPECT_TRUE(delays.insert(delay).second);
  }
  backoff.reset();
  EXPECT_LE(backoff.take_delay(), 10ms);
}

class BatcherTest : public SharedWorkTest {
 protected:
  Task<Status> process_batch(std::monostate, const Batcher<int>::Batch& batch) {
    std::vector<int>& values = batches_.emplace_back();
    for (const auto& request : batch) values.push_back(*request);
    co_await runtime_.sleep_for(1s);
    co_return Status();
  }
  Task<> submit_after(Duration delay, int value, Duration timeout = 1h) {
    co_await runtime_.sleep_for(delay);
    co_await run_with_timeout(runtime_, timeout, batcher_.submit({}, std::make_shared<int>(value)));
  }
  Task<> wait_for_tasks() { co_await tasks_.join(); }

  std::vector<std::vector<int>> batches_;
  Batcher<int> batcher_{environment_, std::bind_front(&BatcherTest::process_batch, this), 2};
  TaskGroup tasks_{runtime_};
};

TEST_F(BatcherTest, LaterRequestsFormBoundedBatchesInOrder) {
  for (int value = 0; value < 4; ++value) tasks_.spawn(submit_after(value * 1ms, value));
  simulator_.run(wait_for_tasks());
  EXPECT_THAT(batches_, ElementsAre(ElementsAre(0), ElementsAre(1, 2), ElementsAre(3)));
}

TEST_F(BatcherTest, DropsBatchWithoutCallers) {
  tasks_.spawn(submit_after(0ms, 0));
  tasks_.spawn(submit_after(1ms, 1, 1ms));
  tasks_.spawn(submit_after(5ms, 2));
  simulator_.run(wait_for_tasks());
  EXPECT_THAT(batches_, ElementsAre(ElementsAre(0), ElementsAre(2)));
}

class RangeCacheTest : public SharedWorkTest {
 protected:
  // Blocks have 2 bytes, and a load fails if it is asked for a '!'.
  Task<Result<RangeCache::Blocks>> load_blocks(uint64_t, Range range) {
    loads_.push_back(range);
    const std::string contents = contents_;
    co_await runtime_.sleep_for(1s);
    if (contents.find('!', range.begin) < range.end) co_return make_error(EIO);
    const uint64_t begin = range.begin / 2 * 2;
    co_return RangeCache::Blocks{Buffer::copy_from(contents.substr(begin, (range.end + 1) / 2 * 2 - begin))};
  }
  std::string read_text(Range range) {
    const Result<BufferList> slices = simulator_.run(cache_.read(1, range));
    return slices.ok() ? std::string(concatenate_buffers(*slices).get_view()) : "error";
  }

  std::string contents_ = "abcdefghijklmnop";
  std::vector<Range> loads_;
  RangeCache cache_{
      environment_, {.capacity = 8, .block_size = 2}, std::bind_front(&RangeCacheTest::load_blocks, this)};
};

TEST_F(RangeCacheTest, LoadsOnlyMissingBlocksAndEvictsTheOldest) {
  EXPECT_EQ(read_text({3, 5}), "de");
  EXPECT_EQ(read_text({1, 7}), "bcdefg");
  EXPECT_EQ(read_text({2, 3}), "c");
  EXPECT_EQ(read_text({8, 10}), "ij");
  EXPECT_EQ(read_text({0, 6}), "abcdef");
  EXPECT_THAT(loads_, ElementsAre(Range{3, 5}, Range{1, 2}, Range{6, 7}, Range{8, 10}, Range{0, 2}));
}

TEST_F(RangeCacheTest, InvalidationCoversLoadInProgress) {
  cache_.prefetch(1, {0, 4}, 100);
  simulator_.run_for(1ms);
  contents_[3] = 'D';
  cache_.invalidate(1, {3, 4});
  EXPECT_EQ(read_text({0, 4}), "abcD");
  EXPECT_EQ(read_text({0, 4}), "abcD");
  EXPECT_EQ(loads_.size(), 2);
}

TEST_F(RangeCacheTest, FailureAffectsOnlyCallersOfItsBytesAndIsNotCached) {
  contents_[5] = '!';
  cache_.prefetch(1, {0, 6}, 100);
  EXPECT_EQ(read_text({1, 3}), "bc");
  EXPECT_EQ(read_text({0, 6}), "error");
  contents_[5] = 'f';
  EXPECT_EQ(read_text({0, 6}), "abcdef");
}

class StreamingCacheTest : public SharedWorkTest {
 protected:
  Task<Result<RangeCache::Blocks>> load_blocks(uint64_t, Range range) {
    ++load_count_;
    co_return RangeCache::Blocks{data_.get_slice(0, range.get_length())};
  }
  // Reads each of the 1 MiB blocks `indexes` `read_count` times in a row. Returns the number of loads.
  uint64_t read_blocks(Range indexes, int read_count = 1) {
    for (uint64_t index = indexes.begin; index < indexes.end; ++index) {
      for (int count = 0; count < read_count; ++count)
        EXPECT_OK(simulator_.run(cache_.read(1, {index * kMiB, (index + 1) * kMiB})));
    }
    return std::exchange(load_count_, 0);
  }

  const Buffer data_ = Buffer::allocate(kMiB);
  uint64_t load_count_ = 0;
  RangeCache cache_{
      environment_, {.capacity = 64 * kMiB}, std::bind_front(&StreamingCacheTest::load_blocks, this)};
};

TEST_F(StreamingCacheTest, ScanDoesNotEvictBlocksWithTwoReaders) {
  EXPECT_EQ(read_blocks({0, 40}, 2), 40);
  EXPECT_EQ(read_blocks({100, 400}), 300);
  EXPECT_EQ(read_blocks({0, 40}), 0);
}

TEST_F(StreamingCacheTest, RepeatedScanIsLoadedAtMostTwice) {
  EXPECT_EQ(read_blocks({0, 40}), 40);
  EXPECT_EQ(read_blocks({0, 40}), 32);
  EXPECT_EQ(read_blocks({0, 40}), 0);
}

TEST_F(StreamingCacheTest, CapacityGrowsToTheDistanceOfASecondReader) {
  uint64_t reload_count = 0;
  read_blocks({0, 20});
  for (uint64_t index = 0; index < 500; ++index) {
    read_blocks({index + 20, index + 21});
    reload_count += read_blocks({index, index + 1});
  }
  EXPECT_LE(reload_count, 20);
}

TEST_F(StreamingCacheTest, InvalidatedBlocksDoNotCountAsReused) {
  read_blocks({0, 40});
  cache_.invalidate(1, {0, 40 * kMiB});
  EXPECT_EQ(read_blocks({0, 40}), 40);
  EXPECT_EQ(read_blocks({0, 1}), 1);
}

}  // namespace
}  // namespace gyrefs
