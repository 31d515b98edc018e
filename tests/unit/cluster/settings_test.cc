#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "block/placement.h"
#include "cluster/cluster_record.h"
#include "cluster/settings_check.h"
#include "cluster/settings_service.h"
#include "cluster_scenario.h"
#include "simulator/assertions.h"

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

// An expected failure: no process can tell the entry of a removed disk from that of a stopped one.
TEST_P(SettingsTest, EntriesOfAbsentAddedServersDenyNoMajority) {
  config_.block_servers.back().is_removed = true;
  for (const std::string name : {"added-0", "added-1", "added-2"}) {
    BlockServerConfig server = config_.block_servers.back();
    server.name = server.failure_group = name;
    server.is_added = true;
    server.is_removed = false;
    config_.block_servers.push_back(server);
  }
  for (size_t index = 0; index < kManagerCount; ++index) cluster_.get_manager(index).get_process().crash();
  // The added entries have its address.
  cluster_.get_block_server(kDiskCount - 1).crash();
  const Environment base = simulator_.get_environment();
  const Environment environment{base.runtime, base.tasks,  config_,
                                base.metrics, base.logger, base.disk_directory};
  const bool has_majority = poll_servers(environment).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_majority), "has_majority");
}

TEST_P(SettingsTest, LeaderOrMostFailureGroupsDecide) {
  const Environment misconfigured = make_misconfigured_environment();
  const auto expect_verdicts = [&] {
    EXPECT_TRUE(poll_servers(simulator_.get_environment()).value());
    EXPECT_THAT(poll_servers(misconfigured).status().ToString(),
                testing::HasSubstr("lease_duration is 4s in the cluster, but 2s"));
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

// More block servers than a sample, which run only a SettingsService, and no leader.
class SettingsSampleTest : public testing::Test {
 protected:
  static constexpr size_t kServerCount = 100;

  SettingsSampleTest() {
    for (size_t index = 0; index < kServerCount; ++index) {
      const std::string name = fmt::format("server-{}", index);
      config_.block_servers.push_back({.name = name, .address = {name, 7000}, .failure_group = name});
    }
    config_.managers.push_back({"manager", {"manager", 7000}});
    other_config_ = config_;
    other_config_.lease_duration = 2s;
  }

  static Environment replace_config(const Environment& base, const Config& config) {
    return {base.runtime, base.tasks, config, base.metrics, base.logger, base.disk_directory};
  }

  SimulatedProcess& start_service(const Address& address, const Config& config) {
    SimulatedProcess& process = simulator_.add_process(address.host);
    process.start([address, &config](Environment base) -> Task<> {
      const Environment environment = replace_config(base, config);
      const auto server = rpc::RpcServer::create(environment, address).value();
      const SettingsService service(environment, *server, address.host == "manager" ? "manager" : "",
                                    [] { return false; });
      co_await wait_forever();
    });
    return process;
  }

  std::vector<SimulatedProcess*> start_servers(size_t first_index, size_t count, const Config& config) {
    std::vector<SimulatedProcess*> processes;
    for (size_t index = first_index; index < first_index + count; ++index)
      processes.push_back(&start_service(config.block_servers[index].address, config));
    return processes;
  }

  std::optional<Status> wait_for_verdict(SettingsCheck& check) {
    return simulator_.run(
        run_with_timeout(simulator_.get_environment().runtime, 30s, check.wait_for_acceptance()));
  }

  Config other_config_;
  Simulator simulator_{1, {.fault_tolerance = 2}};
  Config& config_ = simulator_.get_config();
};

TEST_F(SettingsSampleTest, AcceptanceNeedsAMajorityOfAllGroups) {
  start_service(config_.managers[0].address, config_);
  start_servers(0, kServerCount / 2, config_);
  SettingsCheck check(simulator_.get_environment());
  EXPECT_EQ(wait_for_verdict(check), std::nullopt);
  start_servers(kServerCount / 2, 1, config_);
  EXPECT_EQ(wait_for_verdict(check), Status());
}

TEST_F(SettingsSampleTest, RefusalNeedsNoManager) {
  start_servers(0, kServerCount, other_config_);
  SettingsCheck check(simulator_.get_environment());
  EXPECT_ERROR(EINVAL, wait_for_verdict(check).value_or(Status()));
  other_config_.cluster_key[0] ^= 1;
  simulator_.run_for(1s);
  SettingsCheck second_check(simulator_.get_environment());
  EXPECT_ERROR(EACCES, wait_for_verdict(second_check).value_or(Status()));
}

TEST_F(SettingsSampleTest, RefusalsOfDifferentTimesAreNoMajority) {
  SettingsCheck check(simulator_.get_environment(), "manager");
  for (const size_t first_index : {size_t{0}, kServerCount / 2}) {
    const auto processes = start_servers(first_index, kServerCount / 2, other_config_);
    EXPECT_EQ(wait_for_verdict(check), std::nullopt);
    for (SimulatedProcess* process : processes) process->crash();
    EXPECT_EQ(wait_for_verdict(check), std::nullopt);
  }
}

TEST_F(SettingsSampleTest, MajorityOfAManagerExpires) {
  start_service(config_.managers[0].address, config_);
  const auto processes = start_servers(0, kServerCount, config_);
  SettingsCheck check(simulator_.get_environment());
  EXPECT_EQ(wait_for_verdict(check), Status());
  for (SimulatedProcess* process : processes) process->crash();
  simulator_.run_for(10s);
  SettingsCheck late_check(simulator_.get_environment());
  EXPECT_EQ(wait_for_verdict(late_check), std::nullopt);
}

TEST_F(SettingsSampleTest, SlowAnswersAreKept) {
  simulator_.get_network().get_options() = {.minimum_latency = 300ms, .maximum_latency = 350ms};
  start_service(config_.managers[0].address, config_);
  start_servers(0, kServerCount, config_);
  SettingsCheck check(simulator_.get_environment());
  EXPECT_EQ(wait_for_verdict(check), Status());
  EXPECT_LT(simulator_.get_counter_total("rpc_connection_attempts"), kServerCount);
}

}  // namespace
}  // namespace gyrefs::cluster
