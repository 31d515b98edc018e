// Partitions between the nodes, all of which reach the managers and block servers.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster_scenario.h"
#include "proto/cluster.pb.h"

namespace gyrefs::cluster {
namespace {

class RackPartitionTest : public ClusterScenario {
 protected:
  static constexpr size_t kTotalNodeCount = 24;

  RackPartitionTest() {
    for (size_t count = kNodeCount; count < kTotalNodeCount; ++count) cluster_.add_node();
    cluster_.wait_until_ready();
    for (size_t index = 0; index < kTotalNodeCount; ++index)
      incarnations_.push_back(cluster_.get_node(index).get_incarnation());
  }

  void break_link(size_t first, size_t second) {
    get_network().partition(cluster_.get_node(first).get_host(), cluster_.get_node(second).get_host());
  }

  // The rack consists of the first `rack_size` nodes.
  void partition_rack(size_t rack_size) {
    for (size_t inside = 0; inside < rack_size; ++inside) {
      for (size_t outside = rack_size; outside < kTotalNodeCount; ++outside) break_link(inside, outside);
    }
  }

  // Calls `target` until that succeeds, or one of the two is expelled.
  void start_calls(size_t caller, size_t target) {
    cluster_.get_node(caller).get_context().environment.tasks->spawn(
        run_calls(cluster_.get_node(caller).get_membership(), incarnations_[target]));
  }

  std::vector<size_t> list_expelled_nodes() {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < kTotalNodeCount; ++index) {
      if (checker_.get_view().get_state(incarnations_[index]) >= MemberState::kFenced)
        indexes.push_back(index);
    }
    return indexes;
  }

 private:
  static Task<> run_calls(Membership& membership, Incarnation target) {
    proto::ProbeMemberRequest request;
    request.set_incarnation(target);
    while (membership.get_view().find_active_member(target) != nullptr) {
      if ((co_await membership.call_member<proto::ProbeMemberReply>(target, request)).ok()) break;
    }
  }

  std::vector<Incarnation> incarnations_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RackPartitionTest, testing::Range<uint64_t>(1, 5));

TEST_P(RackPartitionTest, OneReportExpelsTheWholeSmallerSide) {
  // The sides differ by only two nodes, and the caller is on either of them.
  partition_rack(11);
  GetParam() % 2 == 0 ? start_calls(0, 20) : start_calls(20, 0);
  checker_.run_for(9500ms);
  EXPECT_THAT(list_expelled_nodes(), testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10));
}

// Expected failure. See docs/known-issues.md.
TEST_P(RackPartitionTest, OneReportExpelsTheSmallerSideBesideANodeThatReachesBoth) {
  for (size_t inside = 0; inside < 8; ++inside) {
    for (size_t outside = 8; outside + 1 < kTotalNodeCount; ++outside) break_link(inside, outside);
  }
  start_calls(0, 20);
  checker_.run_for(15s);
  const std::vector<size_t> expelled_nodes = list_expelled_nodes();
  EXPECT_THAT(expelled_nodes, testing::Contains(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(expelled_nodes.size(), 8), "expelled_nodes");
}

TEST_P(RackPartitionTest, SmallerSideRejoinsOnlyOnceItsLinksWork) {
  partition_rack(3);
  for (size_t index = 0; index < 3; ++index) start_calls(index, 20 + index);
  checker_.run_for(2min);
  EXPECT_THAT(list_expelled_nodes(), testing::ElementsAre(0, 1, 2));
  for (size_t index = 0; index < 3; ++index) EXPECT_FALSE(cluster_.get_node(index).is_joined());
  get_network().heal_all();
  cluster_.wait_until_ready(5s);
  EXPECT_EQ(get_expulsion_count(), 3);
}

TEST_P(RackPartitionTest, PartitionOfSevenSecondsExpelsNobody) {
  partition_rack(8);
  start_calls(0, 20);
  checker_.run_for(7s);
  get_network().heal_all();
  checker_.run_for(20s);
  EXPECT_EQ(get_expulsion_count(), 0);
}

// Overload of the two ends looks like this.
TEST_P(RackPartitionTest, ConnectedNodesThatEachMissOneEndAreNotExpelled) {
  break_link(0, 1);
  for (size_t index = 2; index < kTotalNodeCount; ++index) break_link(index, index < 8 ? 1 : 0);
  start_calls(0, 1);
  checker_.run_for(20s);
  EXPECT_THAT(list_expelled_nodes(), testing::ElementsAre(0));
}

}  // namespace
}  // namespace gyrefs::cluster
