#include <gmock/gmock.h>

#include "simulator/assertions.h"
#include "token/message_streams.h"
#include "token_cluster.h"

namespace gyrefs::token {
namespace {

class TokenFailoverTest : public testing::Test, public TokenCluster {
 protected:
  static constexpr InodeId kFile = 7;

  TokenFailoverTest() : TokenCluster(3) {}
};

TEST_F(TokenFailoverTest, NewServerWaitsForARevokeThatIsInProgress) {
  constexpr TokenKey kKey{kFile, TokenKind::kData};
  run(0, get_node(0).tokens.acquire(kKey, TokenMode::kWrite));
  Event flush_finished;
  get_node(0).flush = [&](TokenKey) { return flush_finished.wait(); };
  const auto pin = start(1, get_node(1).tokens.acquire(kKey, TokenMode::kWrite));
  simulator.run_for(100ms);
  advance_member(crash_and_fence(get_token_server(kFile)), cluster::MemberState::kRecovered);
  EXPECT_FALSE(pin->has_value());
  flush_finished.set();
  simulator.run_for(100ms);
  EXPECT_TRUE(pin->has_value());
}

// The new server has no claim for a lock that the previous one grants late, and may grant it to another node.
TEST_F(TokenFailoverTest, GrantOfThePreviousServerIsIgnored) {
  FileLock lock{.inode = kFile, .owner = 1, .mode = TokenMode::kWrite, .range = kWholeRange};
  ASSERT_OK(run(0, get_node(0).locks.set_lock(lock)));
  Event cancellation;
  const auto status = start(1, get_node(1).locks.set_lock(lock, &cancellation));
  simulator.run_for(100ms);

  // Node 2 acts as a new server whose announcement precedes the view that expels the previous one.
  const MemberContext& context = get_node(2).context;
  const cluster::ClusterView& view = context.membership.get_view();
  std::vector<MessageType> received_types;
  MessageStreams new_server(
      context.environment, context.membership, context.server, StreamEndpoint::kLockServer,
      [&](Incarnation, const TokenMessage& message) { received_types.push_back(message.type); });
  new_server.send(get_node(1).get_incarnation(),
                  {.type = MessageType::kSynchronize,
                   .shard_index = static_cast<uint32_t>(get_shard_index(kFile, view.token_shards.size())),
                   .shard_epoch = view.epoch + 1});
  simulator.run_for(100ms);
  ASSERT_THAT(received_types, testing::ElementsAre(MessageType::kAcquire, MessageType::kSynchronized));

  lock.mode = TokenMode::kNone;
  ASSERT_OK(run(0, get_node(0).locks.set_lock(lock)));
  simulator.run_for(100ms);
  EXPECT_FALSE(status->has_value());
}

}  // namespace
}  // namespace gyrefs::token
