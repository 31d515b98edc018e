#include "simulator/seeds.h"
#include "space/filler_payload.h"
#include "space_cluster.h"

namespace gyrefs::space {
namespace {

constexpr uint64_t kNarrowRowSize = 3 * kSectorPayloadSize;
constexpr uint64_t kWideRowSize = 4 * kSectorPayloadSize;

Buffer make_filler(uint64_t size) {
  Buffer payloads = Buffer::allocate_zeroed(size);
  for (uint64_t offset = 0; offset < size; offset += kSectorPayloadSize) {
    std::ranges::copy(kFillerPrefix, payloads.data() + offset);
  }
  return payloads;
}

size_t count_narrow_regions(SpaceCluster& cluster) {
  return std::ranges::count_if(cluster.load_table().regions,
                               [](const auto& entry) { return entry.second.layout.shards.size() < 6; });
}

// Counts the narrow regions whose live bytes need as many rows in the wide layout, which has the same parity.
size_t count_regions_without_widening_gain(SpaceCluster& cluster) {
  return std::ranges::count_if(cluster.load_table().regions, [](const auto& entry) {
    const Region& region = entry.second;
    return region.layout.get_shape() == StripeShape{3, 2} &&
           divide_rounding_up(region.live_bytes.get_total_length(), kWideRowSize) >= region.live_row_count;
  });
}

void set_disk_latency(SpaceCluster& cluster, DiskId disk, Duration latency) {
  cluster.get_fixture().get_disk(disk).get_options() = {.minimum_latency = latency,
                                                        .maximum_latency = latency};
}

// Starts with one of six disks down.
class WideningTest : public testing::Test {
 protected:
  WideningTest() {
    cluster_.get_fixture().get_block_server(2).crash();
    cluster_.get_simulator().run_for(15s);
  }

  void restart_disk_and_widen(size_t expected_narrow_count = 0) {
    cluster_.release_all_regions();
    EXPECT_GT(count_narrow_regions(cluster_), 0);
    cluster_.get_fixture().get_block_server(2).restart();
    cluster_.get_simulator().run_for(40s);
    EXPECT_EQ(count_narrow_regions(cluster_), expected_narrow_count);
  }

