// A simultaneous start needs a number of connections that is linear in the size of the cluster.

#include "cluster/settings_check.h"
#include "fs/node.h"
#include "simulation/simulated_cluster.h"
#include "simulator/assertions.h"

namespace gyrefs::fs {
namespace {

class SevenHundredServersTest : public testing::Test {
 protected:
  static constexpr size_t kMachineCount = 700;

  // The steps of `gyrefs mount`, and the statfs that a job's prologue runs on every machine.
  Task<> run_node(SimulatedProcess& process) {
    const Environment environment = process.get_environment();
    EXPECT_OK(co_await cluster::SettingsCheck(environment).wait_for_acceptance());
    const auto server = create_server(process);
    Node node(environment, *server, process.get_host());
    co_await node.wait_until_ready();
    const auto usage =
        co_await node.run([](FileSystem& file_system) { return file_system.get_space_usage(); });
    EXPECT_OK(usage);
    ++ready_node_count_;
    co_await wait_forever();
  }

  void start_nodes(size_t node_count) {
    for (size_t index = 0; index < node_count; ++index) {
      SimulatedProcess& process = simulator_.add_process(fmt::format("node-{}", index));
      process.start([this, &process](Environment) { return run_node(process); });
    }
  }

  void wait_for_nodes(size_t node_count) {
    const TimePoint deadline = simulator_.get_time() + 15s;
    while (ready_node_count_ < node_count && simulator_.get_time() < deadline) simulator_.run_for(100ms);
    EXPECT_EQ(ready_node_count_, node_count);
    EXPECT_EQ(simulator_.get_counter_total("block_server_exit_count"), 0);
  }

  // One step in which every block server or every node calls every block server adds kMachineCount.
  uint64_t count_connections_per_machine() {
    const uint64_t attempt_count = simulator_.get_counter_total("rpc_connection_attempts");
    RecordProperty("connection_attempts", std::to_string(attempt_count));
    return attempt_count / kMachineCount;
  }

  Simulator simulator_{1, {.fault_tolerance = 2}};
  SimulatedCluster cluster_{simulator_, kMachineCount, 64 * kMiB, 3};
  size_t ready_node_count_ = 0;
};

TEST_F(SevenHundredServersTest, ColdStartHasNoAllToAllStep) {
  start_nodes(kMachineCount);
  wait_for_nodes(kMachineCount);
  simulator_.run_for(3s);
  EXPECT_LT(count_connections_per_machine(), 120);
}

TEST_F(SevenHundredServersTest, WaitForLateManagersHasNoAllToAllStep) {
  for (SimulatedProcess* manager : cluster_.managers) manager->crash();
  start_nodes(1);
  simulator_.run_for(4s);
  for (SimulatedProcess* manager : cluster_.managers) manager->restart();
  wait_for_nodes(1);
  // Most of them are refused attempts to reach a manager.
  EXPECT_LT(count_connections_per_machine(), 200);
}

// No block server opens its disk before the acceptance, so there is no leader that could decide.
TEST_F(SevenHundredServersTest, ManagersConfirmChangedSettingsForAllServers) {
  Config& config = simulator_.get_config();
  config.previous_lease_duration = std::exchange(config.lease_duration, 12s);
  start_nodes(1);
  wait_for_nodes(1);
  EXPECT_LT(count_connections_per_machine(), 120);
}

}  // namespace
}  // namespace gyrefs::fs
