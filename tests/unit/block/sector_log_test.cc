#include "block/disk_layout.h"
#include "block_cluster.h"
#include "simulator/disabled_guard.h"
#include "simulator/seeds.h"

namespace gyrefs::block {
namespace {

// Writers overwrite their own sectors with logged and direct writes, while the server crashes. Versioned
// blocks share the log, whose log compactor passes it many times.
class SectorWorkload {
 public:
  explicit SectorWorkload(uint64_t seed) : cluster_({.seed = seed, .fault_tolerance = 0, .server_count = 1}) {
    simulator_.get_config().logged_shard_limit = 4 * kSectorSize;
    cluster_.allocate_data_area(0);
  }

  // Returns the number of sectors that a read returned with other contents than the last write's.
  uint64_t count_wrong_sectors() {
    TaskGroup clients(simulator_.get_driver());
    for (uint64_t writer = 0; writer < kWriterCount; ++writer) clients.spawn(run_sector_writer(writer));
    clients.spawn(run_block_writer());
    SimulatedProcess& process = cluster_.servers[0].process;
    for (int boot = 0; boot < 12; ++boot) {
      const uint64_t end_count = write_count_ + simulator_.get_random_below(400);
      EXPECT_TRUE(simulator_.run_until([&] { return write_count_ >= end_count; }, 1min));
      simulator_.run_for(simulator_.get_random_duration(0ms, 2ms));
      process.crash(simulator_.get_random_bool(0.8) ? CrashKind::kPowerLoss : CrashKind::kKill);
      process.restart();
    }
    return wrong_sector_count_;
  }
  uint64_t get_counter(std::string_view name) const { return cluster_.get_counter(name); }

 private:
  static constexpr uint64_t kWriterCount = 4;
  static constexpr uint64_t kWriterSectorCount = 64;

  Task<> run_sector_writer(uint64_t writer) {
    BlockClient& client = cluster_.clients.sectors;
    const uint64_t base_sector = writer * kWriterSectorCount;
    std::string expected(kWriterSectorCount * kSectorSize, '\0');
    while (true) {
      const uint64_t count = simulator_.get_random_bool(direct_probability_) ? 6 : 1 + write_count_ % 4;
      const uint64_t first = simulator_.get_random_below(kWriterSectorCount - count + 1);
      const std::string data(count * kSectorSize, static_cast<char>(++write_count_));
      while (
          !(co_await client.write_rows(0, kTestShard, base_sector + first, Buffer::copy_from(data))).ok()) {
        co_await client.drain_writes(0);
      }
      expected.replace(first * kSectorSize, data.size(), data);
      const uint64_t read_sector = simulator_.get_random_below(kWriterSectorCount - 7);
      const Result<Buffer> sectors =
          co_await client.read_rows(0, kTestShard, {base_sector + read_sector, base_sector + read_sector + 8},
                                    simulator_.get_random_bool(0.5));
      if (!sectors.ok()) continue;
      for (uint64_t offset = 0; offset < sectors->size(); offset += kSectorSize) {
        wrong_sector_count_ += sectors->get_view().substr(offset, kSectorSize) !=
                               expected.substr(read_sector * kSectorSize + offset, kSectorSize);
      }
    }
  }

  Task<> run_block_writer() {
    for (uint64_t counter = 1;; ++counter) {
      co_await cluster_.clients.blocks.write(make_object_key(1), {1, counter}, std::string(9000, 'b'));
    }
  }

  BlockCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  // Direct writes force write-backs, so the log wraps around a buffer only if they are rare.
  double direct_probability_ = simulator_.get_random_bool(0.5) ? 0.1 : 0.002;
  uint64_t write_count_ = 0;
  uint64_t wrong_sector_count_ = 0;
};

TEST(SectorLogFaultTest, KeepsTheLastWriteOfEachSectorAcrossCrashes) {
  std::map<std::string, uint64_t> totals{{"probe_sector_record_replayed", 0},
                                         {"probe_buffered_sectors_read", 0},
                                         {"probe_write_waited_for_write_back", 0},
                                         {"probe_log_compactor_waited_for_write_back", 0},
                                         {"probe_log_batch_invalid", 0}};
  for (const uint64_t seed : list_seeds(1, 6)) {
    SCOPED_TRACE(seed);
    SectorWorkload workload(seed);
    EXPECT_EQ(workload.count_wrong_sectors(), 0);
    for (auto& [name, total] : totals) total += workload.get_counter(name);
  }
  expect_probe_coverage(totals);
}

TEST(SectorLogFaultTest, DetectsInjectedBugs) {
  for (const char* bug : {"overlap_write_back", "trim_write_back", "sector_replay_position"}) {
    const DisabledGuard guard(bug);
    uint64_t seed = 1;
    while (seed <= 50 && SectorWorkload(seed).count_wrong_sectors() == 0) ++seed;
    EXPECT_LE(seed, 50) << bug;
  }
}

class SectorLogTest : public testing::Test {
 protected:
  static constexpr uint64_t kDiskSize = 64 * kMiB;

  SectorLogTest() { cluster_.allocate_data_area(0); }

