#include "space/imbalance_limit.h"
#include "space/server/weight_controller.h"
#include "space/stripe_policy.h"
#include "space_cluster.h"

namespace gyrefs::space {
namespace {

TEST(WeightControllerTest, EqualizesLoadsOfUnevenMachinesDespiteDelayedFeedback) {
  constexpr std::array kSpeeds{1.0, 1.0, 1.3, 1.6, 2.0, 2.0};
  WeightController controller({});
  std::vector<double> shares(kSpeeds.size(), 1);
  std::vector<std::optional<double>> loads(kSpeeds.size());
  for (int step = 0; step < 300; ++step) {
    for (DiskId disk = 0; disk < kSpeeds.size(); ++disk) {
      // The mean region is open for 2 s.
      shares[disk] = std::lerp(shares[disk], controller.get_weight(disk), 0.05);
      loads[disk] = (0.5 + 0.5 * shares[disk]) / kSpeeds[disk];
    }
    controller.update_weights(loads, 100ms);
  }
  EXPECT_NEAR(loads.front().value_or(0), loads.back().value_or(1), 0.05);
}

TEST(WeightControllerTest, SettlesInALargeClusterWhoseRegionsAreReservedSecondsAhead) {
  constexpr size_t kDiskCount = 700;
  constexpr size_t kSlowDiskCount = 70;
  constexpr size_t kDelayStepCount = 35;
  WeightController controller({});
  std::vector<std::optional<double>> loads(kDiskCount, 0.7);
  std::vector<double> weights(kDelayStepCount, 1);
  for (size_t step = 0; step < 600; ++step) {
    // The load of a slow machine is the mean at a weight of 0.4.
    std::ranges::fill(std::span(loads).first(kSlowDiskCount), 0.3 + weights[step]);
    controller.update_weights(loads, 100ms);
    weights.push_back(controller.get_weight(0));
  }
  EXPECT_THAT(std::span(weights).last(300), testing::Each(testing::DoubleNear(0.45, 0.1)));
}

TEST(WeightControllerTest, IgnoresEqualAndLowLoads) {
  WeightController controller({});
  controller.update_weights({0.75, 0.75, std::nullopt}, 1s);
  controller.update_weights({0.0, 0.1, 0.25}, 1s);
  for (DiskId disk = 0; disk < 4; ++disk) EXPECT_DOUBLE_EQ(controller.get_weight(disk), 1);
}

TEST(WeightControllerTest, RemembersOnlyLoadsDuringWrites) {
  WeightController controller({});
  controller.update_weights({1.0, 0.5}, 0s);
  EXPECT_LT(controller.get_weight(0), 0.6);
  controller.update_weights({0.0, 0.0}, 0s);
  EXPECT_DOUBLE_EQ(controller.get_weight(0), 1);
  controller.update_weights({1.0, 0.5}, 1s);
  controller.update_weights({0.0, 0.0}, 0s);
  EXPECT_LT(controller.get_weight(0), 0.9);
}

TEST(ImbalanceLimitTest, ReversesThePreferenceAtTheLimit) {
  const ImbalanceLimit limit{.mean_free_fraction = 0.4, .max_deviation = 0.25};
  EXPECT_DOUBLE_EQ(limit.attenuate_weight(2, 0.9), 2);
  EXPECT_DOUBLE_EQ(limit.attenuate_weight(2, 0.4), 2);
  EXPECT_LT(limit.attenuate_weight(2, 0.3), 1);
  EXPECT_GT(limit.attenuate_weight(0.1, 0.5), 1);
  EXPECT_LT(limit.attenuate_weight(0.1, 0.46), 0.15);
  EXPECT_DOUBLE_EQ(limit.get_intended_difference(0.1, 1), 0.1);
  EXPECT_DOUBLE_EQ(limit.get_intended_difference(1, 1), 0);
}

// The machines of the first kBusyDiskCount disks are the loaded ones.
class LoadPlacementTest : public testing::Test {
 protected:
  static constexpr DiskId kDiskCount = 14;
  static constexpr DiskId kBusyDiskCount = 3;
  static constexpr size_t kNodeCount = 4;

