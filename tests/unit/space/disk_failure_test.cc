#include <gmock/gmock.h>

#include "space_cluster.h"

namespace gyrefs::space {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The parameter selects the seed and an order of the six disks.
class DiskFailureTest : public testing::TestWithParam<uint64_t> {
 protected:
  DiskFailureTest() { std::ranges::shuffle(disks_, std::mt19937_64(GetParam())); }

  void crash_disks(size_t first_index) {
    for (const size_t index : {first_index, first_index + 1}) get_server(index).crash();
  }
  SimulatedProcess& get_server(size_t index) {
    return cluster_.get_fixture().get_block_server(disks_[index]);
  }

  SpaceCluster cluster_{{.seed = GetParam(), .max_data_shards = GetParam() % 4 == 0 ? 1U : 4U}};
  std::vector<DiskId> disks_{0, 1, 2, 3, 4, 5};
  std::vector<StoredData> writes_ = cluster_.write_many(0, 12, 600 * kKiB);
};

TEST_P(DiskFailureTest, ContinuesWithoutAnyTwoDisks) {
  crash_disks(0);
  const TimePoint crash_time = cluster_.get_simulator().get_time();
  append(writes_, cluster_.write_many(0, 12, 600 * kKiB));
  cluster_.expect_readable(1, writes_);
  EXPECT_LT(cluster_.get_simulator().get_time() - crash_time, 6s);
  for (const size_t index : {0, 1}) get_server(index).restart();
  cluster_.expect_consistent(writes_);
}

TEST_P(DiskFailureTest, RebuildsWipedAndRolledBackDisksBeforeTwoOthersFail) {
  const SimulatedDisk::Snapshot old_contents = cluster_.get_fixture().get_disk(disks_[0]).take_snapshot();
  append(writes_, cluster_.write_many(0, 12, 600 * kKiB));
  cluster_.replace_disk(disks_[0], old_contents);
  cluster_.replace_disk(disks_[1]);
  cluster_.expect_readable(1, writes_);
  if (GetParam() % 2 == 1) cluster_.get_fixture().find_leader()->get_process().crash();
  cluster_.get_simulator().run_for(5s);
  cluster_.wait_for_repair();
  crash_disks(2);
  cluster_.expect_readable(1, writes_);
}

TEST_P(DiskFailureTest, ReadsAroundAPausedDisk) {
  cluster_.expect_readable(1, writes_);
  get_server(0).pause();
  const TimePoint pause_time = cluster_.get_simulator().get_time();
  cluster_.expect_readable(1, writes_);
  EXPECT_LT(cluster_.get_simulator().get_time() - pause_time, 300ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiskFailureTest, testing::Range<uint64_t>(1, 17));

TEST(RepairTest, DelayedWriteDoesNotReachReusedSectors) {
  SpaceCluster cluster({.disk_size = 8 * kMiB});
  std::vector<StoredData> writes{cluster.write(1, kKiB)};
  SimulatedNetwork& network = cluster.get_simulator().get_network();
  network.partition_one_way(cluster.get_process(1).get_host(),
                            cluster.get_fixture().get_block_server(2).get_host());
  writes.push_back(cluster.write(1, 500 * kKiB));
  append(writes, cluster.fill(0));
  network.heal_all();
  cluster.expect_consistent(writes);
}

TEST(RepairTest, RepairsACorruptSectorThatAReaderFinds) {
  SpaceCluster cluster;
  const StoredData stored = cluster.write(0, 100 * kKiB);
  const RegionLayout layout = cluster.load_table().regions.at(stored.extents[0].region).layout;
  for (const size_t shard : {1, 4}) cluster.corrupt_sector(layout, stored.extents[0], shard);
  cluster.expect_readable(1, {stored});
  cluster.get_simulator().run_for(1s);
  cluster.expect_consistent({stored});
}

TEST(RepairTest, ScrubsParityThatNoReaderUses) {
  SpaceCluster cluster;
  const StoredData stored = cluster.write(0, 100 * kKiB);
  cluster.release_all_regions();
  const RegionTableContents table = cluster.load_table();
  cluster.corrupt_sector(table.regions.begin()->second.layout, stored.extents[0], 5);
  EXPECT_THAT(cluster.check_data(table), ElementsAre(HasSubstr("shard 5")));
  const StoredData in_open_region = cluster.write(0, kKiB);
  const proto::SpaceScrubReply reply = cluster.scrub();
  EXPECT_EQ(reply.repaired_sector_count(), 1);
  EXPECT_EQ(reply.verified_sector_count(), 8 * 6);
  EXPECT_EQ(reply.incomplete_region_count(), 0);
  cluster.expect_consistent({stored, in_open_region});
}

TEST(RepairTest, ScrubsEachRegionOnceInSteps) {
  SpaceCluster cluster;
  for (int index = 0; index < 3; ++index) {
    cluster.write(0, 100 * kKiB);
    cluster.release_all_regions();
  }
  proto::SpaceScrubRequest request;
  request.set_max_nanoseconds(1);
  for (const uint64_t remaining_count : {2, 1, 0}) {
    const proto::SpaceScrubReply reply = cluster.scrub(request);
    EXPECT_GE(reply.scrubbed_bytes(), 100 * kKiB);
    EXPECT_EQ(reply.remaining_bytes(), remaining_count * reply.scrubbed_bytes());
    EXPECT_EQ(reply.next_region() > reply.last_region(), remaining_count == 0);
    request.set_next_region(reply.next_region());
    request.set_last_region(reply.last_region());
    cluster.write(1, kKiB);
  }
}

TEST(RepairTest, ReportsLostRows) {
  SpaceCluster cluster;
  const StoredData stored = cluster.write(0, 100 * kKiB);
  const RegionLayout layout = cluster.load_table().regions.at(stored.extents[0].region).layout;
  for (const size_t shard : {0, 2, 5}) cluster.corrupt_sector(layout, stored.extents[0], shard);
  EXPECT_ERROR(EIO, cluster.get_process(1).run(cluster.verify_data(1, stored)));
  EXPECT_EQ(cluster.scrub().lost_bytes(), layout.get_row_size());
  cluster.free(0, {stored});
  EXPECT_EQ(cluster.get_status().lost_bytes(), 0);
}

TEST(RepairTest, WaitsWhileTooManyDisksAreDown) {
  SpaceCluster cluster;
  const StoredData stored = cluster.write(0, 100 * kKiB);
  for (const DiskId disk : {0, 2, 4}) {
    SimulatedProcess& server = cluster.get_fixture().get_block_server(disk);
    server.crash();
    cluster.get_simulator().schedule_after(2s, [&server] { server.restart(); });
  }
  cluster.expect_readable(1, {stored});
  EXPECT_GT(cluster.get_count("probe_space_read_retried"), 0);
}

TEST(RepairTest, MovesTheShardsOfDisksThatStayDown) {
  SpaceCluster cluster({.disk_count = 8});
  std::vector<StoredData> writes = cluster.write_many(0, 30, kMiB);
  cluster.free(0, {writes.begin(), writes.begin() + 5});
  writes.erase(writes.begin(), writes.begin() + 5);
  cluster.expect_readable(1, writes);
  for (const DiskId disk : {1, 6}) cluster.get_fixture().get_block_server(disk).crash();
  cluster.get_simulator().run_for(50s);
  EXPECT_GT(cluster.get_status().degraded_region_count(), 0);
  cluster.expect_consistent(writes);
  for (const DiskId disk : {1, 6}) EXPECT_EQ(cluster.get_status().disks(disk).used_bytes(), 0);
}

TEST(RepairTest, RewritesAPieceWithAStalledShard) {
  SpaceCluster cluster;
  std::vector<StoredData> writes = cluster.write_many(0, 4, 100 * kKiB);
  cluster.get_fixture().get_disk(3).get_options() = {.minimum_latency = 400ms, .maximum_latency = 400ms};
  const TimePoint start_time = cluster.get_simulator().get_time();
  append(writes, cluster.write_many(0, 4, 100 * kKiB));
  EXPECT_LT(cluster.get_simulator().get_time() - start_time, 400ms);
  EXPECT_EQ(cluster.get_count("probe_space_stalled_shard_cancelled"), 1);
  cluster.get_fixture().get_disk(3).get_options() = {};
  cluster.expect_consistent(writes);
}

// Returns the duration of a write of 1 MiB, whose shard for disk 3 takes `transfer_time` in the network.
Duration measure_write_over_slow_link(SpaceCluster& cluster, Duration transfer_time) {
  std::vector<StoredData> writes{cluster.write(0, kMiB)};
  auto& rates = cluster.get_simulator().get_network().get_options().bytes_per_second_by_receiver;
  rates[cluster.get_fixture().get_block_server(3).get_host()] = 256 * kKiB * 1s / transfer_time;
  const TimePoint start_time = cluster.get_simulator().get_time();
  writes.push_back(cluster.write(0, kMiB));
  const Duration duration = cluster.get_simulator().get_time() - start_time;
  rates.clear();
  cluster.expect_consistent(writes);
  return duration;
}

TEST(RepairTest, WaitsForAShardThatCongestionDelays) {
  SpaceCluster cluster;
  EXPECT_GT(measure_write_over_slow_link(cluster, 300ms), 300ms);
  EXPECT_GT(cluster.get_count("probe_shard_write_congested"), 0);
  EXPECT_EQ(cluster.get_count("probe_space_stalled_shard_cancelled"), 0);
}

TEST(RepairTest, RewritesAPieceWhoseShardHasASlowLink) {
  SpaceCluster cluster;
  EXPECT_LT(measure_write_over_slow_link(cluster, 2s), 600ms);
  EXPECT_EQ(cluster.get_count("probe_space_stalled_shard_cancelled"), 1);
}

TEST(RepairTest, RewritesAPieceWhoseServerIsSilent) {
  SpaceCluster cluster;
  std::vector<StoredData> writes{cluster.write(0, kMiB)};
  SimulatedNetwork& network = cluster.get_simulator().get_network();
  network.partition(cluster.get_process(0).get_host(), cluster.get_fixture().get_block_server(3).get_host());
  const TimePoint start_time = cluster.get_simulator().get_time();
  writes.push_back(cluster.write(0, kMiB));
  EXPECT_LT(cluster.get_simulator().get_time() - start_time, 250ms);
  EXPECT_EQ(cluster.get_count("probe_space_stalled_shard_cancelled"), 1);
  network.heal_all();
  cluster.expect_consistent(writes);
}

// Returns the shard count of each of `write_count` writes of node 0, which start 500 ms after the previous
// one.
std::vector<size_t> list_stripe_widths(SpaceCluster& cluster, size_t write_count,
                                       std::vector<StoredData>& writes) {
  std::vector<size_t> widths;
  while (widths.size() < write_count) {
    const RegionId region = writes.emplace_back(cluster.write(0, 100 * kKiB)).extents[0].region;
    widths.push_back(cluster.load_table().regions.at(region).layout.shards.size());
    cluster.get_simulator().run_for(500ms);
  }
  return widths;
}

TEST(RepairTest, NarrowsStripesForOneSecondAfterOneStall) {
  SpaceCluster cluster;
  std::vector<StoredData> writes = cluster.write_many(0, 4, 100 * kKiB);
  SimulatedProcess& server = cluster.get_fixture().get_block_server(3);
  server.pause();
  cluster.get_simulator().schedule_after(200ms, [&server] { server.resume(); });
  EXPECT_THAT(list_stripe_widths(cluster, 6, writes), testing::ElementsAre(5, 5, 6, 6, 6, 6));
  cluster.expect_consistent(writes);
}

TEST(RepairTest, RetriesADiskThatStaysSlowOnlyOnce) {
  SpaceCluster cluster;
  std::vector<StoredData> writes = cluster.write_many(0, 4, 100 * kKiB);
  auto& rates = cluster.get_simulator().get_network().get_options().bytes_per_second_by_receiver;
  rates[cluster.get_fixture().get_block_server(3).get_host()] = 16 * kKiB;
  EXPECT_THAT(list_stripe_widths(cluster, 12, writes), testing::Each(5));
  EXPECT_EQ(cluster.get_count("probe_space_stalled_shard_cancelled"), 2);
  rates.clear();
  cluster.expect_consistent(writes);
}

TEST(RepairTest, StopsWritingToASlowDisk) {
  SpaceCluster cluster;
  cluster.get_fixture().get_disk(3).get_options() = {.minimum_latency = 20ms, .maximum_latency = 30ms};
  std::vector<StoredData> writes = cluster.write_many(0, 12, 100 * kKiB);
  const TimePoint start_time = cluster.get_simulator().get_time();
  append(writes, cluster.write_many(0, 50, 100 * kKiB));
  EXPECT_LT(cluster.get_simulator().get_time() - start_time, 50 * 5ms);
  cluster.expect_consistent(writes);
}

}  // namespace
}  // namespace gyrefs::space
