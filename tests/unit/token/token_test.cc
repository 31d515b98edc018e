#include <gmock/gmock.h>

#include "proto/token.pb.h"
#include "simulator/assertions.h"
#include "token/waiter_list.h"
#include "token_cluster.h"

namespace gyrefs::token {
namespace {

using enum TokenMode;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr InodeId kInode = 7;
constexpr TokenKey kData{kInode, TokenKind::kData};
constexpr TokenKey kOpen{kInode, TokenKind::kOpen};
constexpr TokenKey kMetanode{kInode, TokenKind::kMetanode};

class TokenTest : public testing::Test, public TokenCluster {
 protected:
  TokenTest() : TokenCluster(3) {}
  void TearDown() override { EXPECT_THAT(checker.get_violations(), IsEmpty()); }

  TokenClient& get_tokens(size_t node) { return get_node(node).tokens; }
  TokenPin acquire_pin(size_t node, TokenKey key, TokenMode mode, Range range = kWholeRange) {
    return run(node, get_tokens(node).acquire(key, mode, range));
  }
  auto start_acquire(size_t node, TokenKey key, TokenMode mode, Range range = kWholeRange) {
    auto result = start(node, get_tokens(node).acquire(key, mode, range));
    simulator.run_for(50ms);
    return result;
  }
  std::vector<WaiterDescription> list_waiters() {
    cluster::Membership& membership = get_node(2).context.membership;
    return run(2, list_token_waiters(membership.get_rpc_client(), membership.get_view())).value();
  }
};

TEST_F(TokenTest, LoneWriterGetsWholeFileInOneRoundTrip) {
  acquire_pin(0, {kInode, TokenKind::kAttributes}, kRead);
  simulator.run_for(10ms);
  simulator.get_network().get_options() = {.minimum_latency = 10ms, .maximum_latency = 10ms};
  const TimePoint start_time = simulator.get_time();
  acquire_pin(0, kData, kWrite, {10, 20});
  EXPECT_LT(simulator.get_time() - start_time, 25ms);
  EXPECT_EQ(get_tokens(0).get_held_range(kData, kWrite, 5), kWholeRange);
  acquire_pin(0, kData, kWrite, {1000, 2000});
  EXPECT_EQ(get_node(0).get_counter("token_request_count"), 2);
}

TEST_F(TokenTest, ReaderDowngradesWriter) {
  acquire_pin(0, kData, kWrite, {0, 10});
  acquire_pin(1, kData, kRead, {0, 10});
  EXPECT_TRUE(get_tokens(0).try_pin(kData, kRead));
  EXPECT_FALSE(get_tokens(0).try_pin(kData, kWrite, {0, 1}));
  EXPECT_TRUE(get_tokens(1).try_pin(kData, kRead));
}

// With work in the third power of their number, these requests take hours.
TEST_F(TokenTest, ThousandsOfRequestsOfOneNodeWaitForDisjointRanges) {
  constexpr uint64_t kRequestCount = 8000;
  TokenPin pin = acquire_pin(0, kData, kWrite);
  uint64_t grant_count = 0;
  const auto read_range = [&](Range range) -> Task<Status> {
    const TokenPin read_pin = co_await get_tokens(1).acquire(kData, kRead, range);
    ++grant_count;
    co_return Status();
  };
  for (uint64_t index = 0; index < kRequestCount; ++index) start(1, read_range({2 * index, 2 * index + 1}));
  simulator.run_for(50ms);
  EXPECT_EQ(grant_count, 0);
  pin.reset();
  simulator.run_for(1s);
  EXPECT_EQ(grant_count, kRequestCount);
}

TEST_F(TokenTest, WideRevokeDoesNotWaitForUnrelatedPin) {
  TokenPin pin = acquire_pin(0, kData, kWrite, {0, 10});
  EXPECT_TRUE(*start_acquire(1, kData, kWrite, {10, 20}));
  const auto overlapping = start_acquire(2, kData, kWrite, {9, 10});
  EXPECT_FALSE(*overlapping);
  pin.reset();
  simulator.run_for(50ms);
  EXPECT_TRUE(*overlapping);
  EXPECT_EQ(get_node(0).get_counter("revoke_count"), 1);
}

TEST_F(TokenTest, WaiterBlocksOnlyLaterConflictingRequests) {
  TokenPin pin = acquire_pin(0, kData, kRead, {0, 10});
  const auto writer = start_acquire(1, kData, kWrite, {5, 20});
  const auto later_reader = start_acquire(2, kData, kRead, {15, 16});
  EXPECT_TRUE(*start_acquire(2, kData, kWrite, {20, 30}));
  EXPECT_FALSE(*later_reader);
  pin.reset();
  simulator.run_for(50ms);
  ASSERT_TRUE(*writer);
  EXPECT_FALSE(*later_reader);
  writer->reset();
  simulator.run_for(50ms);
  EXPECT_TRUE(*later_reader);
}

TEST_F(TokenTest, TwoReadersUpgradeWithOneRequestEach) {
  for (const size_t node : {0, 1}) acquire_pin(node, kData, kRead);
  const auto first = start(0, get_tokens(0).acquire(kData, kWrite));
  const auto second = start_acquire(1, kData, kWrite);
  ASSERT_NE(first->has_value(), second->has_value());
  const auto loser = *first ? second : first;
  (*first ? first : second)->reset();
  simulator.run_for(50ms);
  EXPECT_TRUE(*loser);
  EXPECT_EQ(simulator.get_counter_total("token_request_count"), 4);
}

TEST_F(TokenTest, LocalPinsAreGrantedInArrivalOrder) {
  TokenPin pin = acquire_pin(0, kData, kRead, {0, 10});
  const auto writer = start_acquire(0, kData, kWrite, {0, 10});
  const auto reader = start_acquire(0, kData, kRead, {0, 10});
  EXPECT_FALSE(*writer || *reader || get_tokens(0).try_pin(kData, kRead, {0, 10}));
  pin.reset();
  simulator.run_for(50ms);
  EXPECT_TRUE(*writer);
  EXPECT_FALSE(*reader);
}

TEST_F(TokenTest, DestroyedAcquireLeavesServerQueue) {
  const TokenPin pin = acquire_pin(0, kData, kWrite);
  Runtime& runtime = get_node(1).context.environment.runtime;
  const auto result = start(1, run_with_timeout(runtime, 1s, get_tokens(1).acquire(kData, kRead, {3, 4})));
  simulator.run_for(500ms);
  const auto waiters = list_waiters();
  ASSERT_EQ(waiters.size(), 1);
  EXPECT_EQ(waiters[0].requester, get_node(1).get_incarnation());
  EXPECT_EQ(waiters[0].request.get_key(), kData);
  EXPECT_EQ(waiters[0].request.range, (Range{3, 4}));
  EXPECT_GT(waiters[0].wait_time, 400ms);
  EXPECT_THAT(waiters[0].holders, ElementsAre(get_node(0).get_incarnation()));
  simulator.run_for(1s);
  EXPECT_FALSE(result->value());
  EXPECT_THAT(list_waiters(), IsEmpty());
}

TEST_F(TokenTest, ReleaseCoversScatteredRangesWithOneCall) {
  acquire_pin(1, kData, kWrite, {0, 1});
  for (uint64_t offset = 10; offset < 100; offset += 10) acquire_pin(0, kData, kWrite, {offset, offset + 5});
  EXPECT_EQ(get_tokens(0).get_range_count(kData), 9);
  run(0, get_tokens(0).release(kData));
  ASSERT_EQ(get_node(0).revoke_history.size(), 1);
  EXPECT_EQ(get_node(0).revoke_history[0].range, (Range{10, 95}));
  EXPECT_EQ(get_tokens(0).get_range_count(kData), 0);
  simulator.run_for(50ms);
  EXPECT_THAT(run(1, get_tokens(1).list_holders(kData, kWrite)), IsEmpty());
}

TEST_F(TokenTest, ListsHoldersOfModeAboveOffset) {
  acquire_pin(0, kData, kWrite, {0, 1});
  acquire_pin(1, kData, kWrite, {20, 30});
  acquire_pin(0, kData, kWrite, {40, 50});
  acquire_pin(2, kData, kWrite, {5, 10});
  acquire_pin(2, kData, kRead, {60, 70});
  EXPECT_THAT(run(2, get_tokens(2).list_holders(kData, kWrite, 10)),
              testing::UnorderedElementsAre(get_node(0).get_incarnation(), get_node(1).get_incarnation()));
  EXPECT_THAT(run(2, get_tokens(2).list_holders(kData, kRead, 30)),
              testing::UnorderedElementsAre(get_node(0).get_incarnation(), get_node(2).get_incarnation()));
}

TEST_F(TokenTest, UncontendedAcquireNeverRevokes) {
  acquire_pin(0, kData, kWrite, {0, 10});
  EXPECT_FALSE(run(1, get_tokens(1).acquire_if_uncontended(kData, kRead, {50, kInfinity})));
  EXPECT_EQ(get_node(0).get_counter("revoke_count"), 0);
  acquire_pin(2, kData, kWrite, {10, 20});
  EXPECT_FALSE(run(1, get_tokens(1).acquire_if_uncontended(kData, kRead, {50, kInfinity})));
  simulator.run_for(6s);
  EXPECT_TRUE(run(1, get_tokens(1).acquire_if_uncontended(kData, kRead, {50, kInfinity})));
}

TEST_F(TokenTest, UnpinnedAcquireGivesUpOnPinsAndDeadHolders) {
  TokenPin pin = acquire_pin(0, kOpen, kRead);
  EXPECT_FALSE(run(0, get_tokens(0).acquire_if_unpinned(kOpen, kWrite)));
  EXPECT_FALSE(run(1, get_tokens(1).acquire_if_unpinned(kOpen, kWrite)));
  EXPECT_TRUE(get_tokens(0).try_pin(kOpen, kRead));
  pin.reset();
  EXPECT_TRUE(run(1, get_tokens(1).acquire_if_unpinned(kOpen, kWrite)));
  cluster.get_node(1).get_process().crash();
  EXPECT_FALSE(run(2, get_tokens(2).acquire_if_unpinned(kOpen, kWrite)));
}

TEST_F(TokenTest, LocatesMetanodeWithoutRevoking) {
  const Incarnation first = get_node(0).get_incarnation();
  EXPECT_EQ(run(0, get_tokens(0).locate_metanode(kInode)), first);
  EXPECT_EQ(run(1, get_tokens(1).locate_metanode(kInode)), first);
  std::optional<TokenPin> pin = get_tokens(0).try_pin(kMetanode, kWrite);
  ASSERT_TRUE(pin && get_tokens(0).try_pin(kMetanode, kWrite));
  start_acquire(1, kMetanode, kWrite);
  const auto located = start(2, get_tokens(2).locate_metanode(kInode));
  simulator.run_for(50ms);
  EXPECT_FALSE(*located);
  pin.reset();
  simulator.run_for(50ms);
  EXPECT_EQ(*located, get_node(1).get_incarnation());
}

TEST_F(TokenTest, RebuiltShardKeepsClaimedTokens) {
  TokenPin pin = acquire_pin(0, kData, kWrite, {0, 10});
  const auto waiter = start_acquire(1, kData, kWrite, {0, 10});
  advance_member(crash_and_fence(get_token_server(kInode)), cluster::MemberState::kRecovered);
  EXPECT_FALSE(*waiter);
  pin.reset();
  simulator.run_for(50ms);
  EXPECT_TRUE(*waiter);
}

// The parameter selects whether the token server dies together with the holder.
class DeadHolderTest : public TokenTest, public testing::WithParamInterface<bool> {};

TEST_P(DeadHolderTest, ReleasesTokensAtTheirRecoverySteps) {
  acquire_pin(0, kData, kWrite, {0, 10});
  acquire_pin(0, kMetanode, kWrite);
  const Incarnation holder = get_node(0).get_incarnation();
  cluster.get_node(0).get_process().crash();
  if (GetParam()) advance_member(crash_and_fence(get_token_server(kInode)), cluster::MemberState::kRecovered);
  cluster.wait_for_state(holder, cluster::MemberState::kFenced);

  const auto data = start_acquire(1, kData, kRead, {0, 10});
  const auto writers = start(2, get_tokens(2).list_holders(kData, kWrite));
  const auto metanode = start(2, get_tokens(2).locate_metanode(kInode));
  simulator.run_for(1s);
  EXPECT_FALSE(*data || *metanode);
  EXPECT_EQ(list_waiters().size(), 2);
  advance_member(holder, cluster::MemberState::kMetadataReplayed);
  EXPECT_EQ(*metanode, get_node(2).get_incarnation());
  EXPECT_FALSE(*data);
  // A rebuilt shard does not know the dead writer, so it must not answer yet.
  EXPECT_EQ(writers->value_or(std::set<Incarnation>()).size(), GetParam() ? 0 : 1);
  EXPECT_NE(writers->has_value(), GetParam());
  advance_member(holder, cluster::MemberState::kRecovered);
  EXPECT_TRUE(*data && *writers);
}

INSTANTIATE_TEST_SUITE_P(TokenServerCrash, DeadHolderTest, testing::Bool());

TEST_F(TokenTest, ReportsStalledHolderUnlessItWaitsForAnotherProcess) {
  acquire_pin(0, kData, kWrite);
  get_node(0).flush = [](TokenKey) -> Task<> { co_await wait_forever(); };
  const Incarnation holder = get_node(0).get_incarnation();
  auto remote_wait = get_tokens(0).begin_remote_wait();
  start_acquire(1, kData, kWrite);
  simulator.run_for(90s);
  remote_wait.reset();
  simulator.run_for(15s);
  EXPECT_EQ(simulator.get_counter_total("probe_token_holder_stalled"), 0);
  cluster.wait_for_state(holder, cluster::MemberState::kExpelled, 20s);
}

TEST_F(TokenTest, RejectsMalformedBatches) {
  cluster::Membership& membership = get_node(0).context.membership;
  const auto send_batch = [&](const proto::LockClientBatch& request) {
    return run(0, membership.call_member<proto::LockServerBatch>(get_token_server(kInode).get_incarnation(),
                                                                 request));
  };
  proto::LockClientBatch request;
  request.mutable_batch()->set_received_count(1000);
  EXPECT_ERROR(EINVAL, send_batch(request));
  request.Clear();
  request.mutable_batch()->set_first_sequence(1000);
  EXPECT_ERROR(EINVAL, send_batch(request));
  request.Clear();
  for (int index = 0; index < 100; ++index) request.mutable_batch()->add_messages()->set_type(256);
  EXPECT_ERROR(EINVAL, send_batch(request));
  EXPECT_OK(run(0, get_node(0).locks.set_lock({.inode = kInode, .mode = kWrite})));
}

}  // namespace
}  // namespace gyrefs::token
