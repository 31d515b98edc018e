#include "space_cluster.h"

namespace gyrefs::space {
namespace {

// Writes `region_count` closed regions of `size` bytes.
std::vector<StoredData> write_regions(SpaceCluster& cluster, size_t region_count, uint64_t size) {
  std::vector<StoredData> writes(region_count);
  for (StoredData& stored : writes) {
    stored = cluster.write(0, size);
    cluster.release_all_regions();
  }
  return writes;
}

size_t count_regions_on(SpaceCluster& cluster, const std::vector<DiskId>& disks) {
  return std::ranges::count_if(cluster.load_table().regions, [&](const auto& entry) {
    return std::ranges::all_of(disks, [&](DiskId disk) { return entry.second.layout.uses_disk(disk); });
  });
}

void set_all_disk_latencies(SpaceCluster& cluster, size_t disk_count, Duration latency) {
  for (DiskId disk = 0; disk < disk_count; ++disk) {
    cluster.get_fixture().get_disk(disk).get_options() = {.minimum_latency = latency,
                                                          .maximum_latency = latency};
  }
}

// Returns the number of block servers on which `counter` is positive.
size_t count_servers_with_counter(SpaceCluster& cluster, size_t disk_count, const std::string& counter) {
  size_t server_count = 0;
  for (DiskId disk = 0; disk < disk_count; ++disk)
    server_count += cluster.get_fixture().get_block_server(disk).get_metrics().get_counter(counter) > 0;
  return server_count;
}

TEST(RebuildTest, NeedsOnlyEnoughFreeSectors) {
  SpaceCluster cluster({.disk_count = 8, .disk_size = 8 * kMiB});
  // One row in eight stays, so no free run of any disk has more than seven sectors.
  constexpr uint64_t kRowSize = 4 * kSectorPayloadSize;
  std::vector<StoredData> kept;
  std::vector<StoredData> freed;
  while (cluster.get_usage().free_bytes > 2 * kMiB) {
    kept.push_back(cluster.write(0, kRowSize));
    freed.push_back(cluster.write(0, 7 * kRowSize));
  }
  cluster.release_all_regions();
  cluster.free(0, freed);
  append(kept, write_regions(cluster, 2, 4 * kMiB));
  cluster.get_fixture().get_block_server(0).crash();
  cluster.get_simulator().run_for(15s);
  cluster.expect_consistent(kept);
  EXPECT_EQ(cluster.get_status().disks(0).used_bytes(), 0);
}

void verify_distributed_rebuild(DiskId disk) {
  SpaceCluster cluster({.disk_count = 12});
  const std::vector<StoredData> writes = write_regions(cluster, 24, kMiB);
  Metrics& leader_metrics = cluster.get_fixture().find_leader()->get_process().get_metrics();
  const uint64_t read_bytes = leader_metrics.get_counter("disk_read_bytes");
  const size_t region_count = count_regions_on(cluster, {disk});
  const uint64_t used_bytes = cluster.get_status().disks(disk).used_bytes();
  cluster.replace_disk(disk);
  cluster.get_simulator().run_for(5s);
  cluster.wait_for_repair();
  EXPECT_EQ(cluster.get_status().repaired_bytes(), used_bytes);
  EXPECT_LT(leader_metrics.get_counter("disk_read_bytes") - read_bytes, used_bytes / 10);
  // The invalid sector itself and four others for each.
  EXPECT_EQ(cluster.get_count("served_read_bytes"), 5 * used_bytes);
  // The disk itself executes the first eight steps. The mean region_count is 12.
  const size_t minimum_server_count = region_count >= 12 ? 4 : 1 + size_t{region_count > 8};
  EXPECT_GE(count_servers_with_counter(cluster, 12, "copy_step_count"), minimum_server_count);
  cluster.expect_consistent(writes);
}

TEST(RebuildTest, ManyBlockServersCopyAndTheLeaderDoesNot) {
  for (DiskId disk = 0; disk < 12; ++disk) {
    SCOPED_TRACE(disk);
    verify_distributed_rebuild(disk);
  }
}

TEST(RebuildTest, ReadsFromMostDisksOfTheCluster) {
  constexpr size_t kDiskCount = 24;
  SpaceCluster cluster({.disk_count = kDiskCount, .disk_size = 256 * kMiB});
  const std::vector<StoredData> writes = write_regions(cluster, 80, 100 * kKiB);
  cluster.replace_disk(0);
  cluster.get_simulator().run_for(5s);
  cluster.wait_for_repair();
  EXPECT_GT(count_servers_with_counter(cluster, kDiskCount, "served_read_bytes"), 20);
  cluster.expect_consistent(writes);
}

TEST(RebuildTest, SpreadsTheNewShardsAlthoughOneDiskHasTheMostFreeSectors) {
  constexpr DiskId kEmptyDisk = 15;
  SpaceCluster cluster({.disk_count = 16});
  cluster.get_fixture().get_block_server(kEmptyDisk).crash();
  cluster.get_simulator().run_for(15s);
  // The difference stays below the threshold of the rebalancer.
  const std::vector<StoredData> writes = write_regions(cluster, 80, 100 * kKiB);
  cluster.get_fixture().get_block_server(kEmptyDisk).restart();
  const uint64_t rebuilt_bytes = cluster.get_status().disks(0).used_bytes();
  cluster.get_fixture().get_block_server(0).crash();
  cluster.get_simulator().run_for(15s);
  cluster.expect_consistent(writes);
  EXPECT_LT(cluster.get_status().disks(kEmptyDisk).used_bytes(), rebuilt_bytes / 4);
}

TEST(RebuildTest, TakesTheLeastRedundantRegionsFirstAndEstimatesTheRest) {
  SpaceCluster cluster({.disk_count = 9});
  const std::vector<StoredData> writes = write_regions(cluster, 150, 100 * kKiB);
  const size_t double_failure_count = count_regions_on(cluster, {0, 4});
  ASSERT_GT(double_failure_count, 10);
  ASSERT_GT(count_regions_on(cluster, {0}) + count_regions_on(cluster, {4}), 2 * double_failure_count + 40);
  for (const DiskId disk : {0, 4}) cluster.get_fixture().get_block_server(disk).crash();
  cluster.get_simulator().run_for(55s);
  set_all_disk_latencies(cluster, 9, 50ms);
  EXPECT_EQ(cluster.get_status().repair_remaining_seconds(), 0);
  cluster.wait_for_status(
      [&](const auto& status) { return status.move_count() >= 2 * double_failure_count + 9; });
  const uint64_t estimate = cluster.get_status().repair_remaining_seconds();
  const TimePoint estimate_time = cluster.get_simulator().get_time();
  EXPECT_EQ(count_regions_on(cluster, {0, 4}), 0);
  cluster.wait_for_status([](const auto& status) { return status.degraded_region_count() == 0; });
  const std::chrono::duration<double> remaining_time = cluster.get_simulator().get_time() - estimate_time;
  EXPECT_GT(estimate, remaining_time.count() / 2);
  EXPECT_LT(estimate, remaining_time.count() * 2 + 1);
  set_all_disk_latencies(cluster, 9, 100us);
  cluster.expect_consistent(writes);
}

TEST(RebuildTest, KeepsTheOldShardWhileNoBlockServerReachesTheTarget) {
  SpaceCluster cluster({.disk_count = 7});
  const std::vector<StoredData> writes = write_regions(cluster, 1, 500 * kKiB);
  const RegionLayout layout = cluster.load_table().regions.begin()->second.layout;
  ClusterFixture& fixture = cluster.get_fixture();
  DiskId target = 0;
  while (layout.uses_disk(target)) ++target;
  SimulatedNetwork& network = cluster.get_simulator().get_network();
  for (const DiskId disk : layout.get_disks()) {
    network.partition(fixture.get_block_server(disk).get_host(), fixture.get_block_server(target).get_host());
  }
  fixture.get_block_server(layout.shards[5].disk).crash();
  cluster.get_simulator().run_for(100s);
  EXPECT_GT(cluster.get_count("probe_space_move_failed"), 0);
  EXPECT_EQ(cluster.get_status().move_count(), 0);
  // One link suffices, although it is not that of the first executor.
  network.heal(fixture.get_block_server(layout.shards[1].disk).get_host(),
               fixture.get_block_server(target).get_host());
  cluster.wait_for_status([](const auto& status) { return status.degraded_region_count() == 0; });
  network.heal_all();
  cluster.expect_consistent(writes);
}

TEST(RebuildTest, UsesOtherTargetsWhileTheEmptiestDiskIsUnreachable) {
  constexpr DiskId kUnreachableDisk = 8;
  SpaceCluster cluster(
      {.disk_count = 9, .configure_block_server = [](DiskId disk, BlockServerConfig& server) {
         server.is_data_only = disk == kUnreachableDisk;
         if (disk == kUnreachableDisk) server.disk_size *= 8;
       }});
  ClusterFixture& fixture = cluster.get_fixture();
  Simulator& simulator = cluster.get_simulator();
  fixture.get_block_server(kUnreachableDisk).crash();
  simulator.run_for(15s);
  const std::vector<StoredData> writes = write_regions(cluster, 4, 500 * kKiB);
  fixture.get_block_server(kUnreachableDisk).restart();
  simulator.run_for(5s);
  for (DiskId disk = 0; disk < kUnreachableDisk; ++disk) {
    simulator.get_network().partition(fixture.get_block_server(disk).get_host(),
                                      fixture.get_block_server(kUnreachableDisk).get_host());
  }
  const DiskId dead_disk = cluster.load_table().regions.begin()->second.layout.shards[0].disk;
  fixture.get_block_server(dead_disk).crash();
  simulator.run_for(200s);
  EXPECT_GT(cluster.get_count("probe_space_move_failed"), 0);
  EXPECT_EQ(cluster.get_status().disks(dead_disk).used_bytes(), 0);
  simulator.get_network().heal_all();
  cluster.expect_consistent(writes);
}

TEST(RebuildTest, PutsNoShardOnADiskThatWasReportedAsDrained) {
  constexpr DiskId kTarget = 6;
  SpaceCluster cluster(
      {.disk_count = 7, .configure_block_server = [](DiskId disk, BlockServerConfig& server) {
         server.is_data_only = disk == kTarget;
       }});
  ClusterFixture& fixture = cluster.get_fixture();
  Simulator& simulator = cluster.get_simulator();
  fixture.get_block_server(kTarget).crash();
  simulator.run_for(15s);
  write_regions(cluster, 1, 500 * kKiB);
  fixture.get_block_server(kTarget).restart();
  fixture.get_block_server(0).crash();
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_count("probe_space_move_started") > 0; }, 100s));
  fixture.get_disk(kTarget).get_options() = {.minimum_latency = 300ms, .maximum_latency = 300ms};

  cluster.start_drain(kTarget);
  simulator.run_for(100ms);
  proto::SpaceInspectDiskRequest inspection;
  inspection.set_disk(kTarget);
  ASSERT_TRUE(cluster.call<proto::SpaceInspectDiskReply>(inspection).is_drained());
  simulator.run_for(10s);
  EXPECT_EQ(cluster.get_status().disks(kTarget).used_bytes(), 0);
  EXPECT_EQ(cluster.get_count("probe_space_move_failed"), 1);
}

