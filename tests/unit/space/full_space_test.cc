#include "space_cluster.h"

namespace gyrefs::space {
namespace {

// Returns disks of the given sizes in MiB, of which each `disks_per_group` share a failure group.
SpaceClusterOptions make_unequal_disks(const std::vector<uint64_t>& sizes, size_t disks_per_group = 1) {
  return {.disk_count = sizes.size(),
          .node_count = 12,
          .configure_block_server = [=](DiskId disk, BlockServerConfig& server) {
            server.disk_size = sizes[disk] * kMiB;
            server.failure_group = std::to_string(disk / disks_per_group);
          }};
}

class FillTest : public testing::TestWithParam<SpaceClusterOptions> {};

TEST_P(FillTest, UsesTheReservationsOfIdleNodesAndRefills) {
  SpaceCluster cluster(GetParam());
  std::vector<StoredData> small_writes;
  for (size_t node = 1; node < GetParam().node_count; ++node) small_writes.push_back(cluster.write(node, 10));
  const uint64_t total_bytes = cluster.get_usage().total_bytes;
  for (const size_t node : {0, 1}) {
    const std::vector<StoredData> writes = cluster.fill(node);
    EXPECT_GT(sum_sizes(writes), total_bytes * 97 / 100);
    cluster.expect_readable(2, writes);
    cluster.free(2, writes);
  }
  cluster.expect_consistent(small_writes);
}

INSTANTIATE_TEST_SUITE_P(Disks, FillTest,
                         testing::Values(make_unequal_disks({16, 16, 16, 16, 16, 16}),
                                         make_unequal_disks({32, 32, 24, 16, 8, 8}),
                                         make_unequal_disks({32, 8, 12, 16, 8, 24, 8, 20, 10}),
                                         make_unequal_disks({8, 16, 8, 8, 12, 12, 24, 8, 8, 10, 16, 16}, 2)));

TEST(FullSpaceTest, FailsPromptlyAndEnsuresNoSpace) {
  SpaceCluster cluster({.disk_size = 8 * kMiB});
  EXPECT_OK(cluster.get_process(1).run(cluster.get_store(1).ensure_space(100)));
  cluster.fill(0);
  EXPECT_ERROR(ENOSPC, cluster.get_process(1).run(cluster.get_store(1).ensure_space(100), 100ms));
  EXPECT_ERROR(ENOSPC, cluster.get_process(1).run(cluster.store_data(1, kMiB), 100ms));
}

TEST(FullSpaceTest, LosesNoCapacityToASlowDisk) {
  SpaceCluster cluster({.disk_size = 16 * kMiB});
  const uint64_t total_bytes = cluster.get_usage().total_bytes;
  cluster.get_fixture().get_disk(3).get_options() = {.minimum_latency = 20ms, .maximum_latency = 30ms};
  const uint64_t small_bytes = sum_sizes(cluster.write_many(0, 12, 100 * kKiB));
  EXPECT_GT(small_bytes + sum_sizes(cluster.fill(0)), total_bytes * 97 / 100);
  EXPECT_GT(cluster.get_count("probe_space_slow_disk_avoided"), 0);
}

TEST(FullSpaceTest, ReusesScatteredRows) {
  SpaceCluster cluster({.disk_size = 8 * kMiB});
  std::vector<StoredData> kept;
  std::vector<StoredData> freed;
  // These are all rows outside the reserve.
  for (int count = 0; count < 992; ++count)
    (count % 2 == 0 ? kept : freed).push_back(cluster.write(0, 16000));
  cluster.free(1, freed);
  kept.push_back(cluster.write(1, 496 * 4 * kSectorPayloadSize));
  cluster.expect_consistent(kept);
}

// A full metadata area has space only for transactions of a bounded size.
TEST(FullSpaceTest, FreesManyRangesOfOneRegionInSeveralTransactions) {
  constexpr uint64_t kRangeCount = 8000;
  constexpr uint64_t kMaxRangesPerTransaction = 1280;
  SpaceCluster cluster;
  const StoredData stored = cluster.write(0, kRangeCount * 16);
  std::vector<StoredData> kept;
  std::vector<StoredData> freed;
  for (uint64_t index = 0; index < 2 * kRangeCount; ++index)
    (index % 2 == 0 ? kept : freed).push_back(get_part(stored, index * 8, 8));
  cluster.release_all_regions();
  const uint64_t initial_count = cluster.get_count("region_table_transaction_count");
  cluster.free(1, freed);
  EXPECT_GE(cluster.get_count("region_table_transaction_count") - initial_count,
            kRangeCount / kMaxRangesPerTransaction);
  cluster.expect_consistent(kept);
}

TEST(FullSpaceTest, AsksOtherNodesToReclaimSpace) {
  SpaceCluster cluster({.disk_size = 8 * kMiB});
  const std::vector<StoredData> writes = cluster.fill(0);
  cluster.reclaim_space = [&](ExtentStore& store) {
    return store.free(&store == &cluster.get_store(1) ? writes.front().extents : std::vector<Extent>());
  };
  EXPECT_OK(cluster.get_process(0).run(cluster.store_data(0, writes.front().data.size())));
}

Task<> free_after_delay(SpaceCluster& cluster, std::vector<Extent> extents, Duration delay) {
  co_await cluster.get_process(1).sleep_for(delay);
  co_await cluster.get_store(1).free(std::move(extents));
}

TEST(FullSpaceTest, WaitsForANodeThatReclaimsSlowly) {
  SpaceCluster cluster({.disk_size = 8 * kMiB});
  const std::vector<StoredData> writes = cluster.fill(0);
  cluster.reclaim_space = [&](ExtentStore& store) {
    return &store == &cluster.get_store(1) ? free_after_delay(cluster, writes.front().extents, 7s)
                                           : store.free({});
  };
  EXPECT_OK(cluster.get_process(0).run(cluster.store_data(0, writes.front().data.size()), 30s));
}

Task<> free_and_rewrite(SpaceCluster& cluster, StoredData& stored, bool should_rewrite) {
  co_await cluster.get_store(1).free(stored.extents);
  if (should_rewrite) stored = *co_await cluster.store_data(1, stored.data.size());
}

TEST(FullSpaceTest, OutlastsAnotherWriterThatTakesTheFreedSpace) {
  SpaceCluster cluster({.disk_size = 8 * kMiB});
  StoredData overwritten = cluster.write(1, kMiB);
  cluster.fill(0);
  int rewrite_count = 0;
  cluster.reclaim_space = [&](ExtentStore& store) {
    return &store == &cluster.get_store(1) ? free_and_rewrite(cluster, overwritten, ++rewrite_count <= 4)
                                           : store.free({});
  };
  EXPECT_OK(cluster.get_process(0).run(cluster.store_data(0, kMiB / 2)));
  EXPECT_GT(rewrite_count, 4);
}

TEST(FullSpaceTest, WaitsForTheRecoveryOfADeadOwner) {
  SpaceCluster cluster({.disk_size = 8 * kMiB});
  EXPECT_OK(cluster.get_process(1).run(cluster.get_store(1).write(make_random_data(1, 10 * kMiB))));
  cluster.get_simulator().run_for(2s);
  cluster.get_process(1).crash();
  EXPECT_OK(cluster.get_process(0).run(cluster.store_data(0, 10 * kMiB), 30s));
}

TEST(FullSpaceTest, WaitsForDisksThatAreDown) {
  SpaceCluster cluster(make_unequal_disks({32, 32, 32, 8, 8, 8}));
  // The other four disks hold 8 MiB by themselves.
  for (const DiskId disk : {0, 1}) {
    SimulatedProcess& server = cluster.get_fixture().get_block_server(disk);
    server.crash();
    cluster.get_simulator().schedule_after(20s, [&server] { server.restart(); });
  }
  cluster.write(0, 4 * kMiB);
  for (const DiskId disk : {0, 1}) EXPECT_TRUE(cluster.get_fixture().get_block_server(disk).is_crashed());
  EXPECT_OK(cluster.get_process(0).run(cluster.store_data(0, 5 * kMiB)));
}

}  // namespace
}  // namespace gyrefs::space
