#include "cluster_scenario.h"

namespace gyrefs::cluster {
namespace {

class PartialPartitionTest : public ClusterScenario {
 protected:
  std::vector<MemberProcess*> list_standby_managers() {
    std::vector<MemberProcess*> managers;
    for (size_t index = 0; index < kManagerCount; ++index) {
      if (&cluster_.get_manager(index) != &get_leader()) managers.push_back(&cluster_.get_manager(index));
    }
    return managers;
  }

  bool has_active_member(MemberProcess& process) {
    return checker_.get_view().find_active_member(process.get_incarnation()) != nullptr;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, PartialPartitionTest, kScenarioSeeds);

// The term receives one renewal from each node, and refuses it because of its old epoch.
TEST_P(PartialPartitionTest, NewLeaderWhoseRepliesReachNoNodeGivesUpItsRole) {
  // This one campaigns first.
  MemberProcess& successor = *list_standby_managers()[0];
  const uint64_t term_count = simulator_.get_counter_total("leader_term_count");
  get_leader().get_process().crash(CrashKind::kPowerLoss);
  ASSERT_LT(
      checker_.run_until([&] { return simulator_.get_counter_total("leader_term_count") > term_count; }, 10s),
      10s);
  for (size_t index = 0; index < kNodeCount; ++index)
    get_network().partition_one_way(successor.get_host(), cluster_.get_node(index).get_host());
  checker_.run_for(30s);
  EXPECT_NE(cluster_.find_leader(), &successor);
  for (size_t index = 0; index < kNodeCount; ++index) {
    MemberProcess& node = cluster_.get_node(index);
    EXPECT_TRUE(node.is_joined() && node.get_membership().has_lease()) << node.get_host();
  }
}

TEST_P(PartialPartitionTest, NewLeaderThatNoNodeReachesGivesUpItsRoleAndExpelsNoNode) {
  // This one campaigns first.
  MemberProcess& unreachable_manager = *list_standby_managers()[0];
  std::vector<Incarnation> incarnations;
  for (size_t index = 0; index < kNodeCount; ++index) {
    get_network().partition(cluster_.get_node(index).get_host(), unreachable_manager.get_host());
    incarnations.push_back(cluster_.get_node(index).get_incarnation());
  }
  get_leader().get_process().crash(CrashKind::kPowerLoss);
  ASSERT_LT(checker_.run_until([&] { return cluster_.find_leader() == &unreachable_manager; }, 30s), 30s);
  checker_.run_for(30s);
  EXPECT_NE(&get_leader(), &unreachable_manager);
  for (const Incarnation incarnation : incarnations)
    EXPECT_NE(checker_.get_view().find_active_member(incarnation), nullptr);
}

TEST_P(PartialPartitionTest, RolePassesTwoManagersThatNoNodeReaches) {
  MemberProcess* const reachable_manager = list_standby_managers().back();
  for (size_t manager = 0; manager < kManagerCount; ++manager) {
    if (&cluster_.get_manager(manager) == reachable_manager) continue;
    for (size_t node = 0; node < kNodeCount; ++node)
      get_network().partition(cluster_.get_node(node).get_host(), cluster_.get_manager(manager).get_host());
  }
  checker_.run_for(30s);
  EXPECT_EQ(cluster_.find_leader(), reachable_manager);
  for (size_t index = 0; index < kNodeCount; ++index)
    EXPECT_TRUE(has_active_member(cluster_.get_node(index)));
}

TEST_P(PartialPartitionTest, NodesThatReachOnlyAManagerWithoutDisksAreExpelled) {
  MemberProcess* const reachable_manager = list_standby_managers().back();
  for (DiskId disk = 0; disk < kDiskCount; ++disk)
    get_network().partition(reachable_manager->get_host(), cluster_.get_block_server(disk).get_host());
  for (size_t manager = 0; manager < kManagerCount; ++manager) {
    if (&cluster_.get_manager(manager) == reachable_manager) continue;
    for (const size_t node : {0, 1})
      get_network().partition(cluster_.get_node(node).get_host(), cluster_.get_manager(manager).get_host());
  }
  EXPECT_LT(measure_time_to_fence(cluster_.get_node(0).get_incarnation()), 30s);
}

TEST_P(PartialPartitionTest, LeaderThatReportsItselfHandsItsRoleOver) {
  MemberProcess& leader = get_leader();
  const Incarnation incarnation = leader.get_incarnation();
  leader.get_membership().report_stalled(incarnation);
  checker_.run_for(15s);
  EXPECT_NE(&get_leader(), &leader);
}

TEST_P(PartialPartitionTest, NodesJoinAlthoughNoneReachesTheLeader) {
  for (size_t index = 0; index < kNodeCount; ++index) {
    cluster_.get_node(index).get_process().crash(CrashKind::kPowerLoss);
    checker_.run_for(10s);
  }
  for (size_t index = 0; index < kNodeCount; ++index) {
    get_network().partition(cluster_.get_node(index).get_host(), get_leader().get_host());
    cluster_.get_node(index).get_process().restart();
  }
  checker_.run_for(30s);
  for (size_t index = 0; index < kNodeCount; ++index)
    EXPECT_TRUE(has_active_member(cluster_.get_node(index)));
}

TEST_P(PartialPartitionTest, TokenShardsEndAtTheManagerWhoseLinksWork) {
  const std::vector<MemberProcess*> managers = list_standby_managers();
  for (size_t index = 0; index < managers.size(); ++index)
    get_network().partition(cluster_.get_node(index).get_host(), managers[index]->get_host());
  // A node calls a manager only for its token shards. With one report at a time, the first manager has
  // rejoined when the second is expelled.
  repeat_for(60s, [&] {
    const ClusterView& view = checker_.get_view();
    for (size_t index = 0; index < managers.size(); ++index) {
      const Incarnation server = managers[index]->get_incarnation();
      if (std::ranges::count(view.token_shards, server, &TokenShard::server) == 0) continue;
      cluster_.get_node(index).get_membership().report_unreachable(server);
      break;
    }
  });
  const ClusterView& view = checker_.get_view();
  EXPECT_EQ(std::ranges::count(view.token_shards, view.leader, &TokenShard::server),
            view.token_shards.size());
  EXPECT_EQ(get_expulsion_count(), managers.size());
}

// Five disks with a fault_tolerance of 1. Disks 3 and 4 hold no vote.
class DiskPartitionTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.start();
    cluster_.add_node();
    cluster_.wait_until_ready();
    // This one campaigns first.
    successor_ = &cluster_.get_manager(cluster_.find_leader() == &cluster_.get_manager(0) ? 1 : 0);
  }
  void partition_from_successor(DiskId disk) {
    simulator_.get_network().partition(successor_->get_host(), cluster_.get_block_server(disk).get_host());
  }
  void crash_block_server(DiskId disk) { cluster_.get_block_server(disk).crash(CrashKind::kPowerLoss); }
  void expect_failover_result(bool is_successor_leader, size_t unavailable_disk_count) {
    cluster_.find_leader()->get_process().crash(CrashKind::kPowerLoss);
    simulator_.run_for(2min);
    const MemberProcess* leader = cluster_.find_leader();
    ASSERT_NE(leader, nullptr);
    EXPECT_EQ(leader == successor_, is_successor_leader);
    EXPECT_EQ(leader->get_membership().get_view().list_unavailable_disks().size(), unavailable_disk_count);
  }

