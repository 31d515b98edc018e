#include <absl/cleanup/cleanup.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "simulator/disabled_guard.h"
#include "simulator/seeds.h"
#include "space_cluster.h"

namespace gyrefs::space {
namespace {

constexpr size_t kNodeCount = 3;

// Nodes write, read and free on small disks while processes crash, pause and are cut off, and at most
// fault_tolerance disks fail. Afterwards the table must hold exactly the committed and unfreed bytes.
class RandomFaultScenario {
 public:
  explicit RandomFaultScenario(uint64_t seed)
      : cluster_({.seed = seed,
                  .disk_count = 3 + seed % 6,
                  .fault_tolerance = seed % 6 < 2 ? 1U : 2U,
                  .max_data_shards = seed % 5 == 0 ? 1U : 4U,
                  .disk_size = 8 * kMiB,
                  .node_count = kNodeCount,
                  .data_cache_size = seed % 2 * kMiB,
                  .page_cache_size = seed % 3 == 0 ? 4 * kKiB : 64 * kMiB}) {}

  // The last disk of `options` fails too in each round if it is data-only.
  explicit RandomFaultScenario(const SpaceClusterOptions& options) : cluster_(options) {}

  Simulator& get_simulator() { return simulator_; }
  // Adds a fault that random ones rarely cause: the leader receives a free that it cannot make durable.
  void isolate_leader_at_first_free() { should_isolate_leader_ = true; }

  // Returns the number of simulator events.
  uint64_t run() {
    simulator_.get_network().get_options().reset_probability = 0.001;
    for (int round = 0; round < 4; ++round) {
      std::vector<SimulatedDisk::Snapshot> snapshots;
      for (const auto& disk : simulator_.get_disks()) snapshots.push_back(disk->take_snapshot());
      run_workload(1s);
      if (simulator_.get_config().block_servers.back().is_data_only)
        fail_disk(snapshots.size() - 1, snapshots.back());
      for (uint32_t count = 0; count < simulator_.get_config().fault_tolerance; ++count) {
        const DiskId disk = simulator_.get_random_below(snapshots.size());
        fail_disk(disk, snapshots[disk]);
        fail_member();
        run_workload(simulator_.get_random_duration(10ms, 12s));
      }
      heal_cluster();
    }
    simulator_.get_network().get_options().reset_probability = 0;
    simulator_.get_delay_options() = {};
    cluster_.free(0, freed_);
    cluster_.expect_consistent(live_);
    EXPECT_GT(write_count_, 0);
    return simulator_.get_event_count();
  }

 private:
  void run_workload(Duration duration) {
    for (const TimePoint end = simulator_.get_time() + duration; simulator_.get_time() < end;) {
      const size_t node = simulator_.get_random_below(kNodeCount);
      if (fixture_.get_node(node).is_joined()) {
        fixture_.get_node(node).get_context().environment.tasks->spawn(run_operation(node));
      }
      simulator_.run_for(simulator_.get_random_duration(0ms, simulator_.get_random_bool(0.5) ? 2ms : 300ms));
    }
  }

  Task<> run_operation(size_t node) {
    ++operation_count_;
    const absl::Cleanup finish = [&] { --operation_count_; };
    const uint64_t choice = simulator_.get_random_below(10);
    const size_t index = simulator_.get_random_below(live_.size() + 1);
    if (choice == 0) {
      cluster_.trim_log(node);
    } else if (choice < 5 || index == live_.size()) {
      const uint64_t size = 1 + simulator_.get_random_below(choice == 1 ? 2 * kMiB : 100 * kKiB);
      co_await run_with_timeout(cluster_.get_process(node), 8s, write_data(node, size));
    } else if (choice < 7) {
      freed_.push_back({live_[index].extents, {}});
      live_.erase(live_.begin() + index);
      if (std::exchange(should_isolate_leader_, false)) isolate_leader_from_disks();
      co_await cluster_.get_store(node).free(freed_.back().extents);
    } else {
      const StoredData stored = live_[index];
      const Status status = co_await cluster_.verify_data(node, stored);
      const bool is_freed = std::ranges::count(freed_, stored.extents, &StoredData::extents) > 0;
      EXPECT_TRUE(status.ok() || (is_freed && has_error(status, ClusterError::kExtentFreed))) << status;
    }
  }

  Task<bool> write_data(size_t node, uint64_t size) {
    const Result<StoredData> stored = co_await cluster_.store_data(node, size);
    if (stored.ok()) {
      live_.push_back(*stored);
      ++write_count_;
    } else {
      EXPECT_ERROR(ENOSPC, stored);
    }
    co_return stored.ok();
  }

