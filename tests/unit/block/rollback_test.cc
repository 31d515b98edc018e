#include <gtest/gtest-spi.h>

#include "block/server/boot_history.h"
#include "block/server/synchronizer.h"
#include "block_cluster.h"
#include "proto/block.pb.h"

namespace gyrefs::block {
namespace {

// Server 0 is rolled back, server 1 misses the last write, and only server 2 keeps it.
class RollbackTest : public testing::Test {
 protected:
  static constexpr Duration kRoundDuration = Synchronizer::kAntiEntropyInterval + 1s;

  void SetUp() override { write_value("old value"); }
  SimulatedProcess& get_process(DiskId disk) { return cluster_.servers[disk].process; }
  // By default, returns after a round of anti-entropy.
  void write_value(std::string value, Duration delay = kRoundDuration) {
    simulator_.run(cluster_.clients.blocks.write(make_object_key(1), {1, ++counter_}, std::move(value)));
    simulator_.run_for(delay);
  }
  std::optional<std::string> read_value() {
    return simulator_.run(cluster_.clients.blocks.read(make_object_key(1)), 1min).value;
  }
  void take_snapshot() { snapshot_ = cluster_.servers[0].disk.take_snapshot(); }
  void restart_server(DiskId disk) {
    get_process(disk).crash();
    get_process(disk).restart();
    simulator_.run_for(kRoundDuration);
  }
  void start_without_current_server(Duration crash_delay = kRoundDuration) {
    if (!get_process(1).is_crashed()) get_process(1).crash();
    write_value("new value", crash_delay);
    get_process(2).crash();
    cluster_.restart_with_snapshot(0, snapshot_);
    get_process(1).restart();
  }
  bool has_metadata_loss() {
    simulator_.run_for(2 * kRoundDuration);
    const rpc::Peer peer{simulator_.get_config().block_servers[1].address};
    return simulator_
        .run(
            cluster_.clients.rpc.call<proto::BlockServerStatusReply>(peer, proto::BlockServerStatusRequest()))
        .value()
        .has_metadata_loss();
  }
  void expect_stall_until_current_server_starts() {
    EXPECT_ANY_THROW(read_value());
    restart_server(0);
    restart_server(1);
    EXPECT_ANY_THROW(read_value());
    get_process(2).restart();
    EXPECT_EQ(read_value(), "new value");
    EXPECT_FALSE(has_metadata_loss());
  }

  BlockCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  SimulatedDisk::Snapshot snapshot_;
  uint64_t counter_ = 0;
};

TEST_F(RollbackTest, ForgottenBootPreventsAMajority) {
  take_snapshot();
  restart_server(0);
  start_without_current_server();
  expect_stall_until_current_server_starts();
}

TEST_F(RollbackTest, ForgottenChangePreventsAMajority) {
  take_snapshot();
  write_value("intermediate value");
  start_without_current_server();
  expect_stall_until_current_server_starts();
}

TEST_F(RollbackTest, FormattedReplacementPreventsAMajority) {
  SimulatedDisk& disk = simulator_.add_disk(simulator_.get_config().block_servers[0].disk_size);
  ASSERT_OK(simulator_.run(format_disk(simulator_.get_environment(), disk, 0, 77, false)));
  snapshot_ = disk.take_snapshot();
  start_without_current_server();
  expect_stall_until_current_server_starts();
}

TEST_F(RollbackTest, ZeroedReplacementOfTheCurrentServerEndsTheStallWithAReport) {
  take_snapshot();
  restart_server(0);
  start_without_current_server();
  EXPECT_ANY_THROW(read_value());
  cluster_.restart_with_snapshot(2, {});
  simulator_.run(cluster_.salvage_until_caught_up());
  EXPECT_EQ(read_value(), "old value");
  EXPECT_TRUE(has_metadata_loss());
}

// Servers 0 and 1 are in the same state as after a crash without any rollback, so they must serve.
TEST_F(RollbackTest, ForkIsReportedWhenTheOnlyWitnessReturns) {
  get_process(1).crash();
  take_snapshot();
  for (int count = 0; count < 3; ++count) restart_server(0);
  start_without_current_server();
  EXPECT_TRUE(read_value().has_value());
  restart_server(0);
  get_process(2).restart();
  EXPECT_TRUE(has_metadata_loss());
}

TEST_F(RollbackTest, RollbackBetweenTwoRoundsOfAntiEntropyIsReported) {
  get_process(1).crash();
  take_snapshot();
  write_value("intermediate value", 0s);
  start_without_current_server(0s);
  EXPECT_TRUE(read_value().has_value());
  get_process(2).restart();
  EXPECT_TRUE(has_metadata_loss());
}

// An open bug: the disks equal those after a crash that left this write in doubt on server 2.
TEST_F(RollbackTest, RollbackOfTheLastWriteIsReported) {
  get_process(1).crash();
  take_snapshot();
  start_without_current_server(0s);
  EXPECT_TRUE(read_value().has_value());
  get_process(2).restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_metadata_loss()), "has_metadata_loss");
}

