#include <gmock/gmock.h>

#include "block/disk_layout.h"
#include "block/placement.h"
#include "block_cluster.h"

namespace gyrefs::block {
namespace {

class DiskFormatTest : public testing::Test {
 protected:
  Status format(bool overwrite = false) {
    return simulator_.run(format_disk(simulator_.get_environment(), disk_, 0, 77, overwrite));
  }
  Result<std::unique_ptr<BlockServer>> open(DiskId disk_id = 0) {
    return simulator_.run(BlockServer::open(simulator_.get_environment(), *server_, disk_, disk_id));
  }
  void expect_refusal(const std::string& message_part, DiskId disk_id = 0) {
    const uint64_t write_count = disk_.get_write_count();
    EXPECT_THAT(open(disk_id).status().ToString(), testing::HasSubstr(message_part));
    EXPECT_EQ(disk_.get_write_count(), write_count);
  }

  Simulator simulator_{1, make_block_config({.server_count = 4})};
  Config& config_ = simulator_.get_config();
  SimulatedDisk& disk_ = simulator_.add_disk(16 * kMiB);
  std::unique_ptr<rpc::RpcServer> server_ =
      *rpc::RpcServer::create(simulator_.get_environment(), {"driver", 0});
};

TEST_F(DiskFormatTest, FormatRefusesExistingData) {
  for (const uint64_t offset : {0 * kMiB, 64 * kKiB, 8 * kMiB, 16 * kMiB - 4}) {
    disk_.wipe();
    disk_.write_now(offset, "data");
    EXPECT_ERROR(EEXIST, format());
  }
  EXPECT_EQ(disk_.get_write_count(), 0);
  EXPECT_OK(format(true));
  EXPECT_ERROR(EEXIST, format());
}

TEST_F(DiskFormatTest, FormatRefusesInvalidGeometry) {
  for (const uint64_t disk_size : {1 * kMiB, 32 * kMiB}) {
    config_.block_servers[0].disk_size = disk_size;
    EXPECT_ERROR(EINVAL, format());
  }
  config_ = make_block_config({.fault_tolerance = 2});
  EXPECT_ERROR(EINVAL, format());
}

TEST_F(DiskFormatTest, OnlyTheFirstOpenAfterFormatIsTheFirstBoot) {
  ASSERT_OK(format());
  EXPECT_TRUE((*open())->is_first_boot());
  EXPECT_FALSE((*open())->is_first_boot());
  ASSERT_OK(format(true));
  EXPECT_TRUE((*open())->is_first_boot());
  disk_.wipe();
  EXPECT_FALSE((*open())->is_first_boot());
}

TEST_F(DiskFormatTest, OpenRefusesForeignData) {
  disk_.write_now(1024, "another file system");
  expect_refusal("foreign");
  ASSERT_OK(format(true));
  disk_.write_now(0, "another file system");
  expect_refusal("foreign");
}

TEST_F(DiskFormatTest, OpenRefusesNewerFormat) {
  ASSERT_OK(format());
  for (const uint64_t offset : {DiskLayout::kSuperblockOffset, DiskLayout::kBackupSuperblockOffset})
    disk_.write_now(offset + 8, "\x07");
  expect_refusal("newer format version 7");
}

// A newer release has stopped between the two writes of its migration.
TEST_F(DiskFormatTest, OpenRefusesNewerFormatInOnlyTheFirstCopy) {
  ASSERT_OK(format());
  std::string contents(disk_.read_now(0, kSectorSize / 2).get_view());
  contents[8] = 99;
  disk_.write_now(0, make_checksummed_block(contents).get_view());
  expect_refusal("newer format version 99");
}

TEST_F(DiskFormatTest, OpenRefusesChangedConfiguration) {
  ASSERT_OK(format());
  expect_refusal("block server index 0", 1);
  expect_refusal("not in the configuration", 4);
  config_.block_servers[3].failure_group = config_.block_servers[0].failure_group;
  expect_refusal("failure group");
  config_.fault_tolerance = 0;
  expect_refusal("fault_tolerance 1");
  config_.block_servers.pop_back();
  expect_refusal("block server count 4");
  config_.block_servers[0].disk_size = 12 * kMiB;
  expect_refusal("disk_size 16777216");
  config_.cluster_name = "other";
  expect_refusal("cluster name test");
}

TEST_F(DiskFormatTest, OpenRestoresACorruptSuperblockCopy) {
  ASSERT_OK(format());
  for (const uint64_t offset : {DiskLayout::kSuperblockOffset, DiskLayout::kBackupSuperblockOffset, 0UL}) {
    disk_.write_now(offset + 20, "corrupt");
    EXPECT_OK(open());
  }
  EXPECT_EQ(simulator_.get_counter_total("probe_superblock_restored"), 3);
}

TEST_F(DiskFormatTest, OpenRestoresAFirstSectorWithoutTheMagicOrTheVersion) {
  ASSERT_OK(format());
  const std::string superblock(disk_.read_now(0, kSectorSize).get_view());
  std::vector<std::string> sectors(4, superblock);
  sectors[0][0] ^= 4;
  sectors[1][8] ^= 64;
  sectors[2] = disk_.read_now(DiskLayout::kAnchorOffset, kSectorSize).get_view();
  std::ranges::generate(sectors[3], [&] { return static_cast<char>(simulator_.get_random_number()); });
  for (const std::string& sector : sectors) {
    disk_.write_now(0, sector);
    EXPECT_OK(open());
    EXPECT_EQ(disk_.read_now(0, kSectorSize).get_view(), superblock);
  }
  disk_.write_now(0, sectors[3] + sectors[3]);
  expect_refusal("foreign");
}

TEST(ReplacementTest, SurvivesPowerLossDuringItsFormat) {
  BlockCluster cluster;
  for (int trial = 0; trial < 200; ++trial) {
    cluster.restart_with_snapshot(0, {});
    cluster.simulator.run_for(cluster.simulator.get_random_duration(0ms, 6ms));
    cluster.servers[0].process.crash(CrashKind::kPowerLoss);
    cluster.servers[0].process.restart();
    cluster.simulator.run(cluster.wait_until_caught_up(), 5s);
    ASSERT_OK(cluster.servers[0].exit_status);
  }
}

TEST(ReplacementTest, DiskOfAnotherClusterWithTheSameNameFails) {
  BlockCluster cluster;
  BlockCluster::Server& server = cluster.servers[0];
  server.process.crash();
  ASSERT_OK(
      cluster.simulator.run(format_disk(cluster.simulator.get_environment(), server.disk, 0, 78, true)));
  server.process.restart();
  cluster.simulator.run_for(10s);
  EXPECT_ERROR(EXDEV, server.exit_status);
  EXPECT_OK(cluster.servers[1].exit_status);
}

TEST(PlacementTest, ReplicasAreInDistinctGroupsAndUseEveryDisk) {
  Config config = make_block_config({.fault_tolerance = 2, .server_count = 700});
  for (DiskId disk = 0; disk < 700; ++disk)
    config.block_servers[disk].failure_group = std::to_string(disk / 100);
  std::set<DiskId> used_disks;
  for (uint64_t owner = 0; owner < 700; ++owner) {
    std::set<std::string> groups;
    const Placement placement(config);
    for (const auto [disk, term] :
         placement.get_group({}, placement.get_set({}, KeySpace::kWriteLog, owner)).slots) {
      groups.insert(config.block_servers[disk].failure_group);
      used_disks.insert(disk);
    }
    EXPECT_EQ(groups.size(), 5);
  }
  EXPECT_EQ(used_disks.size(), 700);
}

}  // namespace
}  // namespace gyrefs::block
