#include "block/disk_layout.h"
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
    ASSERT_EQ(simulator.run(read_stored_lease_duration(simulator.get_environment(), server.disk, 0)).value(),
              0s);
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
      ASSERT_EQ(server.disk.read_now(offset, kSectorSize).get_view()[kVersionOffset], 2);
  }
  EXPECT_EQ(simulator.run(read_stored_lease_duration(simulator.get_environment(), server.disk, 0)).value(),
            simulator.get_config().lease_duration);
}

}  // namespace
}  // namespace gyrefs::block
