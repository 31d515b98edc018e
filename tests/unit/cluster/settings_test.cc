#include <gmock/gmock.h>

#include "block/placement.h"
#include "cluster/cluster_record.h"
#include "cluster/settings_check.h"
#include "cluster_scenario.h"

namespace gyrefs::cluster {
namespace {

class SettingsTest : public ClusterScenario {
 protected:
  // Returns the environment of the driver process with a shorter lease_duration.
  Environment make_misconfigured_environment() {
    config_.lease_duration = 2s;
    const Environment base = simulator_.get_environment();
    return {base.runtime, base.tasks, config_, base.metrics, base.logger, base.disk_directory};
  }

  Result<bool> poll_servers(const Environment& environment) {
    return simulator_.run(SettingsCheck(environment).poll_servers());
  }

  Config config_ = simulator_.get_config();
};

INSTANTIATE_TEST_SUITE_P(Seeds, SettingsTest, testing::Range<uint64_t>(1, 4));

TEST_P(SettingsTest, ProcessThatSkipsTheCheckNeitherJoinsNorLeads) {
  const Environment environment = make_misconfigured_environment();
  const auto server = rpc::RpcServer::create(environment, {"driver", 0}).value();
  const ClusterManager manager(environment, *server, "driver");
  const Incarnation next_incarnation = checker_.get_view().next_incarnation;
  const uint64_t term_count = simulator_.get_counter_total("leader_term_count");
  TaskGroup tasks(environment.tasks);
  Event joined;
  tasks.spawn(set_event_after(join_cluster(environment, *server, "driver", MemberRole::kManager), &joined));
  checker_.run_for(5s);
  EXPECT_EQ(checker_.get_view().next_incarnation, next_incarnation);
  for (size_t index = 0; index < kManagerCount; ++index) cluster_.get_manager(index).get_process().crash();
  checker_.run_for(20s);
  EXPECT_EQ(simulator_.get_counter_total("leader_term_count"), term_count);
  EXPECT_FALSE(joined.is_set());
}

TEST_P(SettingsTest, LeaderOrMostFailureGroupsDecide) {
  const Environment misconfigured = make_misconfigured_environment();
  const auto expect_verdicts = [&] {
    EXPECT_TRUE(poll_servers(simulator_.get_environment()).value());
    EXPECT_THAT(poll_servers(misconfigured).status().ToString(),
                testing::HasSubstr("lease_duration is 10s in the cluster, but 2s"));
  };
  // Only two of four groups remain, which have two of the three replicas of the cluster record.
  const block::Placement placement(config_);
  const std::vector<ReplicaSlot> replicas =
      placement.get_group({}, placement.get_set({}, kClusterRecordKey.space, kClusterRecordKey.owner)).slots;
  for (DiskId disk = 0; disk < kDiskCount; ++disk) {
    if (disk != replicas[0].disk && disk != replicas[1].disk) cluster_.get_block_server(disk).crash();
  }
  expect_verdicts();

  for (size_t index = 0; index < kManagerCount; ++index) cluster_.get_manager(index).get_process().crash();
  EXPECT_FALSE(poll_servers(simulator_.get_environment()).value());
  EXPECT_FALSE(poll_servers(misconfigured).value());

  cluster_.get_block_server(replicas[2].disk).restart();
  checker_.run_for(1s);
  expect_verdicts();
}

}  // namespace
}  // namespace gyrefs::cluster
