// Unreadable and corrupt sectors in each structure of a disk.

#include "base/timeouts.h"
#include "block/disk_layout.h"
#include "block/server/metadata_store.h"
#include "block_cluster.h"
#include "proto/block.pb.h"
#include "simulator/seeds.h"

namespace gyrefs::block {
namespace {

constexpr uint64_t kFirstLogSector = DiskLayout::kLogOffset / kSectorSize;

uint64_t find_sector_on(const SimulatedDisk& disk, std::string_view bytes) {
  for (const auto& [sector, contents] : disk.take_snapshot()) {
    if (contents.get_view().find(bytes) != std::string_view::npos) return sector;
  }
  throw std::runtime_error("no sector contains the bytes");
}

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
  uint64_t find_sector(DiskId disk, std::string_view bytes) { return find_sector_on(get_disk(disk), bytes); }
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
    calls.reserve(kDiskCount);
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

TEST_F(MediaErrorTest, CorruptLastBatchOfAnIdleLogIsNoTornWrite) {
  write_value(1, "older value");
  write_value(1, "last value");
  simulator_.run_for(500ms);
  for (DiskId disk = 0; disk < kDiskCount; ++disk) ASSERT_EQ(cluster_.corrupt_bytes(disk, "last value"), 1);
  cluster_.restart_all();
  EXPECT_ANY_THROW(read_value(1));
  EXPECT_EQ(cluster_.get_counter("probe_disk_log_corrupt"), kDiskCount);
}

TEST(SingleReplicaTest, CorruptLastBatchIsNoTornWriteOnceItIsAcknowledged) {
  BlockCluster cluster({.fault_tolerance = 0, .server_count = 1});
  VersionedClient& blocks = cluster.clients.blocks;
  cluster.simulator.run(blocks.write(make_object_key(1), {1, 1}, "older value"));
  cluster.simulator.run(blocks.write(make_object_key(1), {1, 2}, "last value"));
  ASSERT_EQ(cluster.corrupt_bytes(0, "last value"), 1);
  cluster.restart_all();
  EXPECT_ANY_THROW(cluster.simulator.run(blocks.read(make_object_key(1)), 30s));
  EXPECT_EQ(cluster.get_counter("probe_disk_log_corrupt"), 1);
}

TEST_F(MediaErrorTest, ServerRefusesAnchorsWhoseTailTheLogHasOverwritten) {
  const SimulatedDisk::Snapshot old_sectors = get_disk(0).take_snapshot();
  const uint64_t log_sector_count = DiskLayout(get_disk(0).get_size()).log_size / kSectorSize;
  for (uint64_t count = 0; count < log_sector_count; ++count) write_value(1, "value");
  SimulatedDisk::Snapshot sectors = get_disk(0).take_snapshot();
  for (const uint64_t anchor_sector : {1, 2}) sectors.at(anchor_sector) = old_sectors.at(anchor_sector);
  cluster_.restart_with_snapshot(0, sectors);
  simulator_.run_for(1s);
  EXPECT_ERROR(EIO, cluster_.servers[0].exit_status);
  EXPECT_EQ(read_value(1), "value");
}

class OutdatedAnchorTest : public MediaErrorTest {
 protected:
  // Returns disk 0 with its first anchors, and a log that has just reached its last sector.
  SimulatedDisk::Snapshot make_full_log() {
    const SimulatedDisk::Snapshot old_sectors = get_disk(0).take_snapshot();
    SimulatedDisk::Snapshot sectors = old_sectors;
    while (!sectors.contains(last_log_sector_)) {
      write_value(1, "value");
      sectors = get_disk(0).take_snapshot();
    }
    // The last write may have started the next lap.
    for (const auto& [sector, contents] : old_sectors) sectors.at(sector) = contents;
    return sectors;
  }

