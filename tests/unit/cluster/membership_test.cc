#include "cluster/cluster_admin.h"
#include "cluster/token_shards.h"
#include "cluster_scenario.h"
#include "proto/cluster.pb.h"
#include "simulator/assertions.h"

namespace gyrefs::cluster {
namespace {

class MembershipTest : public ClusterScenario {
 protected:
  // Calls a method that every member serves.
  Task<Result<proto::ProbeMemberReply>> call_member(MemberProcess& caller, Incarnation target) {
    proto::ProbeMemberRequest request;
    request.set_incarnation(target);
    co_return co_await caller.get_membership().call_member<proto::ProbeMemberReply>(target, request);
  }

  Status run_call(MemberProcess& caller, Incarnation target) {
    return caller.get_process().run(call_member(caller, target)).status();
  }
};

class LongLeaseTest : public ClusterScenario {
 protected:
  LongLeaseTest() : ClusterScenario(/*lease_duration=*/10s) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, MembershipTest, kScenarioSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, LongLeaseTest, kScenarioSeeds);

TEST_P(MembershipTest, CrashedNodeIsFencedAfterItsLease) {
  const Incarnation incarnation = cluster_.get_node(0).get_incarnation();
  cluster_.get_node(0).get_process().crash(CrashKind::kPowerLoss);
  EXPECT_LT(measure_time_to_fence(incarnation), 4500ms);
  EXPECT_EQ(get_expulsion_count(), 1);
}

TEST_P(MembershipTest, DeadBlockServerIsMarkedDownAndDoesNotDelayFencing) {
  const Incarnation incarnation = cluster_.get_node(0).get_incarnation();
  const uint64_t boot_id = checker_.get_view().disks[1].boot_id;
  cluster_.get_node(0).get_process().crash();
  cluster_.get_block_server(1).crash(CrashKind::kPowerLoss);
  EXPECT_LT(checker_.run_until([&] { return !checker_.get_view().disks[1].is_up(); }, 60s), 3500ms);
  EXPECT_LT(measure_time_to_fence(incarnation), 9s);
  cluster_.get_block_server(1).restart();
  EXPECT_LT(checker_.run_until([&] { return checker_.get_view().disks[1].is_up(); }, 60s), 1s);
  EXPECT_NE(checker_.get_view().disks[1].boot_id, boot_id);
}

TEST_P(LongLeaseTest, FenceWaitsForTheLeaseOfAnUnreachableBlockServer) {
  const Incarnation incarnation = cluster_.get_node(0).get_incarnation();
  get_network().partition(get_leader().get_host(), cluster_.get_block_server(1).get_host());
  cluster_.get_node(0).leave();
  const Duration time_to_fence = measure_time_to_fence(incarnation);
  EXPECT_GT(time_to_fence, 4s);
  EXPECT_LT(time_to_fence, 6s);
}

TEST_P(MembershipTest, PausedNodeLosesItsLeaseAndRejoins) {
  MemberProcess& node = cluster_.get_node(0);
  const Incarnation incarnation = node.get_incarnation();
  node.get_process().pause();
  checker_.run_for(40s);
  EXPECT_FALSE(node.get_membership().has_lease());
  node.get_process().resume();
  EXPECT_LT(checker_.run_until([&] { return node.get_incarnation() > incarnation; }, 60s), 1s);
}

TEST_P(LongLeaseTest, ShortPausesExpelNobody) {
  for (const auto& process : simulator_.get_processes()) {
    process->pause();
    checker_.run_for(process->get_host().starts_with("node") ? 7s : 2s);
    process->resume();
    checker_.run_for(1s);
  }
  EXPECT_EQ(get_expulsion_count(), 0);
  EXPECT_EQ(simulator_.get_counter_total("probe_disk_down"), 0);
}

TEST_P(MembershipTest, PausesBelowTheDefaultTimeoutsExpelNobody) {
  for (const auto& process : simulator_.get_processes()) {
    process->pause();
    checker_.run_for(process->get_host().starts_with("node") ? 3500ms : 1500ms);
    process->resume();
    checker_.run_for(1s);
  }
  EXPECT_EQ(get_expulsion_count(), 0);
  EXPECT_EQ(simulator_.get_counter_total("probe_disk_down"), 0);
}

TEST_P(MembershipTest, LeaveSkipsTheLease) {
  for (MemberProcess* member : {&cluster_.get_node(0), &get_follower(), &get_leader()}) {
    const Incarnation incarnation = member->get_incarnation();
    member->leave();
    EXPECT_LT(measure_time_to_fence(incarnation), 1s);
    EXPECT_FALSE(member->is_joined());
  }
}

TEST_P(MembershipTest, CallMemberEndsWhenTheTargetIsExpelled) {
  MemberProcess& caller = cluster_.get_node(0);
  const Incarnation target = cluster_.get_node(1).get_incarnation();
  EXPECT_OK(run_call(caller, target));
  cluster_.get_node(1).get_process().pause();
  checker_.run_for(8s);
  EXPECT_ERROR(ClusterError::kUnreachable, run_call(caller, target));
  EXPECT_NE(caller.get_membership().get_view().get_state(target), MemberState::kActive);

  const TimePoint start_time = simulator_.get_time();
  EXPECT_ERROR(ClusterError::kUnreachable, run_call(caller, target));
  EXPECT_GT(simulator_.get_time(), start_time);
  EXPECT_ERROR(ClusterError::kUnreachable, run_call(caller, 1000));
}

TEST_P(MembershipTest, CallMemberWaitsForANewerView) {
  const Incarnation target = checker_.get_view().next_incarnation;
  cluster_.add_node();
  // The first attempt may arrive before the new member serves calls.
  const Status status = run_call(cluster_.get_node(0), target);
  EXPECT_NE(cluster_.get_node(0).get_membership().get_view().find_active_member(target), nullptr);
  EXPECT_TRUE(status.ok() || run_call(cluster_.get_node(0), target).ok());
}

TEST_P(MembershipTest, AdministratorFetchesTheViewAndExpelsAMember) {
  const Environment environment = simulator_.get_environment();
  rpc::RpcClient rpc(environment, kNoIncarnation);
  const Result<ClusterView> view = simulator_.run(fetch_cluster_view(environment, rpc));
  ASSERT_OK(view);
  EXPECT_EQ(*view, checker_.get_view());

  const Incarnation incarnation = cluster_.get_node(0).get_incarnation();
  EXPECT_OK(simulator_.run(expel_member(environment, rpc, incarnation, 1s)));
  EXPECT_LT(measure_time_to_fence(incarnation), 1s);
  EXPECT_ERROR(ENOENT, simulator_.run(expel_member(environment, rpc, 1000)));
  get_network().isolate(simulator_.get_driver().get_host());
  EXPECT_ERROR(ETIMEDOUT, simulator_.run(fetch_cluster_view(environment, rpc)));
}

TEST(ClusterStartTest, FreshClusterStartsWithinASecondAndSpreadsTheShardsOverTheStandbys) {
  Simulator simulator;
  ClusterFixture cluster(simulator);
  const TimePoint start_time = simulator.get_time();
  cluster.start();
  EXPECT_LT(simulator.get_time() - start_time, 1s);
  for (const auto& manager : cluster.get_members()) {
    const std::vector<TokenShard>& shards = manager->get_membership().get_view().token_shards;
    EXPECT_EQ(std::ranges::count(shards, manager->get_incarnation(), &TokenShard::server),
              manager.get() == cluster.find_leader() ? 0 : kTokenShardCount / 2);
  }
}

TEST(ClusterScaleTest, ManyNodesJoinInFewCommitsAndIdleCheaply) {
  constexpr uint64_t kNodeCount = 700;
  Simulator simulator;
  ClusterFixture cluster(simulator);
  cluster.start();
  for (uint64_t index = 0; index < kNodeCount; ++index) {
    cluster.add_node();
    simulator.run_for(1ms);
  }
  cluster.wait_until_ready(1s);
  EXPECT_LT(cluster.get_node(0).get_membership().get_view().epoch, kNodeCount / 4);

  simulator.run_for(10s);
  const uint64_t event_count = simulator.get_event_count();
  simulator.run_for(simulator.get_config().lease_duration);
  EXPECT_LT((simulator.get_event_count() - event_count) / kNodeCount, 120) << "events per node and lease";

  const Incarnation leader = cluster.find_leader()->get_incarnation();
  cluster.find_leader()->get_process().crash(CrashKind::kPowerLoss);
  cluster.wait_for_state(leader, MemberState::kFenced, 5s);
  EXPECT_EQ(simulator.get_counter_total("committed_expulsion_count"), 1);
}

}  // namespace
}  // namespace gyrefs::cluster