TEST_F(RollbackTest, RollbackBetweenTwoRoundsOfAntiEntropyPreventsAMajority) {
  take_snapshot();
  for (int count = 0; count < 2; ++count) write_value("intermediate value", 50ms);
  start_without_current_server(0s);
  expect_stall_until_current_server_starts();
}

TEST_F(RollbackTest, RollbackToAStateAfterATimeoutIsNoFork) {
  get_process(2).crash();
  restart_server(0);
  take_snapshot();
  get_process(2).restart();
  write_value("new value");
  cluster_.restart_with_snapshot(0, snapshot_);
  EXPECT_FALSE(has_metadata_loss());
  EXPECT_EQ(read_value(), "new value");
}

TEST_F(RollbackTest, RollbackBetweenATimeoutAndTheFirstRoundOfAntiEntropyIsNoFork) {
  get_process(2).crash();
  get_process(0).crash();
  get_process(0).restart();
  write_value("intermediate value", 200ms);
  take_snapshot();
  for (int count = 0; count < 3; ++count) write_value("new value", 200ms);
  get_process(0).crash();
  get_process(2).restart();
  cluster_.restart_with_snapshot(0, snapshot_);
  EXPECT_FALSE(has_metadata_loss());
  EXPECT_GT(cluster_.get_counter("probe_rollback_detected"), 0);
  EXPECT_EQ(read_value(), "new value");
}

TEST_F(RollbackTest, RollbackToAStateBeforeAZeroedDiskIsNoFork) {
  get_process(2).crash();
  restart_server(0);
  get_process(2).restart();
  write_value("intermediate value");
  take_snapshot();
  // Server 1 can learn the time of the timeout only from the zeroed disk of server 0.
  for (const DiskId disk : {0, 1}) {
    cluster_.restart_with_snapshot(disk, {});
    simulator_.run_for(2 * kRoundDuration);
  }
  write_value("new value");
  cluster_.restart_with_snapshot(0, snapshot_);
  EXPECT_FALSE(has_metadata_loss());
  EXPECT_EQ(read_value(), "new value");
}

TEST_F(RollbackTest, RollbackWithinTheFirstBootOfAReplacementPreventsAMajority) {
  cluster_.restart_with_snapshot(0, {});
  simulator_.run_for(1s);
  take_snapshot();
  for (int count = 0; count < 2; ++count) write_value("intermediate value", 50ms);
  start_without_current_server(0s);
  expect_stall_until_current_server_starts();
}

TEST_F(RollbackTest, ForgottenBootOfAReplacementPreventsAMajority) {
  cluster_.restart_with_snapshot(0, {});
  simulator_.run_for(1s);
  take_snapshot();
  restart_server(0);
  start_without_current_server();
  expect_stall_until_current_server_starts();
}

TEST_F(RollbackTest, RebuiltPredecessorOfAReplacementPreventsAMajority) {
  cluster_.restart_with_snapshot(0, {});
  simulator_.run_for(2 * kRoundDuration);
  take_snapshot();
  cluster_.restart_with_snapshot(0, {});
  simulator_.run_for(1s);
  start_without_current_server();
  expect_stall_until_current_server_starts();
}

// Server 1 has no record of the forgotten boot, so the boot of the zeroed disk is its only proof.
TEST_F(RollbackTest, SnapshotAfterAnIncompleteReplacementPreventsAMajority) {
  get_process(1).crash();
  take_snapshot();
  restart_server(0);
  write_value("new value");
  get_process(2).crash();
  cluster_.restart_with_snapshot(0, {});
  get_process(1).restart();
  simulator_.run_for(kRoundDuration);
  cluster_.restart_with_snapshot(0, snapshot_);
  expect_stall_until_current_server_starts();
}

TEST(BootHistoryTest, LaterBootOfAReplacedDiskProvesNoRollback) {
  proto::ReplicaState replacement;
  proto::BootRecord& first_boot = *replacement.add_boot_history();
  first_boot.set_boot_number(5);
  first_boot.set_rebuild_boot_number(5);
  proto::BootRecord later_boot;
  later_boot.set_boot_number(6);
  EXPECT_FALSE(lacks_boot_record(replacement, later_boot));
  later_boot.set_rebuild_boot_number(5);
  EXPECT_TRUE(lacks_boot_record(replacement, later_boot));
}

TEST_F(RollbackTest, RestartsDuringAnOutageAreNoRollback) {
  get_process(2).crash();
  for (int count = 0; count < 40; ++count) {
    restart_server(count % 2);
    write_value("new value");
  }
  get_process(2).restart();
  EXPECT_FALSE(has_metadata_loss());
  EXPECT_EQ(cluster_.get_counter("probe_rollback_detected"), 0);
}

}  // namespace
}  // namespace gyrefs::block
