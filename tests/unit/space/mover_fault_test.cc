#include <absl/cleanup/cleanup.h>

#include "simulator/seeds.h"
#include "space_cluster.h"

namespace gyrefs::space {
namespace {

// Gives the data mover work of every kind, and aims faults at the moments directly after its steps, while a
// node reads and frees. At most two disks fail between two repairs. No byte may be lost, and no sector
// leaked.
class MoverFaultScenario {
 public:
  explicit MoverFaultScenario(const SpaceClusterOptions& options)
      : disk_count_(options.disk_count), cluster_(options) {
    if (options.seed % 5 == 0) simulator_.enable_random_delays();
  }

  uint64_t get_count(std::string_view counter) const { return cluster_.get_count(counter); }

  void run() {
    for (int round = 0; round < 3; ++round) {
      const DiskId first_victim = simulator_.get_random_below(disk_count_);
      second_victim_ = (first_victim + 1 + simulator_.get_random_below(disk_count_ - 1)) % disk_count_;
      old_contents_ = fixture_.get_disk(second_victim_).take_snapshot();
      create_work(first_victim);
      for (int count = 0; count < 5 && wait_for_mover_step(); ++count) inject_fault();
      heal_cluster();
    }
    simulator_.get_delay_options() = {};
    cluster_.free(0, freed_);
    cluster_.expect_consistent(live_);
    EXPECT_EQ(get_count("loss_detection_count"), 0);
  }

 private:
  // Leaves sparse regions, and narrowed regions, an emptier disk, a wiped one or a dead one.
  void create_work(DiskId victim) {
    SimulatedProcess& server = fixture_.get_block_server(victim);
    const uint64_t choice = simulator_.get_random_below(3);
    if (choice == 0) server.crash();
    for (int count = 0; count < 4; ++count) {
      split_into_parts(cluster_.write(0, 100 * kKiB + simulator_.get_random_below(2 * kMiB)));
      cluster_.release_all_regions();
    }
    std::vector<StoredData> freed;
    for (size_t count = live_.size() / 3; count > 0; --count) freed.push_back(take_random_part());
    cluster_.free(0, freed);
    if (choice == 0) server.restart();
    if (choice == 1) cluster_.replace_disk(victim);
    if (choice == 2) {
      server.crash();
      simulator_.run_for(simulator_.get_random_duration(0s, 60s));
    }
  }

  void split_into_parts(const StoredData& stored) {
    for (uint64_t offset = 0; const Extent& extent : stored.extents) {
      const StoredData whole{{extent}, stored.data.get_slice(offset, extent.length)};
      for (uint64_t begin = 0; begin < extent.length; begin += live_.back().data.size()) {
        live_.push_back(get_part(
            whole, begin, std::min(1 + simulator_.get_random_below(50 * kKiB), extent.length - begin)));
      }
      offset += extent.length;
    }
  }

  StoredData take_random_part() {
    std::swap(live_[simulator_.get_random_below(live_.size())], live_.back());
    StoredData part = std::move(live_.back());
    live_.pop_back();
    return part;
  }

  bool wait_for_mover_step() {
    constexpr std::array kStepCounters{"probe_space_move_started", "copy_step_count", "moved_bytes"};
    const char* counter = kStepCounters.at(simulator_.get_random_below(kStepCounters.size()));
    const uint64_t old_count = get_count(counter);
    if (!simulator_.run_until([&] { return get_count(counter) != old_count; }, 70s)) return false;
    for (int count = 0; count < 6 && fixture_.get_node(1).is_joined(); ++count) {
      fixture_.get_node(1).get_context().environment.tasks->spawn(read_or_free_part());
    }
    simulator_.run_for(simulator_.get_random_duration(0ms, simulator_.get_random_bool(0.5) ? 1ms : 10ms));
    return true;
  }

  Task<> read_or_free_part() {
    ++operation_count_;
    const absl::Cleanup finish = [&] { --operation_count_; };
    if (simulator_.get_random_bool(0.3)) {
      freed_.push_back(take_random_part());
      co_return co_await cluster_.get_store(1).free(freed_.back().extents);
    }
    const StoredData part = live_[simulator_.get_random_below(live_.size())];
    const Status status = co_await cluster_.verify_data(1, part);
    const bool is_freed = std::ranges::count(freed_, part.extents, &StoredData::extents) > 0;
    EXPECT_TRUE(status.ok() || (is_freed && has_error(status, ClusterError::kExtentFreed))) << status;
  }

