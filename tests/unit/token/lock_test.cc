#include <gmock/gmock.h>

#include <array>

#include "simulator/assertions.h"
#include "token/waiter_list.h"
#include "token_cluster.h"

namespace gyrefs::token {
namespace {

using enum TokenMode;

constexpr InodeId kLockedInode = 7;
constexpr size_t kLockNodeCount = 3;

FileLock make_lock(TokenMode mode, Range range = kWholeRange, LockFamily family = LockFamily::kFcntl) {
  return {
      .inode = kLockedInode, .family = family, .owner = 1, .process_id = 42, .mode = mode, .range = range};
}

class LockTest : public testing::Test, public TokenCluster {
 protected:
  LockTest() : TokenCluster(kLockNodeCount) {}

  Status try_lock(size_t node, FileLock lock) { return run(node, get_node(node).locks.set_lock(lock)); }
  auto start_blocking_lock(size_t node, FileLock lock) {
    auto result = start(node, get_node(node).locks.set_lock(lock, &cancellations_[node]));
    simulator.run_for(50ms);
    return result;
  }

  std::array<Event, kLockNodeCount> cancellations_;
};

TEST_F(LockTest, FamiliesDoNotConflict) {
  EXPECT_OK(try_lock(0, make_lock(kWrite)));
  EXPECT_OK(try_lock(1, make_lock(kWrite, kWholeRange, LockFamily::kFlock)));
  EXPECT_ERROR(EAGAIN, try_lock(2, make_lock(kRead, kWholeRange, LockFamily::kFlock)));
  EXPECT_ERROR(EINVAL, try_lock(2, make_lock(kRead, {5, 5})));
}

TEST_F(LockTest, TwoFlockUpgradesDoNotDeadlock) {
  for (const size_t node : {0, 1})
    ASSERT_OK(try_lock(node, make_lock(kRead, kWholeRange, LockFamily::kFlock)));
  const auto first = start_blocking_lock(0, make_lock(kWrite, kWholeRange, LockFamily::kFlock));
  const auto second = start_blocking_lock(1, make_lock(kWrite, kWholeRange, LockFamily::kFlock));
  EXPECT_EQ(*first, Status());
  EXPECT_FALSE(*second);
}

TEST_F(LockTest, CancelledWaiterFailsAndHoldsNothing) {
  ASSERT_OK(try_lock(0, make_lock(kWrite)));
  const auto waiter = start_blocking_lock(1, make_lock(kWrite));
  cluster::Membership& membership = get_node(2).context.membership;
  const auto waiters = run(2, list_token_waiters(membership.get_rpc_client(), membership.get_view())).value();
  ASSERT_EQ(waiters.size(), 1);
  EXPECT_TRUE(waiters[0].is_lock);
  EXPECT_THAT(waiters[0].holders, testing::ElementsAre(get_node(0).get_incarnation()));
  cancellations_[1].set();
  simulator.run_for(50ms);
  EXPECT_ERROR(EINTR, waiter->value());
  ASSERT_OK(try_lock(0, make_lock(kNone)));
  EXPECT_OK(try_lock(2, make_lock(kWrite)));
}

TEST_F(LockTest, UnlockRemovesGrantOfDestroyedCall) {
  simulator.get_network().get_options() = {.minimum_latency = 10ms, .maximum_latency = 10ms};
  LockClient& locks = get_node(0).locks;
  EXPECT_FALSE(run(
      0, run_with_timeout(get_node(0).context.environment.runtime, 1ms, locks.set_lock(make_lock(kWrite)))));
  ASSERT_TRUE(locks.has_locks(kLockedInode, LockFamily::kFcntl, 1));
  ASSERT_OK(try_lock(0, make_lock(kNone)));
  EXPECT_FALSE(locks.has_locks(kLockedInode, LockFamily::kFcntl, 1));
  EXPECT_OK(try_lock(1, make_lock(kWrite)));
}

TEST_F(LockTest, RequestThatTimesOutLeavesTheEarlierLocksOfItsOwner) {
  ASSERT_OK(try_lock(0, make_lock(kRead, {0, 10})));
  ASSERT_OK(try_lock(0, make_lock(kWrite, {10, 20})));
  simulator.get_network().get_options() = {.minimum_latency = 10ms, .maximum_latency = 10ms};
  const TimePoint deadline = get_node(0).context.environment.runtime.get_time() + 1ms;
  EXPECT_ERROR(EIO, run(0, get_node(0).locks.set_lock(make_lock(kWrite, {0, 30}), nullptr, deadline)));
  simulator.run_for(1s);
  EXPECT_ERROR(EAGAIN, try_lock(1, make_lock(kWrite, {0, 10})));
  EXPECT_OK(try_lock(1, make_lock(kRead, {0, 10})));
  EXPECT_ERROR(EAGAIN, try_lock(1, make_lock(kRead, {10, 20})));
  EXPECT_OK(try_lock(1, make_lock(kWrite, {20, 30})));
}

TEST_F(LockTest, GrantAfterTheDeadlineIsReleasedAlthoughTheCallResumesLate) {
  simulator.get_delay_options() = {.probability = 0.1, .maximum_delay = 100ms};
  for (int round = 0; round < 200; ++round) {
    ASSERT_OK(try_lock(0, make_lock(kWrite)));
    const TimePoint deadline = get_node(1).context.environment.runtime.get_time() + 200ms;
    const auto status = start(1, get_node(1).locks.set_lock(make_lock(kWrite), &cancellations_[1], deadline));
    simulator.run_for(200ms);
    ASSERT_OK(try_lock(0, make_lock(kNone)));
    simulator.run_for(1s);
    ASSERT_EQ(get_error_number(status->value()), EIO);
  }
}

TEST_F(LockTest, RequestSucceedsAlthoughAnotherOfItsOwnerIsWithdrawn) {
  simulator.get_network().get_options() = {.minimum_latency = 10ms, .maximum_latency = 10ms};
  LockClient& locks = get_node(0).locks;
  const TimePoint deadline = get_node(0).context.environment.runtime.get_time() + 1ms;
  const auto withdrawn = start(0, locks.set_lock(make_lock(kWrite), nullptr, deadline));
  ASSERT_OK(try_lock(0, make_lock(kWrite)));
  EXPECT_ERROR(EIO, withdrawn->value());
  EXPECT_ERROR(EAGAIN, try_lock(1, make_lock(kRead)));
}

TEST_F(LockTest, CancelledWaiterReturnsWithoutAnAnswerAndHoldsNothing) {
  ASSERT_OK(try_lock(0, make_lock(kWrite)));
  const auto waiter = start_blocking_lock(1, make_lock(kWrite));
  simulator.get_network().isolate(get_node(1).context.server.get_address().host);
  ASSERT_OK(try_lock(0, make_lock(kNone)));
  cancellations_[1].set();
  simulator.run_for(LockClient::kCancellationTimeout + 50ms);
  ASSERT_TRUE(waiter->has_value());
  EXPECT_ERROR(EINTR, waiter->value());
  simulator.get_network().heal_all();
  simulator.run_for(1s);
  EXPECT_OK(try_lock(2, make_lock(kWrite)));
}

TEST_F(LockTest, ReaderYieldsToEarlierWriterButHolderDoesNot) {
  ASSERT_OK(try_lock(0, make_lock(kRead, {0, 10})));
  const auto writer = start_blocking_lock(1, make_lock(kWrite));
  const auto reader = start_blocking_lock(2, make_lock(kRead, {0, 10}));
  EXPECT_EQ(*start_blocking_lock(0, make_lock(kWrite, {0, 20})), Status());
  ASSERT_OK(try_lock(0, make_lock(kNone)));
  simulator.run_for(10s);
  EXPECT_EQ(*writer, Status());
  EXPECT_FALSE(*reader);
}

TEST_F(LockTest, FairnessTimesOut) {
  ASSERT_OK(try_lock(0, make_lock(kRead)));
  start_blocking_lock(1, make_lock(kWrite));
  const auto reader = start_blocking_lock(2, make_lock(kRead));
  EXPECT_FALSE(*reader);
  simulator.run_for(5s);
  EXPECT_EQ(*reader, Status());
}

TEST_F(LockTest, ShortLocksOfAFreeRecordYieldOnlyOnceToABlockedWaiter) {
  ASSERT_OK(try_lock(0, make_lock(kRead, {0, 1})));
  start_blocking_lock(1, make_lock(kWrite));
  constexpr uint64_t kRankCount = 12;
  uint64_t finished_count = 0;
  const auto lock_and_unlock = [&](uint64_t owner) -> Task<Status> {
    FileLock lock = make_lock(kWrite, {100, 108});
    lock.owner = owner;
    CO_RETURN_IF_ERROR(co_await get_node(2).locks.set_lock(lock, &cancellations_[2]));
    lock.mode = kNone;
    ++finished_count;
    co_return co_await get_node(2).locks.set_lock(lock);
  };
  for (uint64_t owner = 1; owner <= kRankCount; ++owner) start(2, lock_and_unlock(owner));
  simulator.run_for(4500ms);
  EXPECT_EQ(finished_count, kRankCount);
}

TEST_F(LockTest, MessagesThatArriveTogetherShareOneScanOfTheWaiters) {
  constexpr uint64_t kWaiterCount = 3000;
  ASSERT_OK(try_lock(0, make_lock(kWrite)));
  std::vector<decltype(start_blocking_lock(0, {}))> results;
  for (uint64_t owner = 0; owner < kWaiterCount; ++owner) {
    FileLock lock = make_lock(kWrite, {owner, owner + 1});
    lock.owner = owner;
    const size_t node = 1 + owner % 2;
    results.push_back(start(node, get_node(node).locks.set_lock(lock, &cancellations_[node])));
  }
  simulator.run_for(100ms);
  cancellations_[1].set();
  simulator.run_for(100ms);
  ASSERT_OK(try_lock(0, make_lock(kNone)));
  simulator.run_for(100ms);
  for (uint64_t owner = 0; owner < kWaiterCount; ++owner) {
    ASSERT_TRUE(*results[owner]);
    EXPECT_EQ(has_error(results[owner]->value(), EINTR), owner % 2 == 0);
  }
  EXPECT_LE(simulator.get_counter_total("lock_waiter_visit_count"), 50 * kWaiterCount);
}

TEST_F(LockTest, InterruptedRequestThatOnlyYieldsIsGranted) {
  ASSERT_OK(try_lock(0, make_lock(kRead)));
  start_blocking_lock(1, make_lock(kWrite));
  const auto reader = start_blocking_lock(2, make_lock(kRead));
  cancellations_[2].set();
  simulator.run_for(50ms);
  EXPECT_EQ(*reader, Status());
}

TEST_F(LockTest, DeadOwnerKeepsLockUntilRecovered) {
  ASSERT_OK(try_lock(0, make_lock(kRead)));
  const auto waiter = start_blocking_lock(1, make_lock(kWrite));
  const Incarnation owner = crash_and_fence(cluster.get_node(0));
  advance_member(owner, cluster::MemberState::kMetadataReplayed);
  EXPECT_FALSE(*waiter);
  advance_member(owner, cluster::MemberState::kRecovered);
  EXPECT_EQ(*waiter, Status());
}

// Each node has one process, whose owner id differs between files.
FileLock make_process_lock(size_t file_index, TokenMode mode = kWrite) {
  return {.inode = kLockedInode + file_index, .owner = 10 + file_index, .mode = mode, .process_key = 1};
}

TEST_F(LockTest, OnlyTheLatestRequestOfACycleFails) {
  for (size_t node = 0; node < kLockNodeCount; ++node) ASSERT_OK(try_lock(node, make_process_lock(node)));
  const auto first = start_blocking_lock(0, make_process_lock(1));
  const auto second = start_blocking_lock(1, make_process_lock(2));
  simulator.run_for(30s);
  const auto third = start_blocking_lock(2, make_process_lock(0));
  simulator.run_for(30s);
  ASSERT_TRUE(third->has_value());
  EXPECT_ERROR(EDEADLK, third->value());
  EXPECT_FALSE(*first || *second);
  ASSERT_OK(try_lock(2, make_process_lock(2, kNone)));
  simulator.run_for(1s);
  EXPECT_EQ(*second, Status());
}

TEST_F(LockTest, CycleOfUpgradesIsFoundAfterAFailover) {
  for (const size_t node : {0, 1}) ASSERT_OK(try_lock(node, make_process_lock(0, kRead)));
  const auto first = start_blocking_lock(0, make_process_lock(0));
  const auto second = start_blocking_lock(1, make_process_lock(0));
  const auto outside_cycle = start_blocking_lock(2, make_process_lock(0));
  advance_member(crash_and_fence(get_token_server(kLockedInode)), cluster::MemberState::kRecovered);
  simulator.run_for(30s);
  ASSERT_TRUE(second->has_value());
  EXPECT_ERROR(EDEADLK, second->value());
  EXPECT_FALSE(*first || *outside_cycle);
}

TEST_F(LockTest, CycleThroughALaterHolderFailsOnlyAfterTheOldestHasReleased) {
  for (const size_t node : {0, 2}) ASSERT_OK(try_lock(node, make_process_lock(0, kRead)));
  ASSERT_OK(try_lock(1, make_process_lock(1)));
  const auto first = start_blocking_lock(1, make_process_lock(0));
  const auto second = start_blocking_lock(2, make_process_lock(1));
  simulator.run_for(30s);
  EXPECT_FALSE(*first || *second);
  ASSERT_OK(try_lock(0, make_process_lock(0, kNone)));
  simulator.run_for(30s);
  ASSERT_TRUE(second->has_value());
  EXPECT_ERROR(EDEADLK, second->value());
}

// Releases the lock of `held` after the request, as a process does when it exits.
Task<Status> request_and_release(LockClient& locks, FileLock requested, FileLock held, Event& cancellation) {
  const Status status = co_await locks.set_lock(requested, &cancellation);
  held.mode = kNone;
  CO_RETURN_IF_ERROR(co_await locks.set_lock(held));
  co_return status;
}

TEST_F(LockTest, DeadlocksOfManyUpgradesEndWithoutFurtherTimers) {
  constexpr size_t kProcessCount = 90;
  const auto make_shared_lock = [](size_t index) {
    return FileLock{.inode = kLockedInode, .owner = index + 1, .mode = kRead, .process_key = index + 1};
  };
  for (size_t index = 0; index < kProcessCount; ++index)
    ASSERT_OK(try_lock(index % kLockNodeCount, make_shared_lock(index)));
  std::vector<std::shared_ptr<std::optional<Status>>> results;
  for (size_t step = 0; step < kProcessCount; ++step) {
    // The order of the requests differs from that of the holders.
    const size_t index = (7 * step + 11) % kProcessCount;
    const size_t node = index % kLockNodeCount;
    FileLock upgrade = make_shared_lock(index);
    upgrade.mode = kWrite;
    results.push_back(
        start(node, request_and_release(get_node(node).locks, upgrade, upgrade, cancellations_[node])));
    simulator.run_for(1ms);
  }
  simulator.run_for(1500ms);
  ASSERT_TRUE(std::ranges::all_of(results, [](const auto& result) { return result->has_value(); }));
  EXPECT_EQ(std::ranges::count_if(results, [](const auto& result) { return has_error(**result, EDEADLK); }),
            kProcessCount - 1);
}

TEST_F(LockTest, DeadlocksOfManyReadersWithOneWriterEndWithoutFurtherTimers) {
  constexpr size_t kReaderCount = 40;
  ASSERT_OK(try_lock(0, make_process_lock(1)));
  std::vector<FileLock> shared_locks;
  for (size_t index = 0; index < kReaderCount; ++index) {
    shared_locks.push_back(
        {.inode = kLockedInode, .owner = index + 1, .mode = kRead, .process_key = index + 1});
    ASSERT_OK(try_lock(1, shared_locks.back()));
  }
  const auto writer = start_blocking_lock(0, make_process_lock(0));
  for (const FileLock& held : shared_locks) {
    FileLock requested = held;
    ++requested.inode;
    start(1, request_and_release(get_node(1).locks, requested, held, cancellations_[1]));
  }
  simulator.run_for(1400ms);
  EXPECT_EQ(*writer, Status());
}

TEST_F(LockTest, RestartedRequestFindsItsCycleBeforeTheNextSignal) {
  for (const size_t node : {0, 1}) ASSERT_OK(try_lock(node, make_process_lock(node)));
  const auto first = start_blocking_lock(0, make_process_lock(1));
  const auto interrupted = start_blocking_lock(1, make_process_lock(0));
  cancellations_[1].set();
  simulator.run_for(50ms);
  EXPECT_ERROR(EINTR, interrupted->value());
  const auto restarted = start(1, get_node(1).locks.set_lock(make_process_lock(0), &cancellations_[2]));
  simulator.run_for(100ms);
  ASSERT_TRUE(restarted->has_value());
  EXPECT_ERROR(EDEADLK, restarted->value());
  EXPECT_FALSE(*first);
}

Task<> close_after_delay(Runtime& runtime, std::shared_ptr<bool> is_closed) {
  co_await runtime.sleep_for(1s);
  *is_closed = true;
}

TEST_F(LockTest, LockOfAClosedDescriptionIsNoConflict) {
  const auto is_closed = std::make_shared<bool>(false);
  FileLock lock = make_lock(kWrite);
  lock.is_closed = is_closed;
  ASSERT_OK(try_lock(0, lock));
  EXPECT_ERROR(EAGAIN, try_lock(1, make_lock(kWrite)));
  Runtime& runtime = get_node(0).context.environment.runtime;
  get_node(0).locks.set_close_receiver(
      [&runtime, is_closed] { return close_after_delay(runtime, is_closed); });
  EXPECT_OK(try_lock(1, make_lock(kWrite)));
}

TEST_F(LockTest, UnreachableDescriptionKeepsItsLock) {
  FileLock lock = make_lock(kWrite);
  lock.is_closed = std::make_shared<bool>(false);
  ASSERT_OK(try_lock(0, lock));
  simulator.get_network().isolate(get_node(0).context.server.get_address().host);
  EXPECT_ERROR(EAGAIN, try_lock(1, make_lock(kWrite)));
}

// The mode of each byte for each owner. Owner `index` is owner index % 2 of node index / 2.
class LockModel {
 public:
  static constexpr size_t kOwnerCount = 2 * kLockNodeCount;
  static constexpr uint64_t kFileSize = 48;

