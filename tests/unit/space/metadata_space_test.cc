// File data on disks that also hold much metadata.

#include "block/client/block_client.h"
#include "block/client/versioned_client.h"
#include "block/metadata_usage.h"
#include "cluster/disk_confirmation.h"
#include "space_cluster.h"

namespace gyrefs::space {
namespace {

// Each of the three disks has a replica of all metadata.
class MetadataSpaceTest : public testing::Test {
 protected:
  static constexpr uint64_t kFillerObject = 1000;
  static constexpr uint64_t kFillerBlockSize = 15 * kKiB;

  explicit MetadataSpaceTest(const SpaceClusterOptions& options = {.disk_count = 3,
                                                                   .fault_tolerance = 1,
                                                                   .max_data_shards = 1})
      : cluster_(options) {}

  void write_filler_block() {
    const auto write_block = [&]() -> Task<> {
      const MemberContext& context = fixture_.get_node(0).get_context();
      block::VersionedClient blocks(context.environment, context.membership.get_rpc_client());
      co_await blocks.write({block::KeySpace::kObject, kFillerObject, filler_block_count_++}, {1, 1},
                            std::string(kFillerBlockSize, 'v'));
      // The third replica gets the block too.
      co_await context.environment.runtime.sleep_for(10ms);
    };
    cluster_.get_process(0).run(write_block(), 60s);
  }
  proto::BlockServerStatusReply fetch_server_status(DiskId disk) {
    rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
    const rpc::Peer peer{simulator_.get_config().block_servers[disk].address};
    return simulator_.run(rpc.call<proto::BlockServerStatusReply>(peer, proto::BlockServerStatusRequest()))
        .value();
  }
  bool can_shard_table_grow(DiskId disk) {
    const proto::MetadataUsage usage = fetch_server_status(disk).metadata_usage();
    return block::get_permanent_bytes(usage) < block::get_level_bytes(usage, block::kShardTableLevel + 3);
  }

  SpaceCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  ClusterFixture& fixture_ = cluster_.get_fixture();
  uint64_t filler_block_count_ = 0;
};

TEST_F(MetadataSpaceTest, RefusedTrimIsRepeatedAndDelaysNoOtherTrim) {
  // The trims of the odd rows need several calls on each disk.
  constexpr uint64_t kRowCount = 4 * block::kMaxShardsPerCall;
  std::array<std::vector<StoredData>, 2> rows_by_parity;
  for (uint64_t count = 0; count < kRowCount; ++count) {
    // Successive writes alternate between two regions, so the parity is that of the row in its region.
    const StoredData row = cluster_.write(0, kSectorPayloadSize);
    rows_by_parity.at(row.extents.front().offset / kSectorPayloadSize % 2).push_back(row);
  }
  cluster_.release_all_regions();
  const std::vector<StoredData> later_writes = cluster_.fill(0);
  cluster_.release_all_regions();
  simulator_.run_for(10s);
  // The pages take the margin of the reserve first, and its work area while no leader reaches the disk.
  while (can_shard_table_grow(0)) {
    while (can_shard_table_grow(0)) write_filler_block();
    for (const DiskId disk : {0, 1, 2}) {
      simulator_.get_network().isolate(fixture_.get_block_server(disk).get_host());
      simulator_.run_for(10s);
      simulator_.get_network().heal_all();
      simulator_.run_for(10s);
    }
  }

  cluster_.free(0, rows_by_parity[1]);
  simulator_.run_for(10s);
  ASSERT_GT(cluster_.get_count("probe_shard_table_full"), 0);
  ASSERT_GT(cluster_.get_count("probe_space_trim_refused"), 0);
  ASSERT_FALSE(can_shard_table_grow(0));
  // The sectors of these trims become pages, which empties the disk logs.
  cluster_.free(0, later_writes);
  cluster_.expect_consistent(rows_by_parity[0]);
}

// Disk 0 is the smallest one, and full of file data. It then misses more metadata than its log holds.
class FullDiskCatchUpTest : public MetadataSpaceTest {
 protected:
  FullDiskCatchUpTest()
      : MetadataSpaceTest({.disk_count = 3,
                           .fault_tolerance = 1,
                           .max_data_shards = 2,
                           .configure_block_server = [](DiskId disk, BlockServerConfig& server) {
                             if (disk != 0) server.disk_size = 96 * kMiB;
                           }}) {
    while (sum_sizes(writes_) < 64 * kMiB) writes_.push_back(cluster_.write(0, 1 * kMiB));
    cluster_.release_all_regions();
    simulator_.run_for(10s);
    fixture_.get_block_server(0).crash();
  }
  void write_filler_blocks() {
    while (filler_block_count_ * kFillerBlockSize < 9 * kMiB) write_filler_block();
  }
  void restart_without_last_disk() {
    for (const auto& member : fixture_.get_members()) member->get_process().crash();
    for (const DiskId disk : {1, 2}) fixture_.get_block_server(disk).crash();
    for (const DiskId disk : {0, 1}) fixture_.get_block_server(disk).restart();
    for (const auto& member : fixture_.get_members()) member->get_process().restart();
    // Disk 0 was down, so it waits for disk 2 or for the administrator.
    simulator_.run_for(10s);
    EXPECT_OK(simulator_.run(cluster::confirm_waiting_disks(simulator_.get_environment()), 60s).status());
    simulator_.run_for(60s);
  }