  void inject_fault() {
    ++simulator_.get_driver().get_metrics().get_counter("mover_fault_count");
    SimulatedProcess& server = fixture_.get_block_server(second_victim_);
    MemberProcess* const leader = fixture_.find_leader();
    const uint64_t choice = simulator_.get_random_below(8);
    if (choice < 2 && leader != nullptr) return interrupt_process(leader->get_process());
    if (choice < 4) return interrupt_process(server);
    if (choice < 6 && !server.is_crashed()) {
      return cluster_.replace_disk(second_victim_, choice == 4 ? old_contents_ : SimulatedDisk::Snapshot());
    }
    SimulatedProcess& other = fixture_.get_block_server(simulator_.get_random_below(disk_count_));
    if (choice == 6) return simulator_.get_network().reset_connections(other);
    if (&other != &server) simulator_.get_network().partition_one_way(other.get_host(), server.get_host());
  }

  void interrupt_process(SimulatedProcess& process) {
    if (process.is_crashed() || process.is_paused()) return;
    if (simulator_.get_random_bool(0.5)) {
      process.crash(CrashKind::kPowerLoss);
    } else {
      process.pause(simulator_.get_random_below(20));
    }
    simulator_.schedule_after(simulator_.get_random_duration(1ms, 15s),
                              [&process] { revive_process(process); });
  }

  static void revive_process(SimulatedProcess& process) {
    if (process.is_crashed()) process.restart();
    process.resume();
  }

  void heal_cluster() {
    simulator_.get_network().heal_all();
    for (const auto& process : simulator_.get_processes()) revive_process(*process);
    // Leases that lapsed during the faults end within this time.
    simulator_.run_for(30s);
    fixture_.wait_until_ready();
    EXPECT_TRUE(simulator_.run_until([&] { return operation_count_ == 0; }, 60s));
    cluster_.wait_for_repair();
  }

  const size_t disk_count_;
  DiskId second_victim_ = 0;
  SimulatedDisk::Snapshot old_contents_;
  std::vector<StoredData> live_;
  // The frees of these have started during a fault.
  std::vector<StoredData> freed_;
  uint64_t operation_count_ = 0;
  SpaceCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  ClusterFixture& fixture_ = cluster_.get_fixture();
};

TEST(MoverFaultTest, LosesAndLeaksNothing) {
  std::map<std::string, uint64_t> totals{{"mover_fault_count", 0},
                                         {"probe_space_shard_moved", 0},
                                         {"probe_space_shard_rebalanced", 0},
                                         {"probe_space_region_widened", 0},
                                         {"probe_space_region_compacted", 0},
                                         {"probe_space_shard_verified", 0},
                                         {"probe_space_sectors_rebuilt", 0},
                                         {"probe_space_copy_step_repeated", 0},
                                         {"probe_space_move_failed", 0}};
  for (const uint64_t seed : list_seeds(0, 16)) {
    SCOPED_TRACE(seed);
    MoverFaultScenario scenario({.seed = seed,
                                 .disk_count = 6 + seed % 4,
                                 .disk_size = 12 * kMiB,
                                 .data_cache_size = seed % 3 * kMiB});
    EXPECT_NO_THROW(scenario.run());
    for (auto& [name, total] : totals) total += scenario.get_count(name);
  }
  expect_probe_coverage(totals);
}

TEST(MoverFaultTest, LosesAndLeaksNothingInWideStripes) {
  for (const uint64_t seed : list_seeds(0, 4)) {
    SCOPED_TRACE(seed);
    SpaceClusterOptions options = seed % 2 == 0 ? make_grouped_options(21, 21) : make_grouped_options(16, 10);
    options.seed = seed;
    EXPECT_NO_THROW(MoverFaultScenario(options).run());
  }
}

}  // namespace
}  // namespace gyrefs::space
