#include "block/placement.h"
#include "block_cluster.h"
#include "simulator/disabled_guard.h"
#include "simulator/seeds.h"

namespace gyrefs::block {
namespace {

// Checks the registers for linearizability under random faults. Each owner has one writer, which overwrites a
// sliding window of indexes with increasing versions and erases the indexes below the window. A read is
// linearizable if it returns an issued version that is not below any that was visible before it started.
class FaultSimulation {
 public:
  explicit FaultSimulation(uint64_t seed, bool uses_pages = false)
      : cluster_({.seed = seed,
                  .fault_tolerance = static_cast<uint32_t>(seed % 3),
                  .server_count = static_cast<DiskId>(2 * (seed % 3) + 1 + seed / 3 % 3)}) {
    network_.get_options() = {
        .long_delay_probability = 0.01, .maximum_long_delay = 100ms, .reset_probability = 0.001};
    if (uses_pages) {
      simulator_.get_config().resident_metadata_size = 1024 << (seed % 4 * 2);
      cluster_.grant_page_quotas();
    }
    for (Incarnation incarnation = 2; incarnation < 4; ++incarnation) {
      SimulatedProcess& process = simulator_.add_process(fmt::format("client-{}", incarnation));
      process.start(
          [this, incarnation](Environment environment) { return run_client(environment, incarnation); });
      client_processes_.push_back(&process);
    }
  }
  ~FaultSimulation() {
    for (SimulatedProcess* process : client_processes_) process->crash();
  }

  // Returns the first violation, or an empty string.
  std::string run() {
    simulator_.run([&]() -> Task<> {
      for (int episode = 0; episode < 12 && violation_.empty(); ++episode) co_await run_episode();
      if (!violation_.empty()) co_return;
      is_stopped_ = true;
      co_await simulator_.sleep_for(60s);
      co_await check_final_state();
    });
    return violation_;
  }
  const BlockCluster& get_cluster() const { return cluster_; }

 private:
  static constexpr uint64_t kOwnerCount = 6;
  static constexpr uint64_t kWindowSize = 8;

  struct Register {
    uint64_t issued_counter = 0;
    uint64_t visible_counter = 0;
  };
  struct Owner {
    std::map<uint64_t, Register> registers;
    uint64_t issued_erase_end = 0;
    uint64_t completed_erase_end = 0;
  };