  SpaceCluster cluster_{{.disk_size = 16 * kMiB}};
};

TEST_F(WideningTest, RestoresTheCapacityUnderANewLeader) {
  std::vector<StoredData> writes = cluster_.write_many(0, 10, 2 * kMiB);
  cluster_.expect_readable(1, writes);
  cluster_.get_fixture().find_leader()->get_process().crash();
  cluster_.get_simulator().run_for(30s);
  // The sizes are random, so the last region can have only a few rows.
  cluster_.release_all_regions();
  restart_disk_and_widen(count_regions_without_widening_gain(cluster_));
  EXPECT_EQ(count_narrow_regions(cluster_), count_regions_without_widening_gain(cluster_));
  // The fill overwrites the sectors of the layouts that node 1 has cached.
  append(writes, cluster_.fill(0));
  EXPECT_GT(sum_sizes(writes), cluster_.get_usage().total_bytes * 97 / 100);
  for (const DiskId disk : {0, 1}) cluster_.get_fixture().get_block_server(disk).crash();
  cluster_.expect_readable(1, writes);
}

TEST_F(WideningTest, NewLeaderWidensTheSmallestRegionThatSavesARow) {
  const StoredData stored = cluster_.write(0, 4 * kNarrowRowSize);
  cluster_.get_fixture().find_leader()->get_process().crash();
  cluster_.get_simulator().run_for(30s);
  restart_disk_and_widen();
  cluster_.expect_consistent({stored});
}

TEST_F(WideningTest, KeepsARegionThatNeedsAsManyRowsInTheWideLayout) {
  const StoredData stored = cluster_.write(0, 3 * kNarrowRowSize);
  restart_disk_and_widen(/*expected_narrow_count=*/1);
  EXPECT_EQ(cluster_.get_status().compaction_region_count(), 0);
  for (const DiskId disk : {0, 1}) cluster_.get_fixture().get_block_server(disk).crash();
  cluster_.expect_readable(1, {stored});
}

TEST_F(WideningTest, NeverReturnsOtherBytesForAFreedExtent) {
  const StoredData kept = cluster_.write(0, 9 * kNarrowRowSize);
  const StoredData freed = cluster_.write(0, kNarrowRowSize);
  cluster_.free(0, {freed});
  restart_disk_and_widen();
  cluster_.expect_readable(1, {kept});
  const Extent shared_payload{freed.extents[0].region, freed.extents[0].offset, kSectorPayloadSize};
  EXPECT_ERROR(ClusterError::kExtentFreed,
               cluster_.get_process(1).run(cluster_.get_store(1).read(shared_payload)));
}

// The state in which the widening of disk format 1 leaves a row: one payload is dead, and holds filler.
TEST_F(WideningTest, NeverReturnsFillerForAFreedExtent) {
  StoredData stored{{}, make_filler(9 * kNarrowRowSize)};
  stored.extents = cluster_.get_process(0).run(cluster_.get_store(0).write(stored.data)).value();
  cluster_.get_store(0).commit(stored.extents);
  const StoredData freed = get_part(stored, 0, kSectorPayloadSize);
  cluster_.free(0, {freed});
  EXPECT_ERROR(ClusterError::kExtentFreed,
               cluster_.get_process(0).run(cluster_.get_store(0).read(freed.extents[0])));
}

TEST_F(WideningTest, ReturnsFileDataThatLooksLikeFiller) {
  StoredData stored{{}, make_filler(9 * kNarrowRowSize)};
  stored.extents = cluster_.get_process(0).run(cluster_.get_store(0).write(stored.data)).value();
  cluster_.get_store(0).commit(stored.extents);
  cluster_.expect_readable(0, {stored});
  restart_disk_and_widen();
  cluster_.expect_consistent({stored});
}

// A disk that was rolled back may hold a sector with the same region, row and shard from another layout.
TEST_F(WideningTest, SectorOfTheNarrowLayoutIsInvalidInTheWideOne) {
  const StoredData stored = cluster_.write(0, 12 * kNarrowRowSize);
  const auto locate_second_sector = [&] {
    const RegionLayout layout = cluster_.load_table().regions.at(stored.extents[0].region).layout;
    return std::pair(&cluster_.get_fixture().get_disk(layout.shards[0].disk),
                     cluster_.find_sector(layout, 1, 0) * kSectorSize);
  };
  const auto [narrow_disk, narrow_offset] = locate_second_sector();
  const Buffer narrow_sector = narrow_disk->read_now(narrow_offset, kSectorSize);
  restart_disk_and_widen();
  const auto [wide_disk, wide_offset] = locate_second_sector();
  wide_disk->write_now(wide_offset, narrow_sector.get_view());
  cluster_.expect_readable(1, {stored});
  EXPECT_GT(cluster_.get_count("probe_space_invalid_sector_read"), 0);
}

TEST_F(WideningTest, CopyStartsAgainIfATargetDiskIsWipedDuringIt) {
  const StoredData stored = cluster_.write(0, 8 * kMiB);
  cluster_.release_all_regions();
  ClusterFixture& fixture = cluster_.get_fixture();
  const auto count_sectors = [&] { return fixture.get_disk(2).take_snapshot().size(); };
  const size_t initial_count = count_sectors();
  fixture.get_block_server(2).restart();
  // Another disk slows each batch down, so the restart falls between two writes to disk 2.
  cluster_.get_simulator().run_for(20s);
  set_disk_latency(cluster_, 3, 700ms);
  while (count_sectors() < initial_count + 50) cluster_.get_simulator().run_for(100ms);
  cluster_.get_simulator().run_for(100ms);
  cluster_.replace_disk(2);
  cluster_.get_simulator().run_for(10s);
  fixture.get_disk(3).get_options() = {};
  cluster_.get_simulator().run_for(40s);
  EXPECT_EQ(count_narrow_regions(cluster_), 0);
  cluster_.expect_consistent({stored});
}

TEST(SlowDiskTest, ReleasesTheTargetOfARegionThatStaysOpen) {
  SpaceCluster cluster({.disk_size = 16 * kMiB});
  set_disk_latency(cluster, 3, 400ms);
  EXPECT_OK(cluster.get_process(1).run(cluster.get_store(1).write(make_random_data(1, kMiB))));
  cluster.get_fixture().get_disk(3).get_options() = {};
  EXPECT_GT(count_narrow_regions(cluster), 0);
  EXPECT_GT(sum_sizes(cluster.fill(0)) + 2 * kMiB, cluster.get_usage().total_bytes);
}

// The pieces of the waiting write keep their regions open, whose targets hold the remaining space.
TEST(SlowDiskTest, WriteDoesNotWaitForTheWideningOfItsOwnRegions) {
  SpaceCluster cluster({.disk_size = 16 * kMiB});
  Simulator& simulator = cluster.get_simulator();
  simulator.get_network().partition_one_way(cluster.get_fixture().get_block_server(2).get_host(),
                                            cluster.get_process(0).get_host());
  std::vector<StoredData> writes = cluster.write_many(0, 1, 100 * kKiB);
  simulator.run_for(5s);
  const uint64_t size = cluster.get_usage().total_bytes * 6 / 10;
  const TimePoint start_time = simulator.get_time();
  writes.push_back(cluster.write(0, size));
  EXPECT_LT(simulator.get_time() - start_time, 15s);
  cluster.expect_readable(1, writes);
}

// Copies on three disks fill those first, and their widening frees space on those only.
TEST(SlowDiskTest, KeepsAllDisksEquallyFull) {
  SpaceCluster cluster;
  std::vector<StoredData> writes;
  for (const DiskId disk : {0, 1, 2}) {
    set_disk_latency(cluster, disk, 400ms);
    writes.push_back(cluster.write(0, 100 * kKiB));
    set_disk_latency(cluster, disk, 20ms);
  }
  append(writes, cluster.fill(0));
  EXPECT_GT(sum_sizes(writes), cluster.get_usage().total_bytes * 99 / 100);
  EXPECT_EQ(count_narrow_regions(cluster), 0);
}

class StallingDiskTest : public testing::TestWithParam<uint64_t> {};

// On an overloaded machine, healthy disks stall in turn.
TEST_P(StallingDiskTest, CostsNoCapacity) {
  SpaceCluster cluster({.seed = GetParam(), .disk_size = 12 * kMiB, .node_count = 3});
  Simulator& simulator = cluster.get_simulator();
  const uint64_t total_bytes = cluster.get_usage().total_bytes;
  std::vector<StoredData> writes;
  bool should_crash_leader = GetParam() % 2 == 1;
  while (sum_sizes(writes) < total_bytes * 9 / 10) {
    const DiskId disk = simulator.get_random_below(6);
    set_disk_latency(cluster, disk, simulator.get_random_duration(0ms, 400ms));
    writes.push_back(cluster.write(simulator.get_random_below(3), kMiB));
    cluster.get_fixture().get_disk(disk).get_options() = {};
    if (sum_sizes(writes) > total_bytes / 2 && std::exchange(should_crash_leader, false)) {
      cluster.get_fixture().find_leader()->get_process().crash();
    }
  }
  append(writes, cluster.fill(0));
  EXPECT_GT(sum_sizes(writes), total_bytes * 97 / 100);
  EXPECT_GT(cluster.get_count("probe_space_region_widened"), 0);
  cluster.expect_consistent(writes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StallingDiskTest, testing::ValuesIn(list_seeds(0, 4)));

}  // namespace
}  // namespace gyrefs::space