  bool has_conflict(size_t owner, const FileLock& lock) const {
    for (size_t other = 0; other < kOwnerCount; ++other) {
      for (uint64_t offset = lock.range.begin; offset < lock.range.end; ++offset) {
        if (other != owner && lock.mode != kNone && modes_[other][offset] > get_compatible_mode(lock.mode))
          return true;
      }
    }
    return false;
  }

  // True if `lock` is a maximal range of one mode of `owner`.
  bool has_exact_lock(size_t owner, const FileLock& lock) const {
    const auto& modes = modes_[owner];
    const auto has_mode = [&](TokenMode mode) { return mode == lock.mode; };
    return std::all_of(&modes[lock.range.begin], &modes[lock.range.end], has_mode) &&
           !has_mode(modes[lock.range.end]) &&
           (lock.range.begin == 0 || !has_mode(modes[lock.range.begin - 1]));
  }

  bool has_locks(size_t owner) const { return std::ranges::max(modes_[owner]) != kNone; }
  void set_lock(size_t owner, const FileLock& lock) {
    std::fill(&modes_[owner][lock.range.begin], &modes_[owner][lock.range.end], lock.mode);
  }

 private:
  std::array<std::array<TokenMode, kFileSize + 1>, kOwnerCount> modes_{};
};

void check_conflict(const LockModel& model, size_t owner, const FileLock& lock,
                    const std::optional<FileLock>& conflict) {
  ASSERT_EQ(conflict.has_value(), model.has_conflict(owner, lock));
  if (!conflict) return;
  EXPECT_TRUE(conflict->range.overlaps(lock.range) && are_conflicting(conflict->mode, lock.mode));
  bool is_in_model = false;
  for (size_t other = 0; other < LockModel::kOwnerCount; ++other) {
    is_in_model |= other != owner && model.has_exact_lock(other, *conflict) &&
                   conflict->process_id == (other / 2 == owner / 2 ? 100 + other : 0);
  }
  EXPECT_TRUE(is_in_model);
}

TEST(LockModelTest, MatchesModelAcrossConnectionResetsAndFailovers) {
  for (uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TokenCluster cluster(kLockNodeCount, seed);
    Simulator& simulator = cluster.simulator;
    LockModel model;
    for (int step = 1; step <= 600 && !HasFailure(); ++step) {
      simulator.get_network().get_options().reset_probability = 0.02;
      const size_t owner = simulator.get_random_below(LockModel::kOwnerCount);
      const uint64_t begin = simulator.get_random_below(LockModel::kFileSize);
      const FileLock lock{
          .inode = kLockedInode,
          .owner = owner % 2,
          .process_id = static_cast<uint32_t>(100 + owner),
          .mode = static_cast<TokenMode>(simulator.get_random_below(4) % 3),
          .range = {begin, std::min(begin + 1 + simulator.get_random_below(12), LockModel::kFileSize)}};
      LockClient& locks = cluster.get_node(owner / 2).locks;
      if (lock.mode != kNone)
        check_conflict(model, owner, lock, cluster.run(owner / 2, locks.find_conflict(lock)));

      // Every 200th request is sent while its server dies.
      MemberProcess* server = step % 200 == 100 ? &cluster.get_token_server(kLockedInode) : nullptr;
      const auto result = cluster.start(owner / 2, locks.set_lock(lock));
      if (server != nullptr) {
        simulator.get_network().get_options() = {};
        simulator.run_for(simulator.get_random_duration(0us, 400us));
        cluster.advance_member(cluster.crash_and_fence(*server), cluster::MemberState::kRecovered);
        server->get_process().restart();
        cluster.cluster.wait_until_ready();
      }
      ASSERT_TRUE(simulator.run_until([&] { return result->has_value(); }, 60s));
      const bool has_conflict = model.has_conflict(owner, lock);
      EXPECT_ERROR(has_conflict ? EAGAIN : 0, **result);
      if (!has_conflict) model.set_lock(owner, lock);
      EXPECT_EQ(locks.has_locks(kLockedInode, lock.family, lock.owner), model.has_locks(owner));
    }
  }
}

}  // namespace
}  // namespace gyrefs::token
