#include "block/disk_layout.h"
#include "block/server/synchronizer.h"
#include "block_cluster.h"
#include "proto/block.pb.h"

namespace gyrefs::block {
namespace {

const BlockKey kKey = make_object_key(1);
constexpr Duration kPurgeTime = 40s;

// Three servers, which form one replica set.
class VersionedBlocksTest : public testing::Test {
 protected:
  void write(BlockKey key, uint64_t counter, std::string value) {
    simulator_.run(blocks_.write(key, {1, counter}, std::move(value)));
  }
  VersionedValue read(BlockKey key = kKey) { return simulator_.run(blocks_.read(key), 20s); }
  void erase(uint64_t owner, std::vector<Range> indexes = {kWholeRange}) {
    simulator_.run(blocks_.erase(KeySpace::kObject, owner, std::move(indexes)));
  }
  size_t count_keys() { return simulator_.run(blocks_.list_keys(KeySpace::kObject)).size(); }
  SimulatedProcess& get_process(DiskId disk) { return cluster_.servers[disk].process; }
  void wait_until_caught_up(Duration timeout = 1s) {
    simulator_.run(cluster_.wait_until_caught_up(), timeout);
  }
  // Leaves server 2 crashed, and the only one without the value.
  void write_without_last_server(const std::string& value) {
    write(kKey, 1, "old value");
    simulator_.run_for(100ms);
    get_process(2).crash();
    write(kKey, 2, value);
    write(make_object_key(2), 1, "later batch");
  }
  Task<> write_many(uint64_t first_owner, uint64_t count, size_t value_size) {
    TaskGroup group(simulator_.get_driver());
    for (uint64_t owner = first_owner; owner < first_owner + count; ++owner) {
      group.spawn(blocks_.write(make_object_key(owner), {1, 1}, std::string(value_size, 'v')));
    }
    co_await group.join();
  }

  BlockCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  SimulatedNetwork& network_ = simulator_.get_network();
  VersionedClient& blocks_ = cluster_.clients.blocks;
};

TEST_F(VersionedBlocksTest, NewestVersionWinsAndDeletionIsFinal) {
  EXPECT_EQ(read().version, Version());
  write(kKey, 2, "");
  write(kKey, 1, "older");
  EXPECT_EQ(read().value, "");
  write(make_object_key(1, 1), 1, "kept");
  erase(1, {{0, 1}, {5, 5}, {2, kInfinity}});
  write(kKey, 3, "late");
  EXPECT_EQ(read().value, std::nullopt);
  EXPECT_NE(read().version, Version());
  EXPECT_EQ(read(make_object_key(1, 1)).value, "kept");
}

TEST_F(VersionedBlocksTest, ConcurrentWritesShareCommitsAndAreListedInPages) {
  simulator_.run(write_many(0, 3000, 100));
  EXPECT_LT(cluster_.get_counter("metadata_commit_count"), 100);
  simulator_.run(blocks_.write({KeySpace::kWriteLog, 1, 1}, {1, 1}, "other space"));
  EXPECT_EQ(count_keys(), 3000);
}

TEST_F(VersionedBlocksTest, PausedServerDelaysNothingAndIsRepairedLater) {
  get_process(2).pause();
  const uint64_t counter_limit = 500;
  simulator_.run(
      [&]() -> Task<> {
        for (uint64_t counter = 1; counter <= counter_limit; ++counter) {
          co_await blocks_.write(kKey, {1, counter}, std::string(64 * kKiB, 'v'));
        }
      },
      2s);
  EXPECT_LT(cluster_.get_counter("disk_write_bytes"), 2 * counter_limit * 64 * kKiB + 9 * kMiB);
  get_process(2).resume();
  simulator_.run_for(15s);
  for (const DiskId disk : {0, 1}) cluster_.restart_with_snapshot(disk, {});
  simulator_.run(cluster_.salvage_until_caught_up());
  EXPECT_EQ(read().version.counter, counter_limit);
}

TEST_F(VersionedBlocksTest, CatchUpTransfersOnlyTheDifference) {
  simulator_.run(write_many(10, 2000, 100));
  write_without_last_server("new value");
  get_process(2).restart();
  wait_until_caught_up();
  EXPECT_EQ(cluster_.get_counter("synchronized_entry_count"), 2);
}

TEST_F(VersionedBlocksTest, CatchUpListsALargeBucketInPages) {
  for (uint64_t index = 0; index < 2500; ++index) write(make_object_key(1, index), 1, "page");
  cluster_.restart_with_snapshot(0, {});
  wait_until_caught_up();
  EXPECT_EQ(cluster_.get_counter("synchronized_entry_count"), 2500);
}

TEST_F(VersionedBlocksTest, MajorityOfIntactDisksRestartsAfterTheTimeout) {
  write_without_last_server("new value");
  get_process(0).crash(CrashKind::kPowerLoss);
  get_process(1).crash(CrashKind::kPowerLoss);
  get_process(1).restart();
  get_process(2).restart();
  EXPECT_EQ(read().value, "new value");
  EXPECT_EQ(cluster_.get_counter("probe_catch_up_by_timeout"), 2);
}

TEST_F(VersionedBlocksTest, CatchUpDoesNotTimeOutDuringASlowTransfer) {
  simulator_.run_for(100ms);
  const SimulatedDisk::Snapshot snapshot = cluster_.servers[0].disk.take_snapshot();
  write_without_last_server("new value");
  cluster_.servers[1].disk.get_options() = {.minimum_latency = 2s, .maximum_latency = 2s};
  cluster_.restart_with_snapshot(0, snapshot);
  get_process(2).restart();
  network_.partition("driver", "disk-1");
  EXPECT_EQ(simulator_.run(blocks_.read(kKey), 1min).value, "new value");
  EXPECT_EQ(cluster_.get_counter("probe_catch_up_by_timeout"), 0);
}

TEST_F(VersionedBlocksTest, ReplacementKeepsItsCopyAfterAFailedCall) {
  constexpr uint64_t kEntryCount = 2000;
  write(make_object_key(2), 1, "erased");
  erase(2);
  simulator_.run(write_many(10, kEntryCount, 100));
  simulator_.run_for(kPurgeTime);
  for (const DiskId disk : {1, 2})
    cluster_.servers[disk].disk.get_options() = {.minimum_latency = 200ms, .maximum_latency = 200ms};
  const uint64_t previous_count = cluster_.get_counter("synchronized_entry_count");
  const auto count_copies = [&] { return cluster_.get_counter("synchronized_entry_count") - previous_count; };
  cluster_.restart_with_snapshot(0, {});
  ASSERT_TRUE(simulator_.run_until([&] { return count_copies() >= kEntryCount / 2; }, 1min));
  for (const char* host : {"disk-1", "disk-2"}) network_.partition("disk-0", host);
  simulator_.run_for(30s);
  network_.heal_all();
  wait_until_caught_up(1min);
  EXPECT_EQ(count_copies(), kEntryCount);
}

TEST_F(VersionedBlocksTest, PeerWhoseReadsHangCountsAsAbsent) {
  write(kKey, 1, "value");
  simulator_.run_for(100ms);
  for (const DiskId disk : {0, 2}) get_process(disk).crash();
  EXPECT_ANY_THROW(simulator_.run(blocks_.write(make_object_key(2), {1, 1}, "in doubt"), 1s));
  cluster_.servers[1].disk.get_options().read_error_probability = 1;
  for (const DiskId disk : {0, 2}) get_process(disk).restart();
  EXPECT_EQ(simulator_.run(blocks_.read(kKey), kMaxDiskLatency + 10s).value, "value");
}

// Server 0 loses its copy of a value while server 1, which has the only other one, is down.
class LostCopyTest : public VersionedBlocksTest {
 protected:
  void SetUp() override {
    write_without_last_server("new value");
    get_process(1).crash();
  }
  void expect_no_answer_until_server_returns() {
    EXPECT_ANY_THROW(read());
    // The loss must be remembered across a restart.
    get_process(0).crash(CrashKind::kPowerLoss);
    get_process(0).restart();
    EXPECT_ANY_THROW(read());
    get_process(1).restart();
    EXPECT_EQ(read().value, "new value");
    wait_until_caught_up();

    // After the repair, server 0 counts as intact again.
    simulator_.run_for(1s);
    get_process(1).crash();
    get_process(0).crash();
    get_process(0).restart();
    EXPECT_EQ(read().value, "new value");
  }
};

TEST_F(LostCopyTest, WipedDisk) {
  cluster_.restart_with_snapshot(0, {});
  get_process(2).restart();
  expect_no_answer_until_server_returns();
}

TEST_F(LostCopyTest, CorruptionFoundAtStart) {
  get_process(0).crash();
  ASSERT_EQ(cluster_.corrupt_bytes(0, "new value"), 1);
  get_process(0).restart();
  get_process(2).restart();
  expect_no_answer_until_server_returns();
}

TEST_F(LostCopyTest, CorruptionFoundByARead) {
  ASSERT_EQ(cluster_.corrupt_bytes(0, "new value"), 1);
  get_process(2).restart();
  expect_no_answer_until_server_returns();
}

TEST_F(LostCopyTest, BothAnchorsCorrupt) {
  get_process(0).crash();
  for (const uint64_t slot : {0, 1}) {
    cluster_.servers[0].disk.corrupt_sector(DiskLayout::kAnchorOffset / kSectorSize + slot);
  }
  get_process(0).restart();
  get_process(2).restart();
  expect_no_answer_until_server_returns();
}

TEST_F(LostCopyTest, LossBeyondTheFaultToleranceIsRememberedAcrossLaterWipes) {
  cluster_.restart_with_snapshot(0, {});
  cluster_.restart_with_snapshot(1, {});
  get_process(2).restart();
  EXPECT_ANY_THROW(read());
  simulator_.run(cluster_.salvage_until_caught_up());
  EXPECT_EQ(read().value, "old value");
  for (DiskId disk = 0; disk < cluster_.servers.size(); ++disk) {
    simulator_.run_for(10s);
    cluster_.restart_with_snapshot(disk, {});
    wait_until_caught_up();
    const auto status = simulator_.run(cluster_.clients.rpc.call<proto::BlockServerStatusReply>(
        rpc::Peer{simulator_.get_config().block_servers[disk].address}, proto::BlockServerStatusRequest()));
    EXPECT_TRUE(status.value().has_metadata_loss());
  }
}

TEST_F(VersionedBlocksTest, AcknowledgementOfASupersededBootIsDiscarded) {
  read();
  network_.partition_one_way("driver", "disk-1");
  network_.partition_one_way("driver", "disk-2");
  simulator_.run([&]() -> Task<> {
    TaskGroup writer(simulator_.get_driver());
    writer.spawn(blocks_.write(kKey, {1, 1}, "value"));
    co_await simulator_.sleep_for(100ms);
    cluster_.restart_with_snapshot(0, {});
    co_await cluster_.wait_until_caught_up();
    network_.heal("driver", "disk-1");
    co_await writer.join();
  });
  EXPECT_EQ(cluster_.get_counter("probe_superseded_acknowledgement"), 1);
  get_process(1).crash();
  SimulatedProcess& reader = simulator_.add_process("reader");
  BlockClients clients(reader.get_environment(), 2);
  EXPECT_EQ(reader.run(clients.blocks.read(kKey)).value, "value");
}

TEST_F(VersionedBlocksTest, ReadWritesBackAValueInDoubt) {
  network_.partition("driver", "disk-1");
  network_.partition("driver", "disk-2");
  EXPECT_ANY_THROW(simulator_.run(blocks_.write(kKey, {1, 1}, "in doubt"), 100ms));
  SimulatedProcess& reader = simulator_.add_process("reader");
  BlockClients clients(reader.get_environment(), 2);
  network_.partition("reader", "disk-2");
  EXPECT_EQ(reader.run(clients.blocks.read(kKey)).value, "in doubt");
  get_process(0).crash();
  network_.heal("reader", "disk-2");
  EXPECT_EQ(reader.run(clients.blocks.read(kKey)).value, "in doubt");
}

TEST_F(VersionedBlocksTest, TombstoneIsPurgedOnlyAfterEveryReplicaHasIt) {
  write_without_last_server("value");
  erase(1);
  simulator_.run_for(3 * kPurgeTime);
  EXPECT_NE(read().version, Version());
  get_process(2).restart();
  simulator_.run_for(kPurgeTime);
  get_process(0).crash();
  EXPECT_EQ(read().version, Version());
  EXPECT_EQ(count_keys(), 1);
}

TEST_F(VersionedBlocksTest, RolledBackDiskDoesNotRestoreAPurgedKey) {
  write(kKey, 1, "value");
  simulator_.run_for(100ms);
  const SimulatedDisk::Snapshot snapshot = cluster_.servers[0].disk.take_snapshot();
  erase(1);
  simulator_.run_for(kPurgeTime);
  cluster_.restart_with_snapshot(0, snapshot);
  cluster_.restart_all();
  simulator_.run_for(kPurgeTime);
  EXPECT_EQ(count_keys(), 0);
  EXPECT_EQ(cluster_.get_counter("probe_rollback_detected"), 1);
}

TEST_F(VersionedBlocksTest, DelayedWriteDoesNotRestoreAPurgedKey) {
  read();
  network_.partition_one_way("driver", "disk-2");
  write(kKey, 1, "value");
  SimulatedProcess& successor = simulator_.add_process("successor");
  BlockClients clients(successor.get_environment(), 2);
  successor.run(clients.blocks.erase(KeySpace::kObject, 1, {kWholeRange}));
  simulator_.run_for(kPurgeTime);
  network_.heal_all();
  simulator_.run_for(kPurgeTime);
  EXPECT_EQ(count_keys(), 0);
}

TEST_F(VersionedBlocksTest, CreatingAndDeletingObjectsLeaksNothingAndEndsIdle) {
  // The tombstones of these objects would overflow the metadata area.
  for (uint64_t first_owner = 0; first_owner < 80'000; first_owner += 2000) {
    simulator_.run([&]() -> Task<> {
      co_await write_many(first_owner, 2000, 10);
      TaskGroup group(simulator_.get_driver());
      for (uint64_t owner = first_owner; owner < first_owner + 2000; ++owner) {
        group.spawn(blocks_.erase(KeySpace::kObject, owner, {kWholeRange}));
      }
      co_await group.join();
      co_await simulator_.sleep_for(2s);
    });
  }
  EXPECT_EQ(cluster_.get_counter("probe_metadata_area_full"), 0);
  // One batch nearly fills QuorumClient::kMaxBytesInFlight. So even without a fault, the slowest replica may
  // miss deletions that the majority acknowledges while its writes are outstanding. list_keys returns the
  // union of a majority, which includes those keys until that replica's next anti-entropy pass.
  simulator_.run_for(Synchronizer::kAntiEntropyInterval);
  EXPECT_EQ(count_keys(), 0);
  simulator_.run_for(10min);
  const uint64_t event_count = simulator_.get_event_count();
  simulator_.run_for(10min);
  EXPECT_EQ(simulator_.get_event_count(), event_count);
}

TEST_F(VersionedBlocksTest, FullAreaKeepsAReserveAndAcceptsDeletions) {
  const std::string value(16 * kKiB, 'v');
  uint64_t index = 0;
  while (!blocks_.is_nearly_full()) write(make_object_key(1, index++), 1, value);
  for (int reserve_count = 0; reserve_count < 20; ++reserve_count)
    write(make_object_key(1, index++), 1, value);
  EXPECT_ANY_THROW(while (true)
                       simulator_.run(blocks_.write(make_object_key(1, index++), {1, 1}, value), 5s));

  for (uint64_t counter = 2; counter < 300; ++counter) write(kKey, counter, value);
  EXPECT_OK(simulator_.run(blocks_.write_reserved({KeySpace::kClusterRecord}, {1, 1}, value)));
  cluster_.restart_all();
  BlockClients other(simulator_.get_environment(), 2);
  simulator_.run(other.blocks.erase(KeySpace::kObject, 1, {{1, kInfinity}}));
  simulator_.run_for(2s);
  EXPECT_FALSE(blocks_.is_nearly_full());
  EXPECT_EQ(read().version.counter, 299);
}

TEST_F(VersionedBlocksTest, PromiseSurvivesPowerLossAndSuccessiveWipes) {
  const BlockKey key{KeySpace::kClusterRecord};
  Version highest;
  EXPECT_EQ(simulator_.run(blocks_.reserve(key, {1, 0}, highest))->value, std::nullopt);
  EXPECT_OK(simulator_.run(blocks_.write_reserved(key, {1, 1}, "first")));
  EXPECT_EQ(simulator_.run(blocks_.reserve(key, {2, 0}, highest))->value, "first");
  cluster_.restart_all();
  for (const DiskId disk : {0, 1, 2}) {
    wait_until_caught_up();
    cluster_.restart_with_snapshot(disk, {});
  }
  EXPECT_ERROR(ClusterError::kSuperseded, simulator_.run(blocks_.write_reserved(key, {1, 2}, "stale")));
  EXPECT_ERROR(ClusterError::kSuperseded, simulator_.run(blocks_.reserve(key, {1, 5}, highest)));
  EXPECT_EQ(highest, (Version{2, 0}));
  EXPECT_OK(simulator_.run(blocks_.write_reserved(key, {2, 1}, "second")));
  EXPECT_EQ(read(key).value, "second");
}

TEST(ClusterSizeTest, SevenHundredServersStartAndRestartQuickly) {
  BlockCluster cluster({.fault_tolerance = 2, .server_count = 700});
  cluster.simulator.run(cluster.clients.blocks.write(kKey, {1, 1}, "value"), 1s);
  cluster.restart_all();
  cluster.simulator.run(cluster.wait_until_caught_up(), 1s);
  EXPECT_EQ(cluster.simulator.run(cluster.clients.blocks.read(kKey)).value, "value");
  EXPECT_EQ(cluster.get_counter("probe_catch_up_by_timeout"), 0);
}

TEST(ClusterSizeTest, SingleServerStoresLargestValueAndNeverReturnsAnOlderOne) {
  BlockCluster cluster({.fault_tolerance = 0, .server_count = 1, .disk_size = 64 * kMiB});
  VersionedClient& blocks = cluster.clients.blocks;
  const std::string value(VersionedStore::kMaxValueSize, 'v');
  for (uint64_t counter = 1; counter <= 20; ++counter) {
    cluster.simulator.run(blocks.write(kKey, {1, counter}, value));
  }
  cluster.restart_all();
  EXPECT_TRUE(cluster.simulator.run(blocks.read(kKey)).value == value);
  cluster.simulator.run(blocks.write(kKey, {2, 1}, "newest value"));
  ASSERT_EQ(cluster.corrupt_bytes(0, "newest value"), 1);
  EXPECT_ANY_THROW(cluster.simulator.run(blocks.read(kKey), 1min));
}

}  // namespace
}  // namespace gyrefs::block