  Task<Status> write_sectors(uint64_t first_sector, uint64_t sector_count, char fill) {
    return cluster_.clients.sectors.write_rows(
        0, kTestShard, first_sector, Buffer::copy_from(std::string(sector_count * kSectorSize, fill)));
  }
  char read_sector(uint64_t sector) {
    return simulator_.run(cluster_.clients.sectors.read_rows(0, kTestShard, {sector, sector + 1}))
        ->get_view()[0];
  }
  char read_data_area(uint64_t sector) const {
    return server_.disk.read_now(DiskLayout(kDiskSize).data_offset + sector * kSectorSize, 1).get_view()[0];
  }
  void restart_server() {
    cluster_.restart_all();
    simulator_.run(cluster_.wait_until_caught_up());
    // Replaces the broken connections.
    simulator_.run(cluster_.clients.sectors.drain_writes(0));
  }

  BlockCluster cluster_{{.fault_tolerance = 0, .server_count = 1, .disk_size = kDiskSize}};
  Simulator& simulator_ = cluster_.simulator;
  BlockCluster::Server& server_ = cluster_.servers[0];
};

TEST_F(SectorLogTest, CoalescesAdjacentWritesIntoTheDataArea) {
  for (uint64_t sector = 0; sector < 60; sector += 3)
    ASSERT_OK(simulator_.run(write_sectors(sector, 3, 'a')));
  EXPECT_EQ(read_data_area(0), '\0');
  const uint64_t write_count = server_.disk.get_write_count();
  simulator_.run_for(1s);
  EXPECT_EQ(read_data_area(0), 'a');
  EXPECT_EQ(read_data_area(59), 'a');
  // One run of sectors and two anchors.
  EXPECT_EQ(server_.disk.get_write_count() - write_count, 3);
}

TEST_F(SectorLogTest, ReplayDoesNotOverwriteALaterDirectWrite) {
  ASSERT_OK(simulator_.run(write_sectors(5, 1, 'a')));
  restart_server();
  ASSERT_OK(simulator_.run(write_sectors(0, 64, 'b')));
  EXPECT_EQ(cluster_.get_counter("probe_write_waited_for_write_back"), 1);
  restart_server();
  simulator_.run_for(1s);
  EXPECT_EQ(read_sector(5), 'b');
  EXPECT_EQ(cluster_.get_counter("probe_sector_record_replayed"), 1);
}

TEST_F(SectorLogTest, DirectWriteToASlowDiskDoesNotWaitForAWriteBack) {
  char fill = 'a';
  // The power fails at each step of the two write-backs, and after them.
  for (Duration crash_delay = 0s; crash_delay < 60s; crash_delay += 3s, ++fill) {
    server_.disk.get_options() = {.minimum_latency = 1s, .maximum_latency = 3s};
    for (const uint64_t sector : {5, 20}) ASSERT_OK(simulator_.run(write_sectors(sector, 8, 'z')));
    ASSERT_OK(simulator_.run(write_sectors(6, 64, fill)));
    ASSERT_EQ(cluster_.get_counter("probe_write_waited_for_write_back"), 0);
    const auto expect_sectors = [&] {
      EXPECT_EQ(read_sector(5), 'z');
      for (const uint64_t sector : {6, 12, 13, 20, 27, 69}) EXPECT_EQ(read_sector(sector), fill) << sector;
    };
    simulator_.run_for(crash_delay);
    server_.disk.get_options() = {};
    expect_sectors();
    server_.process.crash(CrashKind::kPowerLoss);
    restart_server();
    simulator_.run_for(10s);
    expect_sectors();
  }
}

TEST_F(SectorLogTest, WritesDirectlyIfTheMetadataAreaIsWellFilled) {
  for (uint64_t owner = 1; owner <= 8; ++owner) {
    simulator_.run(
        cluster_.clients.blocks.write(make_object_key(owner), {1, 1}, std::string(128 * kKiB, 'v')));
  }
  ASSERT_OK(simulator_.run(write_sectors(0, 1, 'a')));
  EXPECT_EQ(read_data_area(0), 'a');
  EXPECT_EQ(cluster_.get_counter("logged_sector_bytes"), 0);
}

TEST_F(SectorLogTest, WritesTheExcessOfABurstDirectly) {
  server_.disk.get_options() = {.minimum_latency = 1s, .maximum_latency = 1s};
  std::vector<Task<Status>> writes;
  writes.reserve(256);
  for (uint64_t index = 0; index < 256; ++index) writes.push_back(write_sectors(index * 8, 8, 'a'));
  for (const Status& status : simulator_.run(collect_all(simulator_.get_driver(), std::move(writes)))) {
    EXPECT_OK(status);
  }
  EXPECT_GT(cluster_.get_counter("logged_sector_bytes"), 0);
  EXPECT_LE(cluster_.get_counter("logged_sector_bytes"), kMiB);
}

TEST_F(SectorLogTest, FailedWriteBackStopsTheServerAndLosesNothing) {
  ASSERT_OK(simulator_.run(write_sectors(0, 1, 'a')));
  server_.disk.get_options().write_error_probability = 1;
  simulator_.run_for(1s);
  EXPECT_ERROR(EIO, server_.exit_status);
  server_.disk.get_options() = {};
  restart_server();
  EXPECT_EQ(read_sector(0), 'a');
}

}  // namespace
}  // namespace gyrefs::block
