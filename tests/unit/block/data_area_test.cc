#include "block_cluster.h"
#include "simulator/disabled_guard.h"

namespace gyrefs::block {
namespace {

Buffer make_sectors(char fill, uint64_t sector_count = 1) {
  return Buffer::copy_from(std::string(sector_count * kSectorSize, fill));
}

// The parameter is Config::logged_shard_limit.
class DataAreaTest : public testing::TestWithParam<uint64_t> {
 protected:
  DataAreaTest() {
    simulator_.get_config().logged_shard_limit = GetParam();
    cluster_.allocate_data_area(0);
  }

  Status write(uint64_t first_sector, Buffer data) {
    return simulator_.run(client_.write_rows(0, kTestShard, first_sector, std::move(data)));
  }
  Result<Buffer> read(uint64_t first_sector, uint64_t sector_count = 1, bool use_cache = true) {
    return simulator_.run(
        client_.read_rows(0, kTestShard, {first_sector, first_sector + sector_count}, use_cache));
  }
  // Returns once the server has submitted a write that takes `latency`.
  void start_slow_write(Duration latency, uint64_t sector_count = 1) {
    server_.disk.get_options() = {.minimum_latency = latency, .maximum_latency = latency};
    EXPECT_FALSE(simulator_.run(
        run_with_timeout(simulator_.get_driver(), 100ms,
                         client_.write_rows(0, kTestShard, 0, make_sectors('s', sector_count)))));
    server_.disk.get_options() = {};
  }
  void restart_server() {
    cluster_.restart_all();
    simulator_.run(cluster_.wait_until_caught_up());
    // Replaces the broken connection.
    simulator_.run(client_.drain_writes(0));
  }
  void fence_client() { server_.process.run(server_.block_server->apply_fence_table({5, 3, {2}})); }

