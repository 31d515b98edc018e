#include <gtest/gtest.h>

#include "simulator/assertions.h"
#include "token/revocable_locks.h"
#include "token_cluster.h"

namespace gyrefs::token {
namespace {

constexpr InodeId kReclaimedInode = 7;
constexpr Range kSharedRange{0, 10};
constexpr Range kExclusiveRange{10, 20};

FileLock make_range_lock(TokenMode mode, Range range = kWholeRange) {
  return {.inode = kReclaimedInode, .owner = 1, .mode = mode, .range = range};
}

// Node 0 holds kSharedRange and kExclusiveRange. Node 1 is the contender.
class LockReclaimTest : public testing::Test, public TokenCluster {
 protected:
  LockReclaimTest() : TokenCluster(2) {
    ranges_.raise_mode(kSharedRange, TokenMode::kRead);
    ranges_.raise_mode(kExclusiveRange, TokenMode::kWrite);
    ranges_.visit_ranges([this](Range range, TokenMode mode) { EXPECT_OK(set_lock(0, mode, range)); });
  }

  Status set_lock(size_t node, TokenMode mode, Range range = kWholeRange) {
    return run(node, get_node(node).locks.set_lock(make_range_lock(mode, range)));
  }
  // Returns the old incarnation, which is fenced.
  Incarnation replace_incarnation() {
    MemberProcess& node = cluster.get_node(0);
    const Incarnation incarnation = crash_and_fence(node);
    incarnations_.insert(incarnation);
    node.get_process().restart();
    EXPECT_TRUE(simulator.run_until([&] { return node.is_joined(); }, 120s));
    simulator.run_for(1s);
    return incarnation;
  }
  void recover_member(Incarnation incarnation) {
    advance_member(incarnation, cluster::MemberState::kRecovered);
  }
  Task<Status> reclaim_locks() {
    return get_node(0).locks.reclaim_locks(make_range_lock(TokenMode::kNone), ranges_, incarnations_);
  }
  void expect_locks_are_held() {
    EXPECT_ERROR(EAGAIN, set_lock(1, TokenMode::kWrite, kSharedRange));
    EXPECT_ERROR(EAGAIN, set_lock(1, TokenMode::kRead, kExclusiveRange));
  }

