#include "fuse/caller/continuation_tracker.h"

#include <gtest/gtest.h>

namespace gyrefs::fuse {
namespace {

class ContinuationTrackerTest : public testing::Test {
 protected:
  // Answers a request with `result_size` bytes. Returns false if it is refused as a continuation.
  bool serve_request(uint32_t thread_id, uint64_t offset, uint64_t size, uint64_t result_size) {
    const Transfer transfer{.direction = direction, .offset = offset, .size = size, .limit = limit};
    if (tracker.take_continuation(thread_id, transfer, next_call, now)) return false;
    tracker.record_result(thread_id, transfer, {}, result_size);
    return true;
  }
  bool serve_full_request(uint32_t thread_id, uint64_t index) {
    return serve_request(thread_id, index * full_size, full_size, full_size);
  }

  const RequestLimit limit{256};
  const uint64_t full_size = limit.get_size();
  Direction direction = Direction::kRead;
  TransferCall next_call;
  TimePoint now;
  ContinuationTracker tracker;
};

TEST_F(ContinuationTrackerTest, RefusesOnlyTheRemainderOfASmallRead) {
  EXPECT_TRUE(serve_request(1, 0, 100, 5));
  EXPECT_TRUE(serve_request(2, 0, 95, 95));
  EXPECT_TRUE(serve_request(1, 0, 94, 94));
  EXPECT_TRUE(serve_request(1, 5, 95, 0));
  EXPECT_FALSE(serve_request(1, 0, 95, 95));
  EXPECT_TRUE(serve_request(1, 0, 95, 95));
}

TEST_F(ContinuationTrackerTest, RefusesTheStartOfAReadThatEndsAtARequestBoundary) {
  EXPECT_TRUE(serve_full_request(1, 1));
  EXPECT_TRUE(serve_full_request(1, 2));
  EXPECT_TRUE(serve_request(1, 3 * full_size, full_size, 0));
  EXPECT_FALSE(serve_full_request(1, 1));
}

TEST_F(ContinuationTrackerTest, OtherEntriesOfTheSubmissionDoNotHideTheContinuation) {
  for (const uint64_t index : {2, 3, 4}) EXPECT_TRUE(serve_full_request(1, index));
  EXPECT_TRUE(serve_request(1, 5 * full_size, full_size, 10));
  for (const uint64_t index : {4, 3}) {
    const Transfer transfer{.offset = index * full_size, .size = full_size, .limit = limit};
    tracker.take_continuation(1, transfer, {.is_identified = true, .waiting_entry_count = 1}, now);
  }
  EXPECT_FALSE(serve_full_request(1, 2));
}

TEST_F(ContinuationTrackerTest, RefusesBothContinuationsOfOverlappingSequences) {
  // The calls begin at the indices 2 and 4, and follow whole calls at 1 and at 2 and 3.
  for (const uint64_t index : {1, 2})
    tracker.record_result(1, {.offset = index * full_size, .size = full_size, .limit = limit}, {}, full_size);
  tracker.record_failure(1, 3 * full_size);
  for (const uint64_t index : {2, 3, 4})
    tracker.record_result(1, {.offset = index * full_size, .size = full_size, .limit = limit}, {}, full_size);
  tracker.record_failure(1, 5 * full_size);
  EXPECT_FALSE(serve_full_request(1, 2));
  EXPECT_FALSE(serve_full_request(1, 4));
}

TEST_F(ContinuationTrackerTest, RefusesTheRemainderOfAPartlyFailedWriteOnAnyThread) {
  direction = Direction::kWrite;
  for (const uint64_t failed_index : {1, 2}) {
    for (const uint64_t index : {0, 1, 0, 1}) EXPECT_TRUE(serve_full_request(1, index));
    tracker.record_failure(1, failed_index * full_size);
    EXPECT_FALSE(serve_full_request(2, 0));
  }
}

TEST_F(ContinuationTrackerTest, ReplacedEntriesDoNotHideTheContinuation) {
  next_call.has_no_candidate_entry = true;
  for (const auto& [first_size, remaining_size] :
       {std::pair<uint64_t, uint64_t>(100, 95), {full_size, full_size}}) {
    EXPECT_TRUE(serve_request(1, 0, first_size, 5));
    for (int count = 0; count < 8; ++count) EXPECT_FALSE(serve_request(1, 0, remaining_size, 5));
    now += 1min;
    EXPECT_TRUE(serve_request(1, 0, remaining_size, remaining_size));
  }
}

TEST_F(ContinuationTrackerTest, OverlappingWriteWithAReplacedEntryDoesNotHideTheContinuation) {
  direction = Direction::kWrite;
  next_call.has_no_candidate_entry = true;
  EXPECT_TRUE(serve_full_request(1, 0));
  tracker.record_failure(1, full_size);
  EXPECT_FALSE(serve_request(1, 100, 10, 10));
  EXPECT_FALSE(serve_full_request(1, 0));
  now += 1min;
  EXPECT_TRUE(serve_full_request(1, 0));
}

}  // namespace
}  // namespace gyrefs::fuse