  BlockCluster cluster_{{.fault_tolerance = 0, .server_count = 1}};
  Simulator& simulator_ = cluster_.simulator;
  BlockCluster::Server& server_ = cluster_.servers[0];
  BlockClient& client_ = cluster_.clients.sectors;
};

INSTANTIATE_TEST_SUITE_P(DirectAndLogged, DataAreaTest, testing::Values(0, 32 * kKiB));

TEST_P(DataAreaTest, AcknowledgedWritesSurvivePowerLoss) {
  for (char fill = 'a'; fill <= 'z'; ++fill) {
    ASSERT_OK(write(7, make_sectors(fill, 4)));
    restart_server();
    EXPECT_EQ(read(7, 4)->get_view(), make_sectors(fill, 4).get_view());
  }
  EXPECT_EQ(cluster_.get_counter("disk_write_bytes"), 26 * 4 * kSectorSize);
  EXPECT_EQ(cluster_.get_counter("disk_read_bytes"), 26 * 4 * kSectorSize);
}

TEST_P(DataAreaTest, RejectsInvalidRanges) {
  const uint64_t sector_count = get_data_sector_count(16 * kMiB);
  EXPECT_OK(write(sector_count - 1, make_sectors('a')));
  EXPECT_ERROR(ENXIO, write(sector_count - 1, make_sectors('a', 2)));
  EXPECT_ERROR(EINVAL, write(0, Buffer::copy_from("short")));
  EXPECT_ERROR(EINVAL, write(0, {}));
  EXPECT_ERROR(EINVAL, read(kInfinity, 2));
  EXPECT_ERROR(EINVAL, read(0, BlockClient::kMaxRequestSectors + 1));
}

TEST_P(DataAreaTest, ConcurrentWritesShareSyncs) {
  std::vector<Task<Status>> writes;
  writes.reserve(200);
  for (uint64_t sector = 0; sector < 200; ++sector) {
    writes.push_back(client_.write_rows(0, kTestShard, sector, make_sectors('a')));
  }
  for (const Status& status : simulator_.run(collect_all(simulator_.get_driver(), std::move(writes)))) {
    EXPECT_OK(status);
  }
  EXPECT_LT(cluster_.get_counter("data_area_sync_count") + cluster_.get_counter("metadata_commit_count"), 20);
}

TEST_P(DataAreaTest, ConcurrentReadersCostOneDiskRead) {
  std::vector<Task<Result<Buffer>>> reads;
  reads.reserve(700);
  for (uint64_t reader = 0; reader < 700; ++reader)
    reads.push_back(client_.read_rows(0, kTestShard, {reader % 9, reader % 9 + 8}));
  simulator_.run(collect_all(simulator_.get_driver(), std::move(reads)));
  EXPECT_EQ(cluster_.get_counter("data_area_read_bytes"), 16 * kSectorSize);
  EXPECT_OK(read(0, 1, false));
  EXPECT_EQ(cluster_.get_counter("data_area_read_bytes"), 17 * kSectorSize);
}

TEST_P(DataAreaTest, SmallCacheIsCoherentWithWrites) {
  simulator_.get_config().block_server_cache_size = 16 * kSectorSize;
  restart_server();
  std::string expected(48 * kSectorSize, '\0');
  for (int step = 0; step < 1000; ++step) {
    const uint64_t first = simulator_.get_random_below(40);
    const uint64_t count = 1 + simulator_.get_random_below(8);
    if (simulator_.get_random_bool(0.3)) {
      const Buffer data = make_sectors(static_cast<char>(step), count);
      // A read that overlaps the write must not leave the old contents in the cache.
      simulator_.run([&]() -> Task<> {
        std::optional<Result<Buffer>> overlapping_read;
        TaskGroup group(simulator_.get_driver());
        group.spawn(internal::store_result(client_.read_rows(0, kTestShard, {first, first + count}),
                                           overlapping_read));
        EXPECT_OK(co_await client_.write_rows(0, kTestShard, first, data));
      });
      expected.replace(first * kSectorSize, data.size(), data.get_view());
    }
    ASSERT_TRUE(read(first, count)->get_view() == expected.substr(first * kSectorSize, count * kSectorSize));
  }
  const uint64_t read_bytes = cluster_.get_counter("data_area_read_bytes");
  EXPECT_OK(read(0, 48));
  EXPECT_GE(cluster_.get_counter("data_area_read_bytes") - read_bytes, 32 * kSectorSize);
}

TEST_P(DataAreaTest, ReadErrorIsNotCached) {
  ASSERT_OK(write(0, make_sectors('a')));
  simulator_.run_for(1s);
  server_.disk.get_options().read_error_probability = 1;
  simulator_.schedule_after(1s, [this] { server_.disk.get_options() = {}; });
  for (int index = 0; index < 2; ++index) EXPECT_EQ(read(0).value().data()[0], 'a');
}

TEST_P(DataAreaTest, FailsOnPausedServerAndUnavailableDiskButNotOnSlowDisk) {
  server_.disk.get_options() = {.minimum_latency = 15s, .maximum_latency = 15s};
  EXPECT_OK(write(0, make_sectors('a')));
  server_.disk.set_hung(true);
  DiskDirectory& directory = simulator_.get_environment().disk_directory;
  simulator_.schedule_after(5s, [&] { directory.set_unavailable_disks({0}); });
  EXPECT_ERROR(ETIMEDOUT, write(0, make_sectors('a')));
  directory.set_unavailable_disks({});
  server_.process.pause();
  EXPECT_ERROR(ClusterError::kUnreachable, read(0));
}

TEST_P(DataAreaTest, FailedSyncStopsTheServer) {
  server_.disk.get_options().sync_error_probability = 1;
  EXPECT_FALSE(write(0, make_sectors('a')).ok());
  EXPECT_ERROR(EIO, server_.exit_status);
}

TEST_P(DataAreaTest, DrainWaitsForAbandonedWrite) {
  // One write for each lane.
  for (const uint64_t sector_count : {1, 64}) {
    const TimePoint start_time = simulator_.get_driver().get_time();
    start_slow_write(30s, sector_count);
    simulator_.run(client_.drain_writes(0));
    EXPECT_GE(simulator_.get_driver().get_time() - start_time, 30s);
    EXPECT_EQ(read(sector_count - 1)->data()[0], 's');
  }
}

TEST_P(DataAreaTest, FenceWaitsForAcceptedWrite) {
  start_slow_write(2s);
  fence_client();
  BlockClients successor(simulator_.get_environment(), 2);
  EXPECT_EQ(simulator_.run(successor.sectors.read_rows(0, kTestShard, {0, 1}))->data()[0], 's');
}

TEST_P(DataAreaTest, FenceIsDurableAndStopsAllIoExceptTheClusterRecord) {
  fence_client();
  server_.process.run(server_.block_server->apply_fence_table({4, 3, {1, 2}}));
  restart_server();
  EXPECT_EQ(server_.block_server->get_fence_epoch(), 5);

  VersionedClient& blocks = cluster_.clients.blocks;
  const uint64_t write_count = server_.disk.get_write_count();
  EXPECT_ERROR(EACCES, write(0, make_sectors('a')));
  EXPECT_ERROR(EACCES, read(0));
  EXPECT_EQ(cluster_.get_counter("fenced_request_count"), 2);
  EXPECT_ANY_THROW(simulator_.run(blocks.write(make_object_key(1), {1, 1}, "value"), 10s));
  EXPECT_ANY_THROW(simulator_.run(blocks.erase(KeySpace::kObject, 1, {kWholeRange}), 10s));
  EXPECT_EQ(server_.disk.get_write_count(), write_count);
  EXPECT_OK(simulator_.run(blocks.write_reserved({KeySpace::kClusterRecord}, {1, 1}, "record")));

  const DisabledGuard guard("fence");
  EXPECT_OK(write(0, make_sectors('a')));
}

TEST_P(DataAreaTest, ServesOnlyTheClusterRecordWithoutALease) {
  cluster_.lease_duration = 1s;
  restart_server();
  simulator_.run_for(2s);
  VersionedClient& blocks = cluster_.clients.blocks;
  EXPECT_ERROR(ClusterError::kUnavailable, write(0, make_sectors('a')));
  EXPECT_ERROR(ClusterError::kUnavailable, read(0));
  EXPECT_ANY_THROW(simulator_.run(blocks.read(make_object_key(1)), 10s));
  EXPECT_OK(simulator_.run(blocks.write_reserved({KeySpace::kClusterRecord}, {1, 1}, "record")));

  simulator_.schedule_after(500ms,
                            [&] { server_.block_server->extend_lease(server_.process.get_time() + 1s); });
  EXPECT_OK(write(0, make_sectors('a')));
}

TEST_P(DataAreaTest, DoesNotAcknowledgeAWriteThatOutlastsTheLease) {
  cluster_.lease_duration = 1s;
  restart_server();
  server_.disk.get_options() = {.minimum_latency = 1s, .maximum_latency = 1s};
  EXPECT_ERROR(ClusterError::kUnavailable, write(0, make_sectors('a')));
}

}  // namespace
}  // namespace gyrefs::block