  ModeRanges ranges_;
  std::set<Incarnation> incarnations_;
};

TEST_F(LockReclaimTest, CompatibleLocksDoNotPreventIt) {
  recover_member(replace_incarnation());
  ASSERT_OK(set_lock(1, TokenMode::kRead, kSharedRange));
  ASSERT_OK(set_lock(1, TokenMode::kWrite, {20, 30}));
  ASSERT_OK(run(0, reclaim_locks()));
  expect_locks_are_held();
  ASSERT_OK(set_lock(0, TokenMode::kNone));
  EXPECT_OK(set_lock(1, TokenMode::kWrite));
}

TEST_F(LockReclaimTest, ConflictingLockPreventsItAlsoAfterItsRelease) {
  recover_member(replace_incarnation());
  ASSERT_OK(set_lock(1, TokenMode::kRead, {19, 20}));
  ASSERT_OK(set_lock(1, TokenMode::kNone));
  EXPECT_ERROR(ENOLCK, run(0, reclaim_locks()));
  EXPECT_OK(set_lock(1, TokenMode::kWrite));
}

TEST_F(LockReclaimTest, QueryThatFindsNoHolderPreventsIt) {
  recover_member(replace_incarnation());
  ASSERT_FALSE(run(1, get_node(1).locks.find_conflict(make_range_lock(TokenMode::kRead))));
  EXPECT_ERROR(ENOLCK, run(0, reclaim_locks()));
}

TEST_F(LockReclaimTest, RangeThatTheServerLacksFailsItAndLeavesNoLock) {
  recover_member(replace_incarnation());
  ranges_.raise_mode({0, 5}, TokenMode::kWrite);
  EXPECT_ERROR(ENOLCK, run(0, reclaim_locks()));
  EXPECT_OK(set_lock(1, TokenMode::kWrite));
}

TEST_F(LockReclaimTest, WaitsForTheRecoveryOfTheOldIncarnation) {
  const Incarnation incarnation = replace_incarnation();
  const auto status = start(0, reclaim_locks());
  simulator.run_for(1s);
  EXPECT_FALSE(*status);
  recover_member(incarnation);
  EXPECT_EQ(*status, Status());
  expect_locks_are_held();
}

TEST_F(LockReclaimTest, WaiterPrecedesIt) {
  const Incarnation incarnation = replace_incarnation();
  const auto status = start(0, reclaim_locks());
  Event cancellation;
  const auto waiter = start(1, get_node(1).locks.set_lock(make_range_lock(TokenMode::kWrite), &cancellation));
  simulator.run_for(1s);
  recover_member(incarnation);
  EXPECT_EQ(*waiter, Status());
  EXPECT_ERROR(ENOLCK, status->value());
}

TEST_F(LockReclaimTest, UnlockDuringItLeavesNoLock) {
  const Incarnation incarnation = replace_incarnation();
  const auto status = start(0, reclaim_locks());
  const auto unlock = start(0, get_node(0).locks.set_lock(make_range_lock(TokenMode::kNone)));
  simulator.run_for(1s);
  recover_member(incarnation);
  EXPECT_EQ(*unlock, Status());
  EXPECT_OK(set_lock(1, TokenMode::kWrite));
}

TEST_F(LockReclaimTest, IsRepeatedAfterEachFurtherExpulsion) {
  // The first attempt is still deferred at the second expulsion, and the next one is granted.
  const Incarnation first_incarnation = replace_incarnation();
  start(0, reclaim_locks());
  simulator.run_for(1s);
  recover_member(replace_incarnation());
  recover_member(first_incarnation);
  ASSERT_OK(run(0, reclaim_locks()));
  recover_member(replace_incarnation());
  ASSERT_OK(run(0, reclaim_locks()));
  expect_locks_are_held();
}

TEST_F(LockReclaimTest, FailsAtANewServer) {
  const Incarnation incarnation = replace_incarnation();
  const auto status = start(0, reclaim_locks());
  recover_member(crash_and_fence(get_token_server(kReclaimedInode)));
  recover_member(incarnation);
  ASSERT_TRUE(simulator.run_until([&] { return status->has_value(); }, 60s));
  EXPECT_ERROR(ENOLCK, status->value());
  EXPECT_OK(set_lock(1, TokenMode::kWrite));
}

TEST_F(LockReclaimTest, ReclaimedLockSurvivesAFailover) {
  recover_member(replace_incarnation());
  ASSERT_OK(run(0, reclaim_locks()));
  recover_member(crash_and_fence(get_token_server(kReclaimedInode)));
  expect_locks_are_held();
}

TEST(RevocableLocksTest, DeletesTheOldestEntriesAboveItsLimit) {
  RangeTable table;
  for (const Range range : {Range{0, 1}, Range{2, 3}}) table.raise_mode(1, range, TokenMode::kRead);
  RevocableLocks locks(5);
  for (Incarnation incarnation = 1; incarnation <= 4; ++incarnation)
    locks.add_owner({kReclaimedInode, LockFamily::kFcntl}, {incarnation, 1}, table, 1);
  EXPECT_EQ(locks.get_range_count(), 4);
  TokenMessage request{.inode = kReclaimedInode, .mode = TokenMode::kRead, .range = {0, 1}, .owner = 1};
  for (Incarnation incarnation = 1; incarnation <= 4; ++incarnation) {
    request.holders = {incarnation};
    EXPECT_EQ(locks.take_range(request), incarnation > 2);
  }
  locks.revoke_conflicts({.inode = kReclaimedInode, .mode = TokenMode::kWrite, .range = kWholeRange});
  EXPECT_EQ(locks.get_range_count(), 0);
}

}  // namespace
}  // namespace gyrefs::token
