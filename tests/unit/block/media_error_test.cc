// Unreadable and corrupt sectors in each structure of a disk.

#include "base/timeouts.h"
#include "block/disk_layout.h"
#include "block_cluster.h"
#include "proto/block.pb.h"

namespace gyrefs::block {
namespace {

constexpr uint64_t kFirstLogSector = DiskLayout::kLogOffset / kSectorSize;

// Three servers, which form one replica set.
class MediaErrorTest : public testing::Test {
 protected:
  // Returns once every replica has the value, in a batch of its own.
  void write_value(uint64_t owner, const std::string& value) {
    simulator_.run(cluster_.clients.blocks.write(make_object_key(owner), {1, ++version_counter_}, value));
    simulator_.run_for(10ms);
  }
  std::optional<std::string> read_value(uint64_t owner) {
    return simulator_.run(cluster_.clients.blocks.read(make_object_key(owner)), 30s).value;
  }
  SimulatedDisk& get_disk(DiskId disk) { return cluster_.servers[disk].disk; }
  uint64_t find_sector(DiskId disk, std::string_view bytes) {
    for (const auto& [sector, contents] : get_disk(disk).take_snapshot()) {
      if (contents.get_view().find(bytes) != std::string_view::npos) return sector;
    }
    throw std::runtime_error("no sector contains the bytes");
  }
  void restart_servers() {
    cluster_.restart_all();
    simulator_.run(cluster_.wait_until_caught_up(), 1s);
    // Replaces the broken connections.
    for (DiskId disk = 0; disk < kDiskCount; ++disk)
      simulator_.run(cluster_.clients.sectors.drain_writes(disk));
  }
  void set_read_error_probability(double probability) {
    for (const auto& server : cluster_.servers)
      server.disk.get_options().read_error_probability = probability;
  }
  rpc::Peer get_peer(DiskId disk) { return {simulator_.get_config().block_servers[disk].address}; }
  proto::BlockServerStatusReply get_status(DiskId disk) {
    return simulator_
        .run(cluster_.clients.rpc.call<proto::BlockServerStatusReply>(get_peer(disk),
                                                                      proto::BlockServerStatusRequest()))
        .value();
  }
  // Scrubs all servers concurrently, and returns the number of rewritten structures.
  uint64_t scrub_servers() {
    std::vector<Task<Result<proto::ScrubMetadataReply>>> calls;
    for (DiskId disk = 0; disk < kDiskCount; ++disk) {
      calls.push_back(cluster_.clients.rpc.call<proto::ScrubMetadataReply>(get_peer(disk),
                                                                           proto::ScrubMetadataRequest()));
    }
    uint64_t rewritten_count = 0;
    for (const auto& reply : simulator_.run(collect_all(simulator_.get_driver(), std::move(calls)))) {
      EXPECT_GE(reply.value().batch_position(), reply->end_position());
      rewritten_count += reply->rewritten_structure_count();
    }
    return rewritten_count;
  }
  void expect_no_remaining_damage() {
    for (DiskId disk = 0; disk < kDiskCount; ++disk) {
      EXPECT_EQ(get_disk(disk).count_unreadable_sectors(), 0) << "disk " << disk;
      EXPECT_EQ(get_status(disk).unreadable_sector_count(), 0) << "disk " << disk;
      EXPECT_FALSE(get_status(disk).has_metadata_loss()) << "disk " << disk;
    }
  }