  void fail_disk(DiskId disk, const SimulatedDisk::Snapshot& old_contents) {
    SimulatedProcess& server = fixture_.get_block_server(disk);
    if (server.is_crashed() || server.is_paused()) return;
    switch (simulator_.get_random_below(5)) {
      case 0:
        return server.crash(CrashKind::kPowerLoss);
      case 1:
        return server.pause(simulator_.get_random_below(20));
      case 2:
        return cluster_.replace_disk(disk);
      case 3:
        return cluster_.replace_disk(disk, old_contents);
      default:
        return simulator_.get_network().partition_one_way(
            cluster_.get_process(simulator_.get_random_below(kNodeCount)).get_host(), server.get_host());
    }
  }

  void isolate_leader_from_disks() {
    MemberProcess* const leader = fixture_.find_leader();
    for (DiskId disk = 0; leader != nullptr && disk < simulator_.get_disks().size(); ++disk) {
      simulator_.get_network().partition_one_way(leader->get_process().get_host(),
                                                 fixture_.get_block_server(disk).get_host());
    }
  }

  void fail_member() {
    MemberProcess* member = simulator_.get_random_bool(0.4)
                                ? fixture_.find_leader()
                                : &fixture_.get_node(simulator_.get_random_below(kNodeCount));
    if (member == nullptr || member->get_process().is_crashed() || member->get_process().is_paused()) return;
    if (simulator_.get_random_bool(0.5)) {
      member->get_process().crash();
    } else {
      member->get_process().pause(simulator_.get_random_below(20));
    }
  }

  void heal_cluster() {
    simulator_.get_network().heal_all();
    for (const auto& process : simulator_.get_processes()) {
      if (process->is_crashed()) process->restart();
      process->resume();
    }
    // Leases that lapsed during the faults end within this time.
    simulator_.run_for(30s);
    fixture_.wait_until_ready();
    EXPECT_TRUE(simulator_.run_until([&] { return operation_count_ == 0; }, 60s));
    cluster_.wait_for_repair();
  }

  std::vector<StoredData> live_;
  // Their frees have started.
  std::vector<StoredData> freed_;
  uint64_t operation_count_ = 0;
  uint64_t write_count_ = 0;
  bool should_isolate_leader_ = false;
  SpaceCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  ClusterFixture& fixture_ = cluster_.get_fixture();
};

class RandomFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaultTest, LosesAndLeaksNothing) { RandomFaultScenario(GetParam()).run(); }

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::ValuesIn(list_seeds(0, 60)));

class WideRandomFaultTest : public testing::TestWithParam<uint64_t> {};

// File data survives a third disk. Metadata does not, so that disk holds none.
TEST_P(WideRandomFaultTest, LosesAndLeaksNothingWithThreeFailedDisks) {
  SpaceClusterOptions options =
      GetParam() % 2 == 0 ? make_grouped_options(21, 21) : make_grouped_options(16, 10);
  options.seed = GetParam();
  options.node_count = kNodeCount;
  options.configure_block_server = [options](DiskId disk, BlockServerConfig& server) {
    options.configure_block_server(disk, server);
    server.is_data_only = disk + 1 == options.disk_count;
  };
  RandomFaultScenario(options).run();
}

INSTANTIATE_TEST_SUITE_P(Seeds, WideRandomFaultTest, testing::ValuesIn(list_seeds(0, 8)));

TEST(RandomFaultDelayTest, LosesAndLeaksNothing) {
  for (const uint64_t seed : list_seeds(100, 8)) {
    SCOPED_TRACE(seed);
    RandomFaultScenario scenario(seed);
    scenario.get_simulator().enable_random_delays();
    scenario.run();
  }
}

TEST(RandomFaultReplayTest, DependsOnlyOnTheSeed) {
  EXPECT_EQ(RandomFaultScenario(3).run(), RandomFaultScenario(3).run());
}

void run_with_isolated_leader(uint64_t seed) {
  RandomFaultScenario scenario(seed);
  scenario.isolate_leader_at_first_free();
  scenario.run();
}

bool detects_injected_bug(uint64_t seed, const std::string& bug) {
  const DisabledGuard guard(bug);
  testing::TestPartResultArray failures;
  const testing::ScopedFakeTestPartResultReporter reporter(&failures);
  try {
    run_with_isolated_leader(seed);
  } catch (const std::runtime_error&) {
    return true;
  }
  return failures.size() > 0;
}

class InjectedBugTest : public testing::TestWithParam<std::string> {};

TEST_P(InjectedBugTest, IsDetected) {
  const auto seeds = std::views::iota(0, 200);
  const auto seed =
      std::ranges::find_if(seeds, [](int seed) { return detects_injected_bug(seed, GetParam()); });
  ASSERT_NE(seed, seeds.end());
  // The same seed passes without the bug.
  run_with_isolated_leader(*seed);
}

INSTANTIATE_TEST_SUITE_P(Bugs, InjectedBugTest,
                         testing::Values("region_table_durability", "kept_extents", "background_repair"));

}  // namespace
}  // namespace gyrefs::space