  static std::string make_value(BlockKey key, uint64_t counter) {
    const uint64_t hash = mix_bits(mix_bits(mix_bits(key.owner) + key.index) + counter);
    return std::to_string(hash) + std::string(hash % (hash % 5 == 0 ? 30'000 : 500), 'v');
  }
  void check(bool condition, const std::string& description) {
    if (!condition && violation_.empty()) violation_ = description;
  }

  Task<> run_client(Environment environment, Incarnation incarnation) {
    BlockClients clients(environment, incarnation);
    TaskGroup group(environment.runtime);
    for (uint64_t owner = 0; owner < kOwnerCount; ++owner) {
      group.spawn(run_operations(environment.runtime, clients.blocks, owner, owner % 2 == incarnation % 2));
    }
    co_await wait_forever();
  }

  Task<> run_operations(Runtime& runtime, VersionedClient& blocks, uint64_t owner_id, bool is_writer) {
    Owner& owner = owners_[owner_id];
    while (!is_stopped_) {
      const uint64_t offset = simulator_.get_random_below(kWindowSize);
      if (!is_writer) {
        const uint64_t index = simulator_.get_random_bool(0.8)
                                   ? owner.issued_erase_end + offset
                                   : simulator_.get_random_below(owner.issued_erase_end + 1);
        co_await check_read(blocks, make_object_key(owner_id, index));
      } else if (simulator_.get_random_bool(0.03 / (1 + 3 * owner_id))) {
        // Frequent deletions keep one tombstone alive, and rare ones let it be purged.
        const Range indexes{owner.completed_erase_end, ++owner.issued_erase_end};
        co_await blocks.erase(KeySpace::kObject, owner_id, {indexes});
        owner.completed_erase_end = indexes.end;
      } else {
        const BlockKey key = make_object_key(owner_id, owner.issued_erase_end + offset);
        Register& block = owner.registers[key.index];
        const uint64_t counter = ++block.issued_counter;
        co_await blocks.write(key, {1, counter}, make_value(key, counter));
        block.visible_counter = counter;
      }
      co_await runtime.sleep_for(
          simulator_.get_random_duration(0ms, simulator_.get_random_bool(0.1) ? 2s : 2ms));
    }
  }

  Task<> check_read(VersionedClient& blocks, BlockKey key) {
    Owner& owner = owners_[key.owner];
    Register& block = owner.registers[key.index];
    const uint64_t minimum_counter = block.visible_counter;
    const bool is_erased = key.index < owner.completed_erase_end;
    const auto [version, value, loss_count, total_loss_count] = co_await blocks.read(key);
    const std::string name = fmt::format("key {}/{}", key.owner, key.index);
    if (!value) {
      check(minimum_counter == 0 || key.index < owner.issued_erase_end, name + " is missing");
      co_return;
    }
    check(!is_erased, name + " exists after its deletion");
    check(minimum_counter <= version.counter && version.counter <= block.issued_counter,
          fmt::format("{} has version {} instead of at least {}", name, version.counter, minimum_counter));
    check(*value == make_value(key, version.counter), name + " has wrong contents");
    block.visible_counter = std::max(block.visible_counter, version.counter);
  }

  Task<> check_final_state() {
    VersionedClient& blocks = cluster_.clients.blocks;
    for (const BlockKey& key : co_await blocks.list_keys(KeySpace::kObject)) {
      check(key.index >= owners_[key.owner].completed_erase_end, "a deleted key is listed");
    }
    for (uint64_t owner = 0; owner < kOwnerCount; ++owner) {
      const uint64_t erase_end = owners_[owner].completed_erase_end;
      for (uint64_t index = erase_end; index < erase_end + kWindowSize; ++index) {
        co_await check_read(blocks, make_object_key(owner, index));
      }
      if (erase_end == 0) continue;
      const VersionedValue erased = co_await blocks.read(make_object_key(owner, erase_end - 1));
      check(erased.version == Version(), "a tombstone is not purged");
    }
  }

  void crash_server(DiskId disk) {
    SimulatedProcess& process = cluster_.servers[disk].process;
    if (!process.is_crashed())
      process.crash(simulator_.get_random_bool(0.7) ? CrashKind::kPowerLoss : CrashKind::kKill);
  }

  void inject_outage(DiskId disk) {
    SimulatedProcess& process = cluster_.servers[disk].process;
    const std::string& client = client_processes_[simulator_.get_random_below(2)]->get_host();
    switch (simulator_.get_random_below(5)) {
      case 0:
        return process.pause(simulator_.get_random_below(20));
      case 1:
        return network_.isolate(process.get_host());
      case 2:
        return network_.partition_one_way(client, process.get_host());
      default:
        return crash_server(disk);
    }
  }

  void inject_data_loss(DiskId disk_id) {
    SimulatedDisk& disk = cluster_.servers[disk_id].disk;
    crash_server(disk_id);
    const uint64_t kind = simulator_.get_random_below(4);
    if (kind == 0) {
      disk.wipe();
    } else if (kind == 1) {
      const SimulatedDisk::Snapshot sectors = disk.take_snapshot();
      for (const auto& [sector, contents] : sectors) {
        if (sector != 0 && simulator_.get_random_bool(0.02)) disk.corrupt_sector(sector);
      }
    } else {
      const auto& snapshots = snapshots_[disk_id];
      disk.restore_snapshot(snapshots[simulator_.get_random_below(snapshots.size())]);
    }
    cluster_.servers[disk_id].process.restart();
  }

  // Either any number of outages, or at most f faults of any kind. Another server may restart meanwhile.
  Task<> run_episode() {
    const DiskId server_count = cluster_.servers.size();
    for (DiskId disk = 0; disk < server_count; ++disk) {
      snapshots_[disk].push_back(cluster_.servers[disk].disk.take_snapshot());
    }
    const bool may_lose_data = simulator_.get_random_bool(0.6);
    const uint64_t fault_count = may_lose_data ? simulator_.get_config().fault_tolerance
                                               : 1 + simulator_.get_random_below(server_count);
    co_await simulator_.sleep_for(simulator_.get_random_duration(0s, 8s));
    const DiskId first_disk = simulator_.get_random_below(server_count);
    for (uint64_t fault = 0; fault < fault_count; ++fault) {
      const DiskId disk = (first_disk + fault) % server_count;
      may_lose_data&& simulator_.get_random_bool(0.7) ? inject_data_loss(disk) : inject_outage(disk);
      co_await simulator_.sleep_for(simulator_.get_random_duration(0ms, 30ms));
    }
    if (fault_count < server_count && simulator_.get_random_bool(0.5)) {
      const DiskId intact_disk = (first_disk + fault_count) % server_count;
      crash_server(intact_disk);
      cluster_.servers[intact_disk].process.restart();
    }
    if (simulator_.get_random_bool(0.7))
      co_await simulator_.sleep_for(simulator_.get_random_duration(0s, 6s));

    network_.heal_all();
    const bool restarts_all = simulator_.get_random_bool(0.3);
    for (DiskId disk = 0; disk < server_count; ++disk) {
      SimulatedProcess& process = cluster_.servers[disk].process;
      if (restarts_all) crash_server(disk);
      process.is_crashed() ? process.restart() : process.resume();
    }
    const TimePoint deadline = simulator_.get_time() + 15s;
    while (!cluster_.is_caught_up() && simulator_.get_time() < deadline) co_await simulator_.sleep_for(10ms);
    check(cluster_.is_caught_up(), "catch-up does not finish");
    // The end of a catch-up, and the cleaning of damage, become durable shortly after it.
    co_await simulator_.sleep_for(100ms);
  }

  BlockCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  SimulatedNetwork& network_ = simulator_.get_network();
  std::vector<SimulatedProcess*> client_processes_;
  std::map<DiskId, std::vector<SimulatedDisk::Snapshot>> snapshots_;
  std::array<Owner, kOwnerCount> owners_;
  bool is_stopped_ = false;
  std::string violation_;
};

TEST(FaultSimulationTest, RegistersAreLinearizable) {
  std::map<std::string, uint64_t> probe_totals;
  for (const uint64_t seed : list_seeds(1, 36)) {
    FaultSimulation simulation(seed);
    EXPECT_EQ(simulation.run(), "") << "seed " << seed;
    for (const char* name : {"probe_disk_replaced", "probe_rollback_detected", "probe_disk_log_corrupt",
                             "probe_boot_number_forgotten", "probe_catch_up_by_timeout"}) {
      probe_totals[name] += simulation.get_cluster().get_counter(name);
    }
  }
  expect_probe_coverage(probe_totals);
}

TEST(FaultSimulationTest, RegistersInPagesAreLinearizable) {
  std::map<std::string, uint64_t> probe_totals;
  const auto run_seed = [&](uint64_t seed) {
    FaultSimulation simulation(seed, /*uses_pages=*/true);
    EXPECT_EQ(simulation.run(), "") << "seed " << seed;
    EXPECT_GT(simulation.get_cluster().get_counter("metadata_page_promotion_count"), 0) << "seed " << seed;
    for (const char* name : {"probe_rollback_detected", "probe_disk_log_corrupt"})
      probe_totals[name] += simulation.get_cluster().get_counter(name);
  };
  for (const uint64_t seed : list_seeds(1, 12)) run_seed(seed);
  expect_probe_coverage(probe_totals);
  // About one seed in five corrupts a live batch. After a coverage failure, these seeds still check that
  // path.
  for (uint64_t seed = 13; seed <= 60 && probe_totals["probe_disk_log_corrupt"] == 0; ++seed) run_seed(seed);
}

TEST(FaultSimulationTest, DetectsInjectedBugs) {
  for (const char* bug : {"disk_sync", "catch_up", "rollback_discard"}) {
    const DisabledGuard guard(bug);
    bool is_detected = false;
    for (uint64_t seed = 1; seed <= 100 && !is_detected; ++seed) {
      is_detected = !FaultSimulation(seed).run().empty();
    }
    EXPECT_TRUE(is_detected) << bug;
  }
}

}  // namespace
}  // namespace gyrefs::block
