// Writes, space accounting and the data mover in clusters with several stripe classes.
#include "space_cluster.h"

namespace gyrefs::space {
namespace {

// Indexed by StripeClass.
constexpr std::array<uint64_t, 3> kClassWriteSizes{2 * kMiB + 11, 400 * kKiB, 47'008};

struct ClassTestCase {
  size_t disk_count = 0;
  size_t group_count = 0;
  // Indexed by StripeClass.
  std::array<StripeShape, 3> shapes;
};

class StripeClassTest : public testing::TestWithParam<ClassTestCase> {
 protected:
  static SpaceClusterOptions make_options(uint64_t disk_size = 16 * kMiB) {
    SpaceClusterOptions options = make_grouped_options(GetParam().disk_count, GetParam().group_count);
    options.disk_size = disk_size;
    return options;
  }

  // Returns one write for each class, in closed regions.
  static std::vector<StoredData> write_all_classes(SpaceCluster& cluster) {
    std::vector<StoredData> writes(kClassWriteSizes.size());
    std::ranges::transform(kClassWriteSizes, writes.begin(),
                           [&](uint64_t size) { return cluster.write(0, size); });
    cluster.release_all_regions();
    return writes;
  }

  static void expect_full_shapes(SpaceCluster& cluster, const std::vector<StoredData>& writes) {
    const RegionTableContents table = cluster.load_table();
    for (size_t index = 0; index < writes.size(); ++index) {
      for (const Extent& extent : writes[index].extents) {
        const Region& region = table.regions.at(extent.region);
        EXPECT_EQ(region.layout.get_shape(), GetParam().shapes[index % kStripeClasses.size()])
            << "write " << index;
        EXPECT_FALSE(region.is_narrowed);
      }
    }
  }

  static std::vector<DiskId> crash_first_groups(SpaceCluster& cluster, size_t group_count) {
    std::vector<DiskId> disks;
    for (DiskId disk = 0; disk < GetParam().disk_count; ++disk) {
      if (disk % GetParam().group_count < group_count)
        cluster.get_fixture().get_block_server(disks.emplace_back(disk)).crash();
    }
    return disks;
  }
};

TEST_P(StripeClassTest, KeepsEachWriteInItsClassUnderANewLeader) {
  SpaceCluster cluster(make_options());
  const std::vector<StoredData> writes = write_all_classes(cluster);
  cluster.restart_leader();
  cluster.get_simulator().run_for(40s);
  expect_full_shapes(cluster, writes);
  EXPECT_EQ(cluster.get_status().compaction_region_count(), 0);
  cluster.expect_consistent(writes);
}

TEST_P(StripeClassTest, RestoresARowThatHasLostAsManySectorsAsItHasParity) {
  SpaceCluster cluster(make_options());
  const std::vector<StoredData> writes = write_all_classes(cluster);
  for (const StoredData& stored : writes) {
    const RegionLayout layout = cluster.load_table().regions.at(stored.extents.front().region).layout;
    for (size_t shard = 0; shard < layout.get_shape().parity_shard_count; ++shard)
      cluster.corrupt_sector(layout, stored.extents.front(), shard);
  }
  cluster.expect_readable(1, writes);
  cluster.scrub();
  cluster.expect_consistent(writes);
}

TEST_P(StripeClassTest, RebuildsEveryShardAndWritesFullStripesWithoutTwoGroups) {
  SpaceCluster cluster(make_options());
  std::vector<StoredData> writes;
  for (int count = 0; count < 4; ++count) append(writes, write_all_classes(cluster));
  crash_first_groups(cluster, 2);
  cluster.expect_readable(1, writes);
  append(writes, write_all_classes(cluster));
  cluster.get_simulator().run_for(30s);
  cluster.wait_for_status([](const auto& status) { return status.degraded_region_count() == 0; });
  EXPECT_GT(cluster.get_count("probe_space_shard_moved"), 0);
  expect_full_shapes(cluster, writes);
  EXPECT_EQ(cluster.scrub().incomplete_region_count(), 0);
  cluster.expect_readable(1, writes);
}

TEST_P(StripeClassTest, WidensNarrowedRegionsToTheShapeOfTheirClass) {
  SpaceCluster cluster(make_options());
  SimulatedNetwork& network = cluster.get_simulator().get_network();
  const std::string host = cluster.get_process(0).get_host();
  const auto get_server_host = [&](DiskId disk) {
    return cluster.get_fixture().get_block_server(disk).get_host();
  };
  for (DiskId disk = 6; disk < GetParam().disk_count; ++disk)
    network.partition_one_way(host, get_server_host(disk));
  const std::vector<StoredData> writes = write_all_classes(cluster);
  EXPECT_GE(cluster.get_count("probe_space_parity_reduced"), writes.size());
  for (DiskId disk = 6; disk < GetParam().disk_count; ++disk) network.heal(host, get_server_host(disk));
  cluster.wait_for_status([](const auto& status) { return status.compaction_region_count() == 0; });
  expect_full_shapes(cluster, writes);
  cluster.expect_consistent(writes);
}

TEST_P(StripeClassTest, CompactsSparseRegionsWithinTheirClass) {
  SpaceCluster cluster(make_options(256 * kMiB));
  std::vector<StoredData> kept;
  for (int count = 0; count < 8; ++count) {
    for (const uint64_t size : kClassWriteSizes) {
      const StoredData stored = cluster.write(0, size);
      // The pieces of a write can be in different regions.
      StoredData& kept_parts = kept.emplace_back();
      std::string kept_bytes;
      uint64_t extent_offset = 0;
      for (const Extent& extent : stored.extents) {
        const StoredData piece{{extent}, stored.data.get_slice(extent_offset, extent.length)};
        extent_offset += extent.length;
        std::vector<StoredData> freed;
        for (uint64_t offset = kKiB; offset + 7 * kKiB < extent.length; offset += 8 * kKiB)
          freed.push_back(get_part(piece, offset, 7 * kKiB));
        cluster.free(0, freed);
        const StoredData part = get_part(piece, 0, std::min<uint64_t>(kKiB, extent.length));
        kept_parts.extents.push_back(part.extents.front());
        kept_bytes += part.data.get_view();
      }
      kept_parts.data = Buffer::copy_from(kept_bytes);
    }
  }
  cluster.release_all_regions();
  cluster.wait_for_status([](const auto& status) { return status.compaction_region_count() == 0; });
  for (const auto& [id, region] : cluster.load_table().regions) EXPECT_NE(region.layout.packing, nullptr);
  expect_full_shapes(cluster, kept);
  cluster.expect_readable(1, kept);
}

TEST_P(StripeClassTest, FillsTheFreeSpaceThatUsageReportsAfterWritesOfAllClasses) {
  SpaceCluster cluster(make_options(8 * kMiB));
  std::vector<StoredData> writes = cluster.write_many(0, 30, 600 * kKiB);
  // With the padding that the usage allows for.
  const uint64_t free_bytes = cluster.get_usage().free_bytes * kSectorPayloadSize /
                              get_billed_sector_size(GetParam().shapes.front().data_shard_count);
  const std::vector<StoredData> filling_writes = cluster.fill(0);
  uint64_t padded_size = 0;
  for (const StoredData& stored : filling_writes) {
    for (const Extent& extent : stored.extents) padded_size += get_padded_range(extent).get_length();
  }
  EXPECT_GT(padded_size, free_bytes - free_bytes / 64);
  EXPECT_LT(padded_size, free_bytes + free_bytes / 64);
  append(writes, filling_writes);
  cluster.expect_consistent(writes);
}

TEST_P(StripeClassTest, KeepsPreallocatedSpaceFromSmallWritesAndForThem) {
  SpaceCluster cluster(make_options(8 * kMiB));
  ExtentStore& store = cluster.get_store(1);
  SimulatedProcess& process = cluster.get_process(1);
  const Extent preallocation = process.run(store.preallocate(cluster.get_usage().free_bytes / 2)).value();
  store.commit({&preallocation, 1});
  // A small write that fills whole rows of 4, 8, 12 or 16 data shards.
  const Buffer data = make_random_data(1, 48 * kSectorPayloadSize);
  Status status;
  while (status.ok()) status = cluster.get_process(0).run(cluster.store_data(0, data.size()), 60s).status();
  EXPECT_ERROR(ENOSPC, status);
  for (uint64_t offset = 0; offset + data.size() <= preallocation.length;) {
    const auto extents =
        process.run(store.write(data, true, []() -> Task<uint64_t> { co_return kInfinity; }), 60s);
    ASSERT_OK(extents) << "offset " << offset << " of " << preallocation.length;
    store.commit(*extents);
    for (const Extent& extent : *extents) offset += extent.length;
    process.run(store.free({{preallocation.region, 0, offset}}));
  }
}

TEST_P(StripeClassTest, SpreadsASingleWriterOverAllDisksWithOnePieceForAWrite) {
  SpaceCluster cluster(make_options(256 * kMiB));
  std::set<DiskId> disks;
  for (int count = 0; count < 4; ++count) {
    const StoredData stored = cluster.write(0, 4 * kMiB);
    ASSERT_EQ(stored.extents.size(), 1);
    for (const DiskId disk :
         cluster.load_table().regions.at(stored.extents.front().region).layout.get_disks())
      disks.insert(disk);
  }
  EXPECT_EQ(cluster.get_count("written_piece_count"), 4);
  EXPECT_GE(disks.size(), GetParam().disk_count * 9 / 10);
}

TEST_P(StripeClassTest, EncodesLargeWritesOnSeveralCores) {
  SpaceCluster cluster(make_options(256 * kMiB));
  cluster.get_process(0).set_external_cpu_load({.core_count = 8});
  cluster.get_simulator().run_for(1s);
  cluster.expect_consistent(
      {cluster.write(0, 2 * kMiB), cluster.write(0, 7 * kMiB + 1), cluster.write(0, 9 * kMiB)});
}

TEST_P(StripeClassTest, ScrubGivesRegionsOfAnEarlierDefaultTheParityOfTheirClass) {
  SpaceClusterOptions options = make_options();
  const uint32_t default_count = std::exchange(options.max_data_shards, 4);
  SpaceCluster cluster(options);
  const std::vector<StoredData> writes = write_all_classes(cluster);
  cluster.scrub();
  EXPECT_EQ(cluster.get_status().compaction_region_count(), 0);
  cluster.get_simulator().get_config().max_data_shards = default_count;
  cluster.restart_leader();
  cluster.scrub();
  cluster.wait_for_status([](const auto& status) { return status.compaction_region_count() == 0; });
  for (const auto& [id, region] : cluster.load_table().regions)
    EXPECT_EQ(region.layout.get_shape(), GetParam().shapes.front());
  cluster.expect_consistent(writes);
}

INSTANTIATE_TEST_SUITE_P(Clusters, StripeClassTest,
                         testing::Values(ClassTestCase{24, 24, {{{16, 3}, {8, 3}, {4, 3}}}},
                                         ClassTestCase{40, 10, {{{12, 4}, {8, 4}, {4, 3}}}},
                                         ClassTestCase{16, 10, {{{8, 4}, {8, 4}, {4, 3}}}}),
                         [](const auto& test) {
                           return fmt::format("{}DisksIn{}Groups", test.param.disk_count,
                                              test.param.group_count);
                         });

}  // namespace
}  // namespace gyrefs::space