  void start_cluster(SpaceClusterOptions options = {.disk_count = kDiskCount}) {
    options.node_count = kNodeCount;
    disk_count_ = options.disk_count;
    cluster = std::make_unique<SpaceCluster>(options);
  }

  void set_cpu_loads(double busy_utilization, double other_utilization) {
    for (DiskId disk = 0; disk < disk_count_; ++disk) {
      cluster->get_fixture().get_block_server(disk).set_external_cpu_load(
          {.utilization = disk < kBusyDiskCount ? busy_utilization : other_utilization});
    }
    cluster->get_simulator().run_for(3s);
  }

  // Repeated calls count as heavy writes.
  StoredData write_rows() {
    cluster->get_simulator().run_for(25ms);
    return cluster->write(write_count_++ % kNodeCount, write_size);
  }

  // `percent` refers to the whole data areas.
  void fill_to_percent(uint64_t percent) {
    const StripeShape shape =
        StripePolicy(cluster->get_simulator().get_config(),
                     cluster->get_fixture().get_node(0).get_membership().get_view().disk_table)
            .get_full_shape(StripeClass::kWide);
    const uint64_t row_count =
        disk_count_ * cluster->get_status().disks(0).capacity_bytes() / kSectorSize / shape.get_width();
    const uint64_t size = row_count * shape.data_shard_count * kSectorPayloadSize * percent / 100;
    while (sum_sizes(writes) < size) writes.push_back(write_rows());
    cluster->release_all_regions();
  }

  double get_used_fraction(DiskId begin, DiskId end) {
    const proto::SpaceStatusReply status = cluster->get_status();
    uint64_t used_bytes = 0;
    for (DiskId disk = begin; disk < end; ++disk) used_bytes += status.disks(disk).used_bytes();
    return static_cast<double>(used_bytes) /
           static_cast<double>((end - begin) * status.disks(0).capacity_bytes());
  }

  double get_relative_use_of_busy_disks() {
    return get_used_fraction(0, kBusyDiskCount) / get_used_fraction(kBusyDiskCount, disk_count_);
  }

  // Fills uneven machines to 95%, and gives the rebalancer time to start.
  void expect_whole_capacity_at_width(size_t width) {
    set_cpu_loads(1, 0.3);
    const uint64_t total_bytes = cluster->get_usage().total_bytes;
    for (const uint64_t percent : {25, 50, 75, 95}) {
      fill_to_percent(percent);
      EXPECT_GE(cluster->get_usage().free_bytes + sum_sizes(writes), total_bytes - total_bytes / 1000)
          << percent;
    }
    for (const auto& [id, region] : cluster->load_table().regions)
      EXPECT_EQ(region.layout.shards.size(), width);
    EXPECT_GT(get_relative_use_of_busy_disks(), 0.95);
    cluster->get_simulator().run_for(60s);
  }

  uint64_t count_moves() const { return cluster->get_count("probe_space_shard_rebalanced"); }

  std::unique_ptr<SpaceCluster> cluster;
  std::vector<StoredData> writes;
  uint64_t write_size = 128 * kSectorPayloadSize;