  std::vector<StoredData> writes_;
};

TEST_F(FullDiskCatchUpTest, TrimsDeadRowsWithoutALeader) {
  std::array<std::vector<StoredData>, 2> writes_by_parity;
  for (size_t index = 0; index < writes_.size(); ++index)
    writes_by_parity.at(index % 2).push_back(writes_[index]);
  cluster_.free(0, writes_by_parity[1]);
  write_filler_blocks();
  restart_without_last_disk();
  ASSERT_TRUE(fetch_server_status(0).is_caught_up());
  fixture_.wait_until_ready();
  // Without disk 2, these reads need every live row of disk 0.
  cluster_.expect_readable(0, writes_by_parity[0]);
  fixture_.get_block_server(2).restart();
  cluster_.expect_consistent(writes_by_parity[0]);
}

TEST_F(FullDiskCatchUpTest, DefersObjectsUntilLiveRowsCanMove) {
  write_filler_blocks();
  restart_without_last_disk();
  fixture_.wait_until_ready();
  cluster_.expect_readable(0, writes_);
  EXPECT_FALSE(fetch_server_status(0).is_caught_up());
  fixture_.get_block_server(2).restart();
  simulator_.run_for(60s);
  EXPECT_TRUE(fetch_server_status(0).is_caught_up());
  cluster_.expect_readable(0, writes_);
}

TEST_F(FullDiskCatchUpTest, LeaderMovesLiveRowsOffTheDisk) {
  write_filler_blocks();
  fixture_.get_block_server(0).restart();
  simulator_.run_for(60s);
  ASSERT_TRUE(fetch_server_status(0).is_caught_up());
  fixture_.get_block_server(2).crash();
  cluster_.expect_readable(0, writes_);
  cluster_.free(0, {writes_.back()});
  writes_.pop_back();
  fixture_.get_block_server(2).restart();
  cluster_.expect_consistent(writes_);
}

// The parameter is true if the leader has never had a reply from the replaced disk.
class ReplacementSpaceTest : public MetadataSpaceTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(SameAndNewLeader, ReplacementSpaceTest, testing::Bool());

TEST_P(ReplacementSpaceTest, FileDataLeavesTheSectorsThatTheCatchUpNeeds) {
  while (filler_block_count_ * kFillerBlockSize < 18 * kMiB) write_filler_block();
  simulator_.run_for(10s);
  const uint64_t free_bytes = cluster_.get_usage().free_bytes;
  fixture_.get_block_server(0).crash();
  if (GetParam()) {
    fixture_.find_leader()->get_process().crash();
    simulator_.run_for(30s);
  }
  fixture_.get_disk(0).get_options() = {.minimum_latency = 50ms, .maximum_latency = 50ms};
  cluster_.replace_disk(0);
  simulator_.run_for(2s);
  fixture_.wait_until_ready();
  simulator_.run_for(500ms);
  ASSERT_FALSE(fetch_server_status(0).is_caught_up());

  EXPECT_LE(cluster_.get_usage().free_bytes, free_bytes + free_bytes / 50);
  const std::vector<StoredData> writes = cluster_.fill(0);
  simulator_.run_for(60s);
  EXPECT_TRUE(fetch_server_status(0).is_caught_up());
  // The slow disk has filled its log, which must not restart the copy.
  EXPECT_GT(cluster_.get_count("probe_metadata_area_full"), 0);
  EXPECT_LT(cluster_.get_count("synchronized_entry_count"), filler_block_count_ * 11 / 10);
  cluster_.expect_consistent(writes);
}

}  // namespace
}  // namespace gyrefs::space
