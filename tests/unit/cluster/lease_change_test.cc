#include "cluster_scenario.h"

namespace gyrefs::cluster {
namespace {

class LeaseChangeTest : public ClusterScenario {
 protected:
  LeaseChangeTest() : ClusterScenario(kFormerDefaultLeaseDuration) {}

  // Restarts every process with `lease_duration`, except the first node, which is cut off and keeps its
  // lease.
  void change_lease_duration(Duration lease_duration,
                             Duration previous_lease_duration = kFormerDefaultLeaseDuration) {
    SimulatedProcess& survivor = cluster_.get_node(0).get_process();
    std::vector<SimulatedProcess*> processes;
    processes.reserve(kDiskCount + cluster_.get_members().size());
    for (DiskId disk = 0; disk < kDiskCount; ++disk) processes.push_back(&cluster_.get_block_server(disk));
    for (const auto& member : cluster_.get_members()) processes.push_back(&member->get_process());
    std::erase(processes, &survivor);
    for (SimulatedProcess* process : processes) {
      get_network().partition(process->get_host(), survivor.get_host());
      process->crash();
    }
    Config& config = simulator_.get_config();
    config.lease_duration = lease_duration;
    config.previous_lease_duration = previous_lease_duration;
    for (SimulatedProcess* process : processes) process->restart();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LeaseChangeTest, kScenarioSeeds);

TEST_P(LeaseChangeTest, ShorterLeaseTakesEffectAfterTheOldLeasesHaveEnded) {
  const Incarnation survivor = cluster_.get_node(0).get_incarnation();
  change_lease_duration(1s);
  EXPECT_LT(measure_time_to_fence(survivor), 18s);

  // The cluster record now has the new value, so the next failover does not wait again.
  checker_.run_for(2s);
  const Incarnation leader = get_leader().get_incarnation();
  get_leader().get_process().crash();
  EXPECT_LT(measure_time_to_fence(leader), 2s);
}

TEST_P(LeaseChangeTest, FormerDefaultChangesWithoutASetting) {
  const Incarnation survivor = cluster_.get_node(0).get_incarnation();
  change_lease_duration(kDefaultLeaseDuration, /*previous_lease_duration=*/0s);
  EXPECT_LT(measure_time_to_fence(survivor), 22s);

  checker_.run_for(2s);
  const Incarnation node = cluster_.get_node(1).get_incarnation();
  ASSERT_NE(node, kNoIncarnation);
  cluster_.get_node(1).get_process().crash(CrashKind::kPowerLoss);
  EXPECT_LT(measure_time_to_fence(node), 4500ms);
}

TEST_P(LeaseChangeTest, LongerLeaseNeedsNoExtraWait) {
  const Incarnation survivor = cluster_.get_node(0).get_incarnation();
  change_lease_duration(12s);
  EXPECT_LT(measure_time_to_fence(survivor), 20s);
}

}  // namespace
}  // namespace gyrefs::cluster
