#include <gmock/gmock.h>

#include "space_cluster.h"

namespace gyrefs::space {
namespace {

Duration measure_read(SpaceCluster& cluster, const StoredData& stored) {
  const TimePoint start_time = cluster.get_simulator().get_time();
  cluster.expect_readable(1, {stored});
  return cluster.get_simulator().get_time() - start_time;
}

std::vector<StoredData> write_equal_extents(SpaceCluster& cluster, size_t count, uint64_t size) {
  std::vector<StoredData> writes(count);
  for (StoredData& stored : writes) stored = cluster.write(0, size);
  return writes;
}

TEST(ShardReadTest, ReadsAWidePieceWithOneRequestForEachDataShard) {
  SpaceCluster cluster(make_grouped_options(24, 24));
  const StoredData stored = cluster.write(0, 8 * kMiB);
  cluster.expect_readable(1, {stored});
  uint64_t request_count = 0;
  for (const auto& process : cluster.get_simulator().get_processes())
    request_count += process->get_environment().metrics.get_histogram("served_read_latency").get_count();
  EXPECT_EQ(request_count, 16 * stored.extents.size());
}

TEST(ShardReadTest, PrefetchedLayoutServesAReadWithoutTheLeader) {
  SpaceCluster cluster;
  const StoredData stored = cluster.write(0, 100 * kKiB);
  cluster.get_store(1).prefetch_layouts(stored.extents);
  cluster.get_simulator().run_for(100ms);
  cluster.get_fixture().find_leader()->get_process().pause();
  EXPECT_LT(measure_read(cluster, stored), 10ms);
}

TEST(ShardReadTest, ReplacesTheSlowestDataShardByParityWithoutHedging) {
  for (DiskId slow_disk = 0; slow_disk < 6; ++slow_disk) {
    SpaceCluster cluster;
    const std::vector<StoredData> writes = write_equal_extents(cluster, 40, 100 * kKiB);
    cluster.get_fixture().get_disk(slow_disk).get_options() = {.minimum_latency = 20ms,
                                                               .maximum_latency = 20ms};
    EXPECT_LE(std::ranges::count_if(
                  writes, [&](const StoredData& stored) { return measure_read(cluster, stored) >= 20ms; }),
              8);
    EXPECT_EQ(cluster.get_count("probe_space_read_hedged"), 0);
  }
}

TEST(ShardReadTest, NewReaderAvoidsTheDiskThatOthersHaveFoundSlow) {
  for (DiskId slow_disk = 0; slow_disk < 6; ++slow_disk) {
    SpaceCluster cluster({.node_count = 8});
    const std::vector<StoredData> writes = write_equal_extents(cluster, 12, 300 * kKiB);
    cluster.get_fixture().get_disk(slow_disk).get_options() = {.minimum_latency = 20ms,
                                                               .maximum_latency = 20ms};
    // A block server caches what it has read, so the other readers read different extents.
    for (size_t node = 2; node < 8; ++node) cluster.expect_readable(node, {writes[node]});
    cluster.get_simulator().run_for(300ms);
    // These reads report the samples of the first ones.
    for (size_t node = 2; node < 8; ++node) cluster.expect_readable(node, {writes[node]});
    EXPECT_LT(measure_read(cluster, writes[8]), 20ms) << slow_disk;
  }
}

TEST(ShardReadTest, BudgetLimitsHedgingWhenAllDisksAreLate) {
  SpaceCluster cluster({.disk_size = 128 * kMiB});
  std::vector<Task<Status>> reads;
  for (const StoredData& stored : write_equal_extents(cluster, 48, kMiB))
    reads.push_back(cluster.verify_data(1, stored));
  for (DiskId disk = 0; disk < 6; ++disk)
    cluster.get_fixture().get_disk(disk).get_options() = {.minimum_latency = 50ms, .maximum_latency = 50ms};
  SimulatedProcess& process = cluster.get_process(1);
  EXPECT_THAT(process.run(collect_all(process, std::move(reads))), testing::Each(Status()));
  cluster.get_simulator().run_for(1s);
  // Both parity shards of every read would make it 72 MiB.
  EXPECT_LT(cluster.get_count("served_read_bytes"), 56 * kMiB);
}

TEST(ShardReadTest, FirstReadOfEquallyLateDisksDoesNotHedge) {
  SpaceCluster cluster(make_grouped_options(24, 24));
  const StoredData stored = cluster.write(0, 4 * kMiB);
  for (DiskId disk = 0; disk < 24; ++disk)
    cluster.get_fixture().get_disk(disk).get_options() = {.minimum_latency = 200ms, .maximum_latency = 300ms};
  EXPECT_GE(measure_read(cluster, stored), 200ms);
  EXPECT_EQ(cluster.get_count("probe_space_read_hedged"), 0);
}

TEST(ShardReadTest, HedgesAroundAHungDiskOnceTheLateDisksHaveReplied) {
  SpaceCluster cluster(make_grouped_options(24, 24));
  const StoredData stored = cluster.write(0, 4 * kMiB);
  const RegionLayout layout = cluster.load_table().regions.at(stored.extents.front().region).layout;
  for (const Shard& shard : layout.shards) {
    cluster.get_fixture().get_disk(shard.disk).get_options() = {.minimum_latency = 100ms,
                                                                .maximum_latency = 100ms};
  }
  cluster.get_fixture().get_disk(layout.shards.front().disk).set_hung(true);
  EXPECT_LT(measure_read(cluster, stored), 400ms);
  EXPECT_EQ(cluster.get_count("probe_space_read_hedged"), 1);
}

TEST(ShardReadTest, ExhaustedBudgetOnlyDelaysTheHedgeOfAHungDisk) {
  SpaceCluster cluster({.disk_size = 128 * kMiB});
  std::vector<Task<Status>> reads;
  for (const StoredData& stored : write_equal_extents(cluster, 48, kMiB))
    reads.push_back(cluster.verify_data(1, stored));
  for (const DiskId disk : {0, 3}) cluster.get_fixture().get_disk(disk).set_hung(true);
  SimulatedProcess& process = cluster.get_process(1);
  EXPECT_THAT(process.run(collect_all(process, std::move(reads)), 200ms), testing::Each(Status()));
  EXPECT_GT(cluster.get_count("probe_space_hedge_refused"), 0);
}

}  // namespace
}  // namespace gyrefs::space