TEST(RebuildTest, TrimsTheShardsThatARollbackRestores) {
  SpaceCluster cluster({.disk_size = 8 * kMiB});
  const std::vector<StoredData> old_writes = cluster.fill(0);
  cluster.get_simulator().run_for(1s);
  const SimulatedDisk::Snapshot full_disk = cluster.get_fixture().get_disk(3).take_snapshot();
  cluster.free(0, old_writes);
  const std::vector<StoredData> writes = cluster.fill(0);
  cluster.replace_disk(3, full_disk);
  cluster.get_simulator().run_for(5s);
  cluster.expect_consistent(writes);
}

TEST(RebuildTest, ScrubTellsAnUnreadableRegionFromAnOpenOne) {
  SpaceCluster cluster;
  write_regions(cluster, 1, 100 * kKiB);
  // These extents stay pending, so their region cannot be closed.
  ASSERT_OK(cluster.get_process(1).run(cluster.get_store(1).write(make_random_data(1, kKiB))));
  EXPECT_EQ(cluster.scrub().failed_region_count(), 0);
  cluster.get_fixture().get_block_server(0).crash();
  const proto::SpaceScrubReply reply = cluster.scrub();
  EXPECT_EQ(reply.incomplete_region_count(), 2);
  EXPECT_EQ(reply.failed_region_count(), 1);
}

