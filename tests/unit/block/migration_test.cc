#include "block/disk_layout.h"
#include "block/server/metadata_store.h"
#include "block/server/superblock.h"
#include "block_cluster.h"

namespace gyrefs::block {
namespace {

constexpr std::array kSuperblockOffsets{DiskLayout::kSuperblockOffset, DiskLayout::kBackupSuperblockOffset};
constexpr size_t kVersionOffset = 8;
constexpr size_t kVersion1SuperblockSize = 304;

void write_version_1_superblock(SimulatedDisk& disk) {
  std::string contents(disk.read_now(0, kVersion1SuperblockSize).get_view());
  contents[kVersionOffset] = 1;
  for (const uint64_t offset : kSuperblockOffsets)
    disk.write_now(offset, make_checksummed_block(contents).get_view());
}

TEST(MigrationTest, SurvivesPowerLossAtAnyPoint) {
  BlockCluster cluster({.fault_tolerance = 0, .server_count = 1});
  Simulator& simulator = cluster.simulator;
  BlockCluster::Server& server = cluster.servers[0];
  simulator.run(cluster.clients.blocks.write(make_object_key(1), {1, 1}, "value"));
  for (int trial = 0; trial < 300; ++trial) {
    server.process.crash();
    write_version_1_superblock(server.disk);
    // The migration may also start with only one valid copy.
    if (trial % 3 < 2) server.disk.write_now(kSuperblockOffsets.at(trial % 3) + 20, "corrupt");
    ASSERT_EQ(
        simulator.run(read_stored_settings(simulator.get_environment(), server.disk, 0))->lease_duration, 0s);
    for (int crash_count = 0; crash_count < 2; ++crash_count) {
      server.process.restart();
      simulator.run_for(simulator.get_random_duration(0ms, 5ms));
      server.process.crash(CrashKind::kPowerLoss);
    }
    server.process.restart();
    simulator.run(cluster.wait_until_caught_up(), 5s);
    ASSERT_OK(server.exit_status);
    ASSERT_EQ(simulator.run(cluster.clients.blocks.read(make_object_key(1))).value, "value");
    for (const uint64_t offset : kSuperblockOffsets)
      ASSERT_EQ(server.disk.read_now(offset, kSectorSize).get_view()[kVersionOffset], 6);
  }
  EXPECT_EQ(simulator.run(read_stored_settings(simulator.get_environment(), server.disk, 0))->lease_duration,
            simulator.get_config().lease_duration);
}

std::string make_migrated_value(uint64_t owner, uint64_t index) {
  return fmt::format("{} {:7000}", owner, index);
}

// Gives `disk` a log without a shard table, and with blocks of the owner `disk_id` up to the limit of
// format 1. Returns their number.
Task<uint64_t> fill_version_1_log(Environment environment, SimulatedDisk& disk, DiskId disk_id) {
  EXPECT_OK(co_await format_disk(environment, disk, disk_id, /*cluster_id=*/1, /*overwrite=*/true));
  const DiskLayout layout(disk.get_size());
  MetadataStore store(environment, disk, layout, {});
  EXPECT_OK(co_await store.recover());
  uint64_t block_count = 0;
  for (; store.get_index().get_live_bytes() < layout.get_metadata_capacity() / 8 * 7; ++block_count) {
    const StoreKey key = StoreKey::make(0, static_cast<uint8_t>(KeySpace::kObject), disk_id, block_count);
    EXPECT_OK(store.merge(key, {1, 1}, make_migrated_value(disk_id, block_count)));
  }
  co_await store.flush();
  co_return block_count;
}

// The parameter is the seed.
class FullLogMigrationTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, FullLogMigrationTest, testing::Range<uint64_t>(0, 8));

TEST_P(FullLogMigrationTest, ReplicasMergeMoreThanALogHoldsAndKeepTheFileData) {
  BlockCluster cluster({.seed = GetParam() + 1, .disk_size = 32 * kMiB});
  Simulator& simulator = cluster.simulator;
  const DiskLayout layout(32 * kMiB);
  // The fill bytes of consecutive sectors: listed as used, stale, or used by their contents.
  constexpr std::string_view kSectorKinds = "uscss";
  std::string data_area;
  SectorUsage usage{{}, [](std::string_view contents) { return contents.back() == 'c'; }};
  for (uint64_t sector = 0; sector < layout.data_sector_count; ++sector) {
    data_area.append(kSectorSize, kSectorKinds[sector % kSectorKinds.size()]);
    if (data_area.back() == 'u') usage.used_sectors.insert({sector, sector + 1});
  }
  cluster.read_usage = [&]() -> Task<Result<SectorUsage>> {
    if (simulator.get_random_bool(0.3)) co_return make_error(EIO, "injected failure");
    co_return usage;
  };
  std::vector<uint64_t> block_counts;
  for (BlockCluster::Server& server : cluster.servers) server.process.crash();
  for (BlockCluster::Server& server : cluster.servers) {
    block_counts.push_back(
        simulator.run(fill_version_1_log(simulator.get_environment(), server.disk, block_counts.size())));
    server.disk.write_now(layout.data_offset, data_area);
    write_version_1_superblock(server.disk);
  }
  for (uint64_t power_loss_count = 0; power_loss_count <= GetParam(); ++power_loss_count) {
    cluster.restart_all();
    simulator.run_for(simulator.get_random_duration(0ms, 40ms));
  }
  simulator.run(cluster.wait_until_caught_up(), 60s);

  BlockClient& client = cluster.clients.sectors;
  AdoptedShard shard{{kTestShard, {}}, 0};
  shard.rows.rows.insert({0, layout.data_sector_count});
  simulator.run(client.drain_writes(0));
  ASSERT_OK(simulator.run(client.adopt_shards(0, {shard})));
  const ShardList list = simulator.run(client.list_shards(0, {})).value();
  ASSERT_FALSE(list.is_complete);
  ASSERT_OK(simulator.run(client.complete_shard_table(0, list.table_instance, 1)));
  for (uint64_t row = 0; row < layout.data_sector_count; row += 64) {
    const Buffer sectors = simulator.run(client.read_rows(0, kTestShard, {row, row + 64})).value();
    std::string expected = data_area.substr(row * kSectorSize, sectors.size());
    // A stale row whose sector a page has taken reads as zeros.
    for (size_t offset = 0; offset < expected.size(); offset += kSectorSize) {
      if (expected[offset] == 's' && sectors.data()[offset] == 0)
        expected.replace(offset, kSectorSize, kSectorSize, '\0');
    }
    ASSERT_TRUE(sectors.get_view() == expected) << "row " << row;
  }
  for (uint64_t owner = 0; owner < block_counts.size(); ++owner) {
    for (uint64_t index = 0; index < block_counts[owner]; ++index) {
      ASSERT_EQ(simulator.run(cluster.clients.blocks.read(make_object_key(owner, index))).value,
                make_migrated_value(owner, index));
    }
  }
}

}  // namespace
}  // namespace gyrefs::block