  const uint64_t last_log_sector_ = DiskLayout(get_disk(0).get_size()).data_offset / kSectorSize - 1;
};

TEST_F(OutdatedAnchorTest, ServerStartsWithAFullIntactLog) {
  cluster_.restart_with_snapshot(0, make_full_log());
  simulator_.run(cluster_.wait_until_caught_up(), 10s);
  cluster_.servers[1].process.crash();
  write_value(1, "new value");
  EXPECT_EQ(read_value(1), "new value");
}

TEST_F(OutdatedAnchorTest, ServerRefusesAFullDamagedLog) {
  SimulatedDisk::Snapshot sectors = make_full_log();
  // Recovery continues behind each of these gaps. They include the copies of the first records.
  for (uint64_t sector = kFirstLogSector + 8; sector < last_log_sector_; ++sector) {
    if (sector % 64 != 0) sectors.erase(sector);
  }
  cluster_.restart_with_snapshot(0, sectors);
  simulator_.run_for(1s);
  EXPECT_ERROR(EIO, cluster_.servers[0].exit_status);
  EXPECT_EQ(read_value(1), "value");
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
  EXPECT_EQ(cluster_.get_counter("probe_disk_log_corrupt"), 0);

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
  EXPECT_EQ(cluster_.get_counter("probe_disk_log_corrupt"), 0);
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

TEST(LostValueTest, ReplicasSurviveConcurrentLossesOfDifferentValues) {
  constexpr uint64_t kOwnerCount = 12;
  for (const uint64_t seed : list_seeds(1, 30)) {
    SCOPED_TRACE(seed);
    const uint32_t tolerance = 1 + seed % 2;
    BlockCluster cluster({.seed = seed,
                          .fault_tolerance = tolerance,
                          .server_count = 2 * tolerance + 1,
                          .disk_size = 8 * kMiB});
    Simulator& simulator = cluster.simulator;
    VersionedClient& blocks = cluster.clients.blocks;
    const auto make_value = [](uint64_t owner) { return fmt::format("<value of owner {}>", owner); };
    for (uint64_t owner = 0; owner < kOwnerCount; ++owner) {
      simulator.run(blocks.write(make_object_key(owner), {1, 1}, make_value(owner)));
      // Otherwise a late replica would store two values in one sector.
      simulator.run_for(10ms);
    }
    // Each value keeps one copy or more.
    std::vector<Task<VersionedValue>> reads;
    for (uint64_t owner = 0; owner < kOwnerCount; ++owner) {
      const uint64_t first_disk = simulator.get_random_below(cluster.servers.size());
      for (uint64_t index = simulator.get_random_below(2 * tolerance + 1); index > 0; --index) {
        SimulatedDisk& disk = cluster.servers[(first_disk + index) % cluster.servers.size()].disk;
        disk.make_unreadable(find_sector_on(disk, make_value(owner)));
      }
      reads.push_back(blocks.read(make_object_key(owner)));
    }
    simulator.enable_random_delays();
    const std::vector<VersionedValue> values =
        simulator.run(collect_all(simulator.get_driver(), std::move(reads)), 1min);
    for (uint64_t owner = 0; owner < kOwnerCount; ++owner) EXPECT_EQ(values[owner].value, make_value(owner));
    simulator.run(cluster.wait_until_caught_up(), 1min);
  }
}

// Destroys each sector of a log with overwrites, deletions and purges in turn.
TEST(IndexDigestTest, RecoveryReportsALossExactlyIfALiveRecordIsMissing) {
  Simulator simulator;
  SimulatedDisk& disk = simulator.add_disk(16 * kMiB);
  ASSERT_OK(simulator.run(DiskLog::format(simulator.get_driver(), disk, proto::ReplicaState::COMPLETE)));
  const auto open_store = [&] {
    auto store =
        std::make_unique<MetadataStore>(simulator.get_environment(), disk, DiskLayout(disk.get_size()),
                                        [](const StoreKey&, const proto::StoreEntry&) {});
    EXPECT_OK(simulator.run(store->recover()));
    return store;
  };
  auto store = open_store();
  for (uint64_t step = 1; step <= 150; ++step) {
    const StoreKey key =
        StoreKey::make(0, static_cast<uint8_t>(KeySpace::kObject), 1, simulator.get_random_below(12));
    const StoreKey tombstone = key.with_space_and_index(key.space | StoreKey::kTombstoneFlag, key.index + 1);
    if (step % 40 == 0) store->purge_tombstones(0, step);
    EXPECT_OK(step % 10 == 0
                  ? store->merge(tombstone, {step, key.index}, {})
                  : store->merge(key, {1, step}, std::string(simulator.get_random_below(6000), 'v')));
    if (simulator.get_random_bool(0.7)) simulator.run(store->flush());
  }
  simulator.run(store->flush());
  ASSERT_OK(simulator.run(store->get_log().write_anchors(0)));
  const uint64_t sector_count = store->get_log().get_end() / kSectorSize;
  const auto list_records = [&] {
    std::map<uint64_t, StoreKey> records;
    for (const auto& [position, key] : store->get_index().get_keys_by_position())
      records[position] = key.get_store_key();
    return records;
  };
  const auto expected_records = list_records();
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  uint64_t loss_count = 0;
  for (uint64_t sector = kFirstLogSector; sector < kFirstLogSector + sector_count; ++sector) {
    store.reset();
    disk.restore_snapshot(snapshot);
    disk.write_now(sector * kSectorSize, std::string(kSectorSize, '?'));
    store = open_store();
    EXPECT_EQ(store->has_lost_records(), list_records() != expected_records) << sector;
    loss_count += store->has_lost_records() ? 1 : 0;
  }
  EXPECT_GT(loss_count, 0);
  EXPECT_LT(loss_count, sector_count / 2);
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