TEST(RebalanceTest, EvensOutADiskWithFewerFreeSectorsThanTheOthers) {
  constexpr DiskId kSmallDisk = 6;
  SpaceCluster cluster(
      {.disk_count = 7, .configure_block_server = [](DiskId disk, BlockServerConfig& server) {
         server.is_data_only = disk == kSmallDisk;
         if (disk == kSmallDisk) server.disk_size = 12 * kMiB;
       }});
  const std::vector<StoredData> writes = write_regions(cluster, 40, kMiB);
  cluster.get_simulator().run_for(100s);
  const proto::SpaceStatusReply status = cluster.get_status();
  const auto get_used_fraction = [&](DiskId disk) {
    return static_cast<double>(status.disks(disk).used_bytes()) /
           static_cast<double>(status.disks(disk).capacity_bytes());
  };
  for (DiskId disk = 0; disk < kSmallDisk; ++disk)
    EXPECT_NEAR(get_used_fraction(disk), get_used_fraction(kSmallDisk), 0.06);
  cluster.get_simulator().run_for(100s);
  EXPECT_EQ(cluster.get_status().move_count(), status.move_count());
  cluster.expect_consistent(writes);
}

TEST(RebalanceTest, EvensOutADiskThatMissedTheWrites) {
  SpaceCluster cluster({.disk_count = 8});
  cluster.get_fixture().get_block_server(7).crash();
  cluster.get_simulator().run_for(15s);
  const std::vector<StoredData> writes = write_regions(cluster, 60, kMiB);
  cluster.expect_readable(1, writes);
  cluster.get_fixture().get_block_server(7).restart();
  set_all_disk_latencies(cluster, 8, 50ms);
  cluster.wait_for_status([](const auto& status) {
    return status.rebalance_backlog_bytes() > 0 && status.rebalance_remaining_seconds() > 0;
  });
  set_all_disk_latencies(cluster, 8, 100us);
  cluster.get_simulator().run_for(60s);
  const proto::SpaceStatusReply status = cluster.get_status();
  const auto [emptiest, fullest] =
      std::ranges::minmax(status.disks(), {}, &proto::SpaceDiskStatus::used_bytes);
  EXPECT_LE(fullest.used_bytes() - emptiest.used_bytes(), fullest.capacity_bytes() / 20);
  EXPECT_EQ(status.rebalance_backlog_bytes(), 0);
  // Little moves that does not end on the new disk, and nothing moves afterwards.
  EXPECT_LT(status.moved_bytes(), status.disks(7).used_bytes() * 12 / 10);
  cluster.get_simulator().run_for(200s);
  EXPECT_EQ(cluster.get_status().moved_bytes(), status.moved_bytes());
  cluster.expect_consistent(writes);
}

}  // namespace
}  // namespace gyrefs::space