 private:
  DiskId disk_count_ = 0;
  size_t write_count_ = 0;
};

TEST_F(LoadPlacementTest, FillsEquallyLoadedMachinesEvenly) {
  start_cluster();
  set_cpu_loads(0.9, 0.9);
  fill_to_percent(30);
  EXPECT_NEAR(get_relative_use_of_busy_disks(), 1, 0.15);
}

TEST_F(LoadPlacementTest, AvoidsBusyMachinesAndKeepsThatAfterALeaderChange) {
  start_cluster();
  set_cpu_loads(1, 0.5);
  fill_to_percent(20);
  EXPECT_LT(get_relative_use_of_busy_disks(), 0.3);
  set_cpu_loads(0, 0);
  cluster->get_simulator().run_for(100s);
  cluster->restart_leader();
  cluster->get_simulator().run_for(100s);
  EXPECT_EQ(count_moves(), 0);
  fill_to_percent(30);
  EXPECT_LT(get_relative_use_of_busy_disks(), 0.3);
  cluster->expect_consistent(writes);
}

TEST_F(LoadPlacementTest, PrefersTheDiskOfTheWriterUntilItIsFullerThanTheOthers) {
  start_cluster(
      {.disk_count = kDiskCount, .configure_block_server = [](DiskId disk, BlockServerConfig& server) {
         if (disk == 0) server.address.host = "node-0";
       }});
  const auto write_regions = [&](size_t region_count) {
    for (size_t count = 0; count < region_count; ++count) {
      cluster->write(0, 256 * kKiB);
      cluster->release_all_regions();
      // Otherwise the reservations grow.
      if (count < 8) cluster->get_simulator().run_for(31s);
    }
  };
  write_regions(8);
  for (const auto& [id, region] : cluster->load_table().regions) EXPECT_TRUE(region.layout.uses_disk(0));
  write_regions(100);
  EXPECT_LT(get_used_fraction(0, 1), get_used_fraction(1, kDiskCount) + 0.04);
}

TEST_F(LoadPlacementTest, GivesBusyMachinesTheParityShards) {
  start_cluster(make_grouped_options(21, 21));
  set_cpu_loads(1, 0.5);
  cluster->write(0, 2 * kMiB);
  const RegionTableContents table = cluster->load_table();
  ASSERT_FALSE(table.regions.empty());
  EXPECT_LT(table.regions.begin()->second.layout.shards.back().disk, kBusyDiskCount);
}

TEST_F(LoadPlacementTest, ConnectsToTheDisksOfTheNextRegionBeforeItsFirstWrite) {
  SpaceClusterOptions options = make_grouped_options(40, 40);
  options.disk_size = 256 * kMiB;
  start_cluster(options);
  // With enough other writers, node 0 gets one region at a time.
  for (size_t node = kNodeCount; node-- > 0;) cluster->write(node, 2 * kMiB);
  Metrics& metrics = cluster->get_process(0).get_metrics();
  const uint64_t connection_count = metrics.get_counter("rpc_connection_attempts");
  std::set<RegionId> written_regions;
  while (metrics.get_counter("space_reservation_count") < 2) {
    written_regions.insert(cluster->write(0, 2 * kMiB).extents.front().region);
    cluster->get_simulator().run_for(10ms);
  }
  EXPECT_EQ(written_regions.size(), 1);
  EXPECT_GT(metrics.get_counter("rpc_connection_attempts"), connection_count);
}

TEST_F(LoadPlacementTest, DoesNotBlameADiskOfALargeClusterForALateAllocation) {
  SpaceClusterOptions options = make_grouped_options(72, 72);
  options.max_data_shards = 8;
  start_cluster(options);
  // Disk 0 is idle, so the region uses it.
  set_cpu_loads(0, 1);
  SimulatedNetwork& network = cluster->get_simulator().get_network();
  network.partition(cluster->get_fixture().find_leader()->get_process().get_host(),
                    cluster->get_fixture().get_block_server(0).get_host());
  cluster->get_simulator().schedule_after(600ms, [&network] { network.heal_all(); });
  const TimePoint start_time = cluster->get_simulator().get_time();
  writes.push_back(cluster->write(0, 512 * kKiB));
  EXPECT_GT(cluster->get_simulator().get_time() - start_time, 600ms);
  EXPECT_EQ(cluster->get_count("probe_space_slow_disk_avoided"), 0);
  cluster->expect_consistent(writes);
}

TEST_F(LoadPlacementTest, PacedTrimsReachEveryDisk) {
  SpaceClusterOptions options = make_grouped_options(128, 128);
  options.disk_size = 8 * kMiB;
  start_cluster(options);
  const auto count_disks_with_shards = [&] {
    size_t disk_count = 0;
    for (DiskId disk = 0; disk < options.disk_count; ++disk)
      disk_count += !cluster->list_shards(disk).empty();
    return disk_count;
  };
  while (writes.size() < 24) {
    writes.push_back(cluster->write(0, 1 * kMiB));
    cluster->release_all_regions();
  }
  ASSERT_EQ(count_disks_with_shards(), options.disk_count);
  cluster->free(0, writes);
  cluster->get_simulator().run_for(4s);
  EXPECT_EQ(count_disks_with_shards(), 0);
}

TEST_F(LoadPlacementTest, KeepsThePeersOfEachOfManyWriters) {
  constexpr size_t kManyDiskCount = 64;
  constexpr size_t kManyNodeCount = 48;
  SpaceClusterOptions options = make_grouped_options(kManyDiskCount, kManyDiskCount);
  options.max_data_shards = 8;
  options.node_count = kManyNodeCount;
  cluster = std::make_unique<SpaceCluster>(options);
  for (size_t round = 0; round < 6; ++round) {
    for (size_t node = 0; node < kManyNodeCount; ++node) {
      cluster->get_process(node).run(cluster->get_store(node).release_regions());
      writes.push_back(cluster->write(node, 512 * kKiB));
    }
  }
  const RegionTableContents table = cluster->load_table();
  std::vector<std::set<DiskId>> peers(kManyNodeCount);
  for (size_t index = 0; index < writes.size(); ++index) {
    for (const Shard& shard : table.regions.at(writes[index].extents.front().region).layout.shards)
      peers[index % kManyNodeCount].insert(shard.disk);
  }
  size_t peer_count = 0;
  for (const std::set<DiskId>& disks : peers) peer_count += disks.size();
  // Six independent stripes of 8 + 3 would use 43 disks.
  EXPECT_LT(peer_count / kManyNodeCount, 26);
}

TEST_F(LoadPlacementTest, RetiresOpenRegionsOnlyOnceWhenTheirMachinesBecomeBusy) {
  SpaceClusterOptions options = make_grouped_options(24, 24);
  options.disk_size = 256 * kMiB;
  start_cluster(options);
  const auto write_for_three_seconds = [&] {
    for (size_t count = 0; count < 6; ++count) {
      writes.push_back(cluster->write(0, 1 * kMiB));
      cluster->get_simulator().run_for(500ms);
    }
    return cluster->get_count("probe_space_overloaded_region_retired");
  };
  EXPECT_EQ(write_for_three_seconds(), 0);
  set_cpu_loads(1, 0.3);
  const uint64_t retired_count = write_for_three_seconds();
  EXPECT_GT(retired_count, 0);
  EXPECT_GT(writes.back().extents.front().region, writes[5].extents.front().region);
  EXPECT_EQ(write_for_three_seconds(), retired_count);
  cluster->expect_consistent(writes);
}

TEST_F(LoadPlacementTest, AvoidsBusyMachinesOfALargeClusterUntilTheOthersAreNearlyFull) {
  start_cluster({.disk_count = 60, .disk_size = 8 * kMiB});
  write_size = 64 * kSectorPayloadSize;
  set_cpu_loads(1, 0.3);
  fill_to_percent(60);
  EXPECT_LT(get_relative_use_of_busy_disks(), 0.2);
}

// The parameter is the CPU utilization of all machines.
class SaturatedDiskTest : public LoadPlacementTest, public testing::WithParamInterface<double> {};

INSTANTIATE_TEST_SUITE_P(IdleAndBusyMachines, SaturatedDiskTest, testing::Values(0.0, 0.9));

TEST_P(SaturatedDiskTest, GetsFewerShards) {
  start_cluster({.disk_count = kDiskCount, .disk_size = 128 * kMiB});
  set_cpu_loads(GetParam(), GetParam());
  // Even for a write that waits for another, the ratio is too low for a writer to exclude the disks as slow.
  for (DiskId disk = 0; disk < kDiskCount; ++disk) {
    const Duration latency = disk < kBusyDiskCount ? 20ms : 10ms;
    cluster->get_fixture().get_disk(disk).get_options() = {.minimum_latency = latency,
                                                           .maximum_latency = latency};
  }
  bool is_stopping = false;
  size_t stopped_writer_count = 0;
  const auto write_repeatedly = [&](size_t node) -> Task<> {
    while (!is_stopping)
      writes.push_back((co_await cluster->store_data(node, 64 * kSectorPayloadSize)).value());
    ++stopped_writer_count;
  };
  for (size_t node = 0; node < kNodeCount; ++node) cluster->get_process(node).spawn(write_repeatedly(node));
  cluster->get_simulator().run_for(6s);
  EXPECT_EQ(cluster->get_count("probe_space_slow_disk_avoided"), 0);
  EXPECT_LT(get_relative_use_of_busy_disks(), 0.6);
  // A write must not outlive its ExtentStore.
  is_stopping = true;
  cluster->get_simulator().run_for(1s);
  EXPECT_EQ(stopped_writer_count, kNodeCount);
}

TEST_F(LoadPlacementTest, KeepsTheWholeCapacityUsableAtFullWidth) {
  start_cluster();
  expect_whole_capacity_at_width(6);
  EXPECT_EQ(count_moves(), 0);
}

// The parameter is the number of disks, of failure groups, and of shards in a stripe.
class LoadCapacityTest : public LoadPlacementTest,
                         public testing::WithParamInterface<std::array<size_t, 3>> {};

TEST_P(LoadCapacityTest, KeepsTheWholeCapacityUsableAtFullWidth) {
  const auto [disk_count, group_count, width] = GetParam();
  SpaceClusterOptions options = make_grouped_options(disk_count, group_count);
  options.disk_size = 16 * kMiB;
  start_cluster(options);
  // Whole rows of 12 and of 16 data shards.
  write_size = 288 * kSectorPayloadSize;
  expect_whole_capacity_at_width(width);
  // One shard exceeds 5% of these disks, so even disks with equal weights can differ enough for a move.
  EXPECT_LT(cluster->get_status().moved_bytes(), sum_sizes(writes) / 200);
}

INSTANTIATE_TEST_SUITE_P(Shapes, LoadCapacityTest,
                         testing::Values(std::array<size_t, 3>{24, 24, 19}, std::array<size_t, 3>{40, 40, 19},
                                         std::array<size_t, 3>{40, 10, 16}));

TEST_F(LoadPlacementTest, RebalancesToAnEmptyDiskOnlyAfterHeavyTraffic) {
  constexpr DiskId kEmptyDisk = kDiskCount - 1;
  start_cluster();
  cluster->get_fixture().get_block_server(kEmptyDisk).crash();
  cluster->get_simulator().run_for(15s);
  set_cpu_loads(1, 0.5);
  fill_to_percent(30);
  cluster->get_fixture().get_block_server(kEmptyDisk).restart();
  for (const TimePoint end = cluster->get_simulator().get_time() + 45s;
       cluster->get_simulator().get_time() < end;) {
    cluster->free(0, {write_rows()});
  }
  // The tail of the writes, and a read-back.
  cluster->get_simulator().run_for(12s);
  for (size_t index = 0; index < 1200; ++index) {
    cluster->get_simulator().run_for(20ms);
    cluster->expect_readable(0, {writes[index % writes.size()]});
  }
  EXPECT_EQ(count_moves(), 0);
  cluster->release_all_regions();
  cluster->get_simulator().run_for(100s);
  EXPECT_GT(get_used_fraction(kEmptyDisk, kDiskCount), 0.24);
  EXPECT_LT(get_relative_use_of_busy_disks(), 0.4);
  cluster->expect_readable(1, writes);
}

}  // namespace
}  // namespace gyrefs::space