  static constexpr DiskId kDiskCount = 3;
  BlockCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  uint64_t version_counter_ = 0;
};

TEST_F(MediaErrorTest, ServersStartWithAnUnreadableSuperblockAnchorOrUnusedLogSector) {
  write_value(1, "value");
  for (const uint64_t sector : {0UL, 1UL, 2UL, 3UL, kFirstLogSector + 200}) {
    SCOPED_TRACE(sector);
    for (DiskId disk = 0; disk < kDiskCount; ++disk) get_disk(disk).make_unreadable(sector);
    restart_servers();
    EXPECT_EQ(read_value(1), "value");
    expect_no_remaining_damage();
  }
}

TEST_F(MediaErrorTest, ServersStartWithAnUnreadableSectorAtTheHeadOfTheLog) {
  write_value(1, "last value");
  for (DiskId disk = 0; disk < kDiskCount; ++disk)
    get_disk(disk).make_unreadable(find_sector(disk, "last value") + 1);
  restart_servers();
  EXPECT_EQ(read_value(1), "last value");
  expect_no_remaining_damage();
}

TEST_F(MediaErrorTest, ReplacementWithAnUnreadableSectorIsFormatted) {
  write_value(1, "value");
  cluster_.restart_with_snapshot(0, {});
  get_disk(0).make_unreadable(kFirstLogSector + 1);
  simulator_.run(cluster_.wait_until_caught_up(), 1s);
  expect_no_remaining_damage();
}

TEST_F(MediaErrorTest, ScrubRewritesAllSuperblocksAndAnchors) {
  write_value(1, "value");
  for (uint64_t sector = 0; sector < kFirstLogSector; ++sector) {
    get_disk(0).make_unreadable(sector);
    get_disk(1).corrupt_sector(sector);
  }
  EXPECT_EQ(scrub_servers(), 2 * kFirstLogSector);
  EXPECT_EQ(scrub_servers(), 0);
  restart_servers();
  EXPECT_EQ(cluster_.get_counter("probe_log_anchors_lost"), 0);
  expect_no_remaining_damage();
}

TEST_F(MediaErrorTest, InvalidObsoleteBatchOnEveryReplicaDamagesNone) {
  write_value(1, "obsolete value");
  write_value(1, "current value");
  cluster_.corrupt_bytes(0, "obsolete value");
  get_disk(1).write_now(find_sector(1, "obsolete value") * kSectorSize, "overwritten header");
  get_disk(2).make_unreadable(find_sector(2, "obsolete value"));
  restart_servers();
  EXPECT_EQ(read_value(1), "current value");
  EXPECT_EQ(cluster_.get_counter("probe_obsolete_batch_corrupt"), kDiskCount);
  EXPECT_EQ(cluster_.get_counter("probe_metadata_log_corrupt"), 0);

  simulator_.run_for(1s);
  restart_servers();
  EXPECT_EQ(cluster_.get_counter("probe_obsolete_batch_corrupt"), kDiskCount);
}

TEST_F(MediaErrorTest, FlippedBitInThePaddingOfALiveBatchDamagesNoReplica) {
  write_value(1, "live value");
  write_value(2, "later batch");
  for (DiskId disk = 0; disk < kDiskCount; ++disk)
    get_disk(disk).write_now(find_sector(disk, "live value") * kSectorSize + 4000, "\x01");
  restart_servers();
  EXPECT_EQ(read_value(1), "live value");
  EXPECT_EQ(scrub_servers(), kDiskCount);
}

TEST_F(MediaErrorTest, ScrubRewritesALiveBatchWithACorruptHeaderFromMemory) {
  write_value(1, "live value");
  write_value(2, "later batch");
  for (DiskId disk = 0; disk < kDiskCount; ++disk)
    get_disk(disk).write_now(find_sector(disk, "live value") * kSectorSize, "overwritten header");
  EXPECT_EQ(scrub_servers(), kDiskCount);
  restart_servers();
  EXPECT_EQ(read_value(1), "live value");
  EXPECT_EQ(cluster_.get_counter("synchronized_entry_count"), 0);
}

TEST_F(MediaErrorTest, ReplicasThatLoseDifferentValuesAtOnceRestoreEachOther) {
  const auto make_value = [](DiskId disk) { return fmt::format("value of owner {}", disk); };
  for (DiskId disk = 0; disk < kDiskCount; ++disk) write_value(disk, make_value(disk));
  // No replica can finish its catch-up before all have found their loss.
  for (DiskId disk = 0; disk < kDiskCount; ++disk) {
    get_disk(disk).make_unreadable(find_sector(disk, make_value(disk)));
    simulator_.get_network().partition(fmt::format("disk-{}", disk),
                                       fmt::format("disk-{}", (disk + 1) % kDiskCount));
  }
  scrub_servers();
  EXPECT_EQ(cluster_.get_counter("probe_metadata_entry_corrupt"), kDiskCount);
  simulator_.get_network().heal_all();
  for (DiskId disk = 0; disk < kDiskCount; ++disk) EXPECT_EQ(read_value(disk), make_value(disk));
  expect_no_remaining_damage();
}

TEST_F(MediaErrorTest, TransientReadErrorsOnAllReplicasLoseNoValue) {
  write_value(1, "value");
  for (const Duration duration : std::initializer_list<Duration>{20ms, 1s, 20s}) {
    set_read_error_probability(1);
    simulator_.schedule_after(duration, [this] { set_read_error_probability(0); });
    EXPECT_EQ(read_value(1), "value");

    set_read_error_probability(1);
    simulator_.schedule_after(duration, [this] { set_read_error_probability(0); });
    cluster_.restart_all();
    EXPECT_EQ(read_value(1), "value");
  }
  for (const double probability : {0.3, 0.5, 0.7}) {
    set_read_error_probability(probability);
    for (int index = 0; index < 100; ++index) ASSERT_EQ(read_value(1), "value");
  }
  EXPECT_EQ(cluster_.get_counter("probe_metadata_entry_corrupt"), 0);
  EXPECT_EQ(cluster_.get_counter("probe_metadata_log_corrupt"), 0);
}

TEST_F(MediaErrorTest, ServerStopsWithoutAChangeIfNoSectorBecomesReadable) {
  write_value(1, "value");
  get_disk(0).get_options().read_error_probability = 1;
  EXPECT_EQ(read_value(1), "value");
  simulator_.run_for(kUnreadableDiskTimeout + 1s);
  EXPECT_ERROR(EIO, cluster_.servers[0].exit_status);
  get_disk(0).get_options() = {};
  restart_servers();
  EXPECT_EQ(cluster_.get_counter("synchronized_entry_count"), 0);
}

class DataMediaErrorTest : public MediaErrorTest {
 protected:
  DataMediaErrorTest() {
    simulator_.get_config().logged_shard_limit = 0;
    cluster_.allocate_data_area(0);
    write_sectors();
    get_disk(0).make_unreadable(DiskLayout(get_disk(0).get_size()).data_offset / kSectorSize + 2);
  }

