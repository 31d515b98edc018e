#include "cluster_scenario.h"

namespace gyrefs::cluster {
namespace {

class FailoverTest : public ClusterScenario {
 protected:
  // Returns every process of the cluster whose host starts with `prefix`.
  std::vector<SimulatedProcess*> get_processes(std::string_view prefix) {
    std::vector<SimulatedProcess*> processes;
    for (const auto& process : simulator_.get_processes()) {
      if (process.get() != &simulator_.get_driver() && process->get_host().starts_with(prefix)) {
        processes.push_back(process.get());
      }
    }
    return processes;
  }

  std::vector<Incarnation> get_node_incarnations() {
    std::vector<Incarnation> incarnations(kNodeCount);
    for (size_t index = 0; index < kNodeCount; ++index)
      incarnations[index] = cluster_.get_node(index).get_incarnation();
    return incarnations;
  }

  // Runs long enough for any expulsion, and expects a ready cluster with the same nodes.
  void expect_nodes_survive() {
    const std::vector<Incarnation> incarnations = get_node_incarnations();
    checker_.run_for(30s);
    cluster_.wait_until_ready(1s);
    EXPECT_EQ(get_node_incarnations(), incarnations);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, FailoverTest, kScenarioSeeds);

TEST_P(FailoverTest, NodesKeepTheirLeasesWhenTheLeaderDies) {
  const Incarnation leader = get_leader().get_incarnation();
  get_leader().get_process().crash(GetParam() % 2 == 0 ? CrashKind::kKill : CrashKind::kPowerLoss);
  const auto has_lapsed = [&] { return !cluster_.get_node(0).get_membership().has_lease(); };
  EXPECT_EQ(checker_.run_until(has_lapsed, 4500ms), Duration::max());
  EXPECT_GE(checker_.get_view().get_state(leader), MemberState::kFenced);
  EXPECT_EQ(checker_.run_until(has_lapsed, 20s), Duration::max());
  EXPECT_EQ(get_expulsion_count(), 1);
  EXPECT_EQ(simulator_.get_counter_total("probe_disk_down"), 0);
  EXPECT_EQ(simulator_.get_counter_total("probe_complete_view_sent"), 0);
}

TEST_P(FailoverTest, LeaderAndNodeDieTogether) {
  const Incarnation node = cluster_.get_node(0).get_incarnation();
  cluster_.get_node(0).get_process().crash(CrashKind::kPowerLoss);
  checker_.run_for(simulator_.get_random_duration(0s, 8s));
  get_leader().get_process().crash(CrashKind::kPowerLoss);
  EXPECT_LT(measure_time_to_fence(node), 7s);
}

TEST_P(FailoverTest, MachineWithALeaderANodeAndABlockServerIsFencedWithinFiveSeconds) {
  const Incarnation node = cluster_.get_node(0).get_incarnation();
  for (SimulatedProcess* process : {&cluster_.get_node(0).get_process(), &get_leader().get_process(),
                                    get_processes("block-server").front()})
    process->crash(CrashKind::kPowerLoss);
  EXPECT_LT(measure_time_to_fence(node), 5s);
  checker_.run_for(30s);
  EXPECT_EQ(get_expulsion_count(), 2);
}

TEST_P(FailoverTest, StandbyThatDiesWithTheLeaderIsFencedWithinFiveSeconds) {
  const Incarnation leader = get_leader().get_incarnation();
  const Incarnation standby = get_follower().get_incarnation();
  for (MemberProcess* manager : {&get_follower(), &get_leader()})
    manager->get_process().crash(CrashKind::kPowerLoss);
  EXPECT_LT(measure_time_to_fence(standby), 5s);
  EXPECT_GE(checker_.get_view().get_state(leader), MemberState::kFenced);
  checker_.run_for(30s);
  EXPECT_EQ(get_expulsion_count(), 2);
}

// The leader renews the node's lease until the end of its own.
TEST_P(FailoverTest, NodeOnTheSideOfAnIsolatedLeaderLosesItsLeaseBeforeItsExpulsion) {
  const Incarnation node = cluster_.get_node(0).get_incarnation();
  const std::array side{get_leader().get_host(), cluster_.get_node(0).get_host()};
  for (SimulatedProcess* process : get_processes("")) {
    if (std::ranges::count(side, process->get_host()) > 0) continue;
    for (const std::string& host : side) get_network().partition(host, process->get_host());
  }
  EXPECT_LT(measure_time_to_fence(node), 5s);
}

TEST_P(FailoverTest, NodeThatHasMissedTheLastCommitOfTheLeaderGetsOnlyDeltas) {
  const Epoch epoch = checker_.get_view().epoch;
  get_network().partition(get_leader().get_host(), cluster_.get_node(0).get_host());
  cluster_.add_node();
  ASSERT_LT(checker_.run_until([&] { return checker_.get_view().epoch > epoch; }, 1s), 1s);
  get_leader().get_process().crash(CrashKind::kPowerLoss);
  checker_.run_for(10s);
  EXPECT_EQ(cluster_.get_node(0).get_membership().get_view().leader, get_leader().get_incarnation());
  EXPECT_EQ(simulator_.get_counter_total("probe_complete_view_sent"), 0);
}

TEST_P(FailoverTest, PausedLeaderIsReplacedAndRejoins) {
  MemberProcess& leader = get_leader();
  const Incarnation incarnation = leader.get_incarnation();
  leader.get_process().pause();
  EXPECT_LT(measure_time_to_fence(incarnation), 5s);
  checker_.run_for(20s);
  leader.get_process().resume();
  expect_nodes_survive();
  EXPECT_GT(leader.get_incarnation(), incarnation);
  EXPECT_EQ(get_expulsion_count(), 1);
}

TEST_P(FailoverTest, RestartedManagerReplacesItsOldIncarnationQuickly) {
  for (MemberProcess* manager : {&get_follower(), &get_leader()}) {
    const Incarnation incarnation = manager->get_incarnation();
    manager->get_process().crash();
    manager->get_process().restart();
    EXPECT_LT(measure_time_to_fence(incarnation), 4500ms);
    cluster_.wait_until_ready(1s);
  }
}

TEST_P(FailoverTest, RestartOfAllBlockServersExpelsNobody) {
  for (const Duration outage : {0s, 30s}) {
    for (SimulatedProcess* process : get_processes("block-server")) process->crash(CrashKind::kPowerLoss);
    checker_.run_for(outage);
    for (SimulatedProcess* process : get_processes("block-server")) process->restart();
    expect_nodes_survive();
  }
  EXPECT_EQ(get_expulsion_count(), 0);
}

TEST_P(FailoverTest, PauseOfAllBlockServersOrAllManagersExpelsNobody) {
  for (const char* prefix : {"block-server", "manager", ""}) {
    for (SimulatedProcess* process : get_processes(prefix)) process->pause();
    checker_.run_for(simulator_.get_random_duration(3s, 40s));
    for (SimulatedProcess* process : get_processes(prefix)) process->resume();
    expect_nodes_survive();
    EXPECT_EQ(get_expulsion_count(), 0) << prefix;
  }
}

TEST_P(FailoverTest, CrashOfAllManagersExpelsNoNode) {
  for (SimulatedProcess* process : get_processes("manager")) process->crash();
  checker_.run_for(30s);
  EXPECT_FALSE(cluster_.get_node(0).get_membership().has_lease());
  cluster_.get_manager(2).get_process().restart();
  expect_nodes_survive();
}

TEST_P(FailoverTest, LeaderThatReachesOnlyTheBlockServersExpelsNoNode) {
  MemberProcess& leader = get_leader();
  const Incarnation incarnation = leader.get_incarnation();
  const std::vector<Incarnation> nodes = get_node_incarnations();
  for (const auto& member : cluster_.get_members()) {
    if (member.get() != &leader) get_network().partition(leader.get_host(), member->get_host());
  }
  EXPECT_LT(measure_time_to_fence(incarnation), 14s);
  checker_.run_for(30s);
  EXPECT_EQ(get_node_incarnations(), nodes);
}

TEST_P(FailoverTest, StartAfterACleanShutdownIsQuick) {
  for (size_t index = 0; index < kNodeCount; ++index) cluster_.get_node(index).leave();
  checker_.run_for(100ms);
  for (size_t index = 0; index < kManagerCount; ++index) cluster_.get_manager(index).leave();
  const auto is_stopped = [&] {
    return std::ranges::none_of(cluster_.get_members(), &MemberProcess::is_joined);
  };
  EXPECT_LT(checker_.run_until(is_stopped, 60s), 1500ms);

  const Incarnation last_incarnation = checker_.get_view().next_incarnation - 1;
  for (SimulatedProcess* process : get_processes("")) process->crash();
  for (SimulatedProcess* process : get_processes("")) process->restart();
  cluster_.wait_until_ready(1s);
  for (Incarnation incarnation = 1; incarnation <= last_incarnation; ++incarnation) {
    EXPECT_LT(measure_time_to_fence(incarnation), 100ms);
  }
}

TEST_P(FailoverTest, JoinThatAStandbyStillHoldsAddsNoMemberAfterAResignation) {
  MemberProcess& node = cluster_.add_node();
  ASSERT_LT(checker_.run_until([&] { return node.is_joined(); }, 1s), 200ms);
  const Incarnation next_incarnation = checker_.get_view().next_incarnation;
  node.leave();
  checker_.run_for(100ms);
  get_leader().leave();
  checker_.run_for(10s);
  EXPECT_EQ(checker_.get_view().next_incarnation, next_incarnation);
}

TEST_P(FailoverTest, StartAfterACrashOfEverythingFencesAllOldIncarnations) {
  const Incarnation node = cluster_.get_node(0).get_incarnation();
  for (SimulatedProcess* process : get_processes("")) process->crash(CrashKind::kPowerLoss);
  for (SimulatedProcess* process : get_processes("")) process->restart();
  EXPECT_LT(measure_time_to_fence(node), 16s);
  cluster_.wait_until_ready(1s);
  EXPECT_EQ(get_expulsion_count(), kManagerCount + kNodeCount);
}

TEST_P(FailoverTest, LeaderCommitsNeverReturnToAFollower) {
  const MemberContext& follower = get_follower().get_context();
  const std::optional<Epoch> epoch = get_follower().get_process().run(
      run_with_timeout(follower.environment.runtime, 20s,
                       follower.cluster_manager->allocate_epoch(follower.membership.get_incarnation())));
  EXPECT_EQ(epoch, std::nullopt);
}

}  // namespace
}  // namespace gyrefs::cluster
