#include "fuse/channel/read_policy.h"

#include <gtest/gtest.h>

namespace gyrefs::fuse {
namespace {

class ReadPolicyTest : public testing::Test {
 protected:
  // Each large write is followed by an append. Returns the number of appends that a worker reads.
  int count_worker_reads(uint64_t write_size, Duration interval) {
    int read_count = 0;
    for (int index = 0; index < kWriteCount; ++index) {
      now_ += interval;
      policy_.record_large_write(write_size, now_);
      read_count += policy_.should_use_worker(now_);
      policy_.record_small_request();
    }
    return read_count;
  }

  static constexpr int kWriteCount = 100;
  ReadPolicy policy_{2};
  TimePoint now_{1h};
};

TEST_F(ReadPolicyTest, EventLoopReadsAppendsBetweenWritesAtTheRateOfASlowLink) {
  EXPECT_EQ(count_worker_reads(8 * kMiB, 50ms), 0);
}

TEST_F(ReadPolicyTest, WorkersReadAfterEachLargeWriteWithManyCores) {
  ReadPolicy policy(32);
  EXPECT_FALSE(policy.should_use_worker(now_));
  policy.record_large_write(kMiB, now_);
  EXPECT_TRUE(policy.should_use_worker(now_));
}

TEST_F(ReadPolicyTest, WorkersReadForAFastWriter) {
  EXPECT_GE(count_worker_reads(4 * kMiB, 2ms), kWriteCount - 4);
}

TEST_F(ReadPolicyTest, WorkersReadAfterAWriteThatExceedsTheBurstSize) {
  EXPECT_EQ(count_worker_reads(32 * kMiB, 1s), kWriteCount);
}

TEST_F(ReadPolicyTest, EventLoopReadsSoonAfterABurstOfAnySize) {
  count_worker_reads(8 * kMiB, 0s);
  EXPECT_TRUE(policy_.should_use_worker(now_ + 50ms));
  EXPECT_FALSE(policy_.should_use_worker(now_ + 100ms));
}

TEST_F(ReadPolicyTest, EventLoopReadsAfterASeriesOfSmallRequests) {
  count_worker_reads(8 * kMiB, 0s);
  for (int index = 0; index < ReadPolicy::kWorkerRequestCountAfterLargeWrite; ++index)
    policy_.record_small_request();
  EXPECT_FALSE(policy_.should_use_worker(now_));
}

}  // namespace
}  // namespace gyrefs::fuse