  void write_sectors() {
    ASSERT_OK(simulator_.run(cluster_.clients.sectors.write_rows(
        0, kTestShard, 0, Buffer::copy_from(std::string(4 * kSectorSize, 'x')))));
  }
  // Returns the first byte of each sector, with '0' for zero.
  std::string read_sectors() {
    const Buffer sectors =
        simulator_.run(cluster_.clients.sectors.read_rows(0, kTestShard, {0, 4}, false)).value();
    std::string bytes;
    for (size_t offset = 0; offset < sectors.size(); offset += kSectorSize)
      bytes += sectors.data()[offset] == 0 ? '0' : sectors.get_view()[offset];
    return bytes;
  }
};

TEST_F(DataMediaErrorTest, OnlyTheUnreadableSectorIsInvalidUntilItIsWritten) {
  EXPECT_EQ(read_sectors(), "xx0x");
  EXPECT_EQ(get_status(0).unreadable_sector_count(), 1);
  EXPECT_EQ(cluster_.get_counter("media_error_count"), 1);
  write_sectors();
  EXPECT_EQ(read_sectors(), "xxxx");
  expect_no_remaining_damage();
}

TEST_F(DataMediaErrorTest, SectorThatFailsSlowlyIsNotReadAgain) {
  get_disk(0).get_options().media_error_latency = 7s;
  EXPECT_EQ(read_sectors(), "xx0x");
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(read_sectors(), "xx0x");
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  write_sectors();
  EXPECT_EQ(read_sectors(), "xxxx");
}

}  // namespace
}  // namespace gyrefs::block