  Simulator simulator_{1};
  ClusterFixture cluster_{simulator_, {.block_server_count = 5, .removes_fenced_members = true}};
  MemberProcess* successor_ = nullptr;
};

TEST_F(DiskPartitionTest, NewLeaderWithoutTwoFailureGroupsGivesUpItsRole) {
  for (const DiskId disk : {3, 4}) partition_from_successor(disk);
  expect_failover_result(/*is_successor_leader=*/false, /*unavailable_disk_count=*/0);
}

TEST_F(DiskPartitionTest, NewLeaderWithoutTwoFailureGroupsAndStandbyManagersGivesUpItsRole) {
  MemberProcess* const old_leader = cluster_.find_leader();
  old_leader->get_process().crash(CrashKind::kPowerLoss);
  for (const DiskId disk : {3, 4}) partition_from_successor(disk);
  for (size_t index = 0; index < 3; ++index) {
    if (&cluster_.get_manager(index) != successor_)
      simulator_.get_network().partition(successor_->get_host(), cluster_.get_manager(index).get_host());
  }
  ASSERT_TRUE(simulator_.run_until([&] { return cluster_.find_leader() == successor_; }, 10s));
  simulator_.run_for(10s);
  const MemberProcess* leader = cluster_.find_leader();
  ASSERT_NE(leader, nullptr);
  EXPECT_NE(leader, successor_);
  EXPECT_TRUE(leader->get_membership().get_view().list_unavailable_disks().empty());
}

TEST_F(DiskPartitionTest, LastManagerOffersItsRoleOnceIfDisksHaveDiedWithTheOthers) {
  for (const DiskId disk : {3, 4}) crash_block_server(disk);
  for (size_t index = 0; index < 3; ++index) {
    if (&cluster_.get_manager(index) != successor_)
      cluster_.get_manager(index).get_process().crash(CrashKind::kPowerLoss);
  }
  simulator_.run_for(5min);
  EXPECT_EQ(cluster_.find_leader(), successor_);
  EXPECT_EQ(simulator_.get_counter_total("probe_leader_isolated"), 1);
}

TEST_F(DiskPartitionTest, DeadDiskCountsTowardTheHandover) {
  partition_from_successor(3);
  crash_block_server(4);
  expect_failover_result(/*is_successor_leader=*/false, /*unavailable_disk_count=*/1);
}

TEST_F(DiskPartitionTest, RebuiltDiskCountsTowardTheHandoverOnlyWhileItHasShards) {
  crash_block_server(4);
  simulator_.run_for(3min);
  ASSERT_EQ(cluster_.find_leader()->get_membership().get_view().disk_table.count_replicas(4), 0);
  partition_from_successor(3);
  expect_failover_result(/*is_successor_leader=*/true, /*unavailable_disk_count=*/2);
  ClusterManager& manager = *successor_->get_context().cluster_manager;
  manager.set_unused_disk_predicate([](DiskId disk) { return disk == 4; });
  simulator_.run_for(1min);
  EXPECT_EQ(simulator_.get_counter_total("probe_leader_isolated"), 0);
  manager.set_unused_disk_predicate([](DiskId) { return false; });
  simulator_.run_for(20s);
  EXPECT_EQ(simulator_.get_counter_total("probe_leader_isolated"), 1);
}

TEST_F(DiskPartitionTest, PartitionWithinTheFaultToleranceCausesNoHandover) {
  partition_from_successor(3);
  expect_failover_result(/*is_successor_leader=*/true, /*unavailable_disk_count=*/1);
}

TEST_F(DiskPartitionTest, DeadDisksCauseNoHandover) {
  for (const DiskId disk : {3, 4}) crash_block_server(disk);
  expect_failover_result(/*is_successor_leader=*/true, /*unavailable_disk_count=*/2);
}

}  // namespace
}  // namespace gyrefs::cluster
