// ENOSPC means that the file system is full, and a preallocation is kept.
#include <gtest/gtest-spi.h>

#include "capacity_cluster.h"
#include "space/space_client.h"

namespace gyrefs::fs {
namespace {

class AdvertisedCapacityTest : public testing::TestWithParam<size_t> {};

TEST_P(AdvertisedCapacityTest, HoldsWritesOfOneMibibyte) {
  CapacityCluster cluster({.disk_count = GetParam(), .disk_size = 8 * kMiB});
  const uint64_t free_bytes = cluster.fetch_usage().free_bytes;
  ModelFile file = cluster.create_file();
  EXPECT_EQ(cluster.extend_file(file, free_bytes), free_bytes);
  EXPECT_LT(cluster.fetch_usage().free_bytes, free_bytes / 32);
}

TEST_P(AdvertisedCapacityTest, HoldsConcurrentWritesWithAndWithoutPreallocation) {
  constexpr uint64_t kRankCount = 9;
  CapacityCluster cluster({.disk_count = GetParam(), .disk_size = 8 * kMiB});
  const uint64_t record_count = cluster.fetch_usage().free_bytes / kMiB;
  const ModelFile file = cluster.create_file();
  ASSERT_OK(cluster.try_allocate(file, {record_count / 3 * kMiB, record_count * 2 / 3 * kMiB}));
  std::vector<FileHandle> handles(kRankCount);
  for (uint64_t rank = 0; rank < kRankCount; ++rank)
    handles[rank] = cluster.get_node(rank % CapacityCluster::kNodeCount).get_handle(file.inode);
  std::vector<std::shared_ptr<std::optional<Status>>> results(kRankCount);
  const auto write_records = [&](uint64_t rank, FileSystem& fs) -> Task<Status> {
    for (uint64_t index = rank * record_count / kRankCount; index < (rank + 1) * record_count / kRankCount;
         ++index)
      CO_RETURN_IF_ERROR(co_await fs.write(handles[rank], index * kMiB, Buffer::allocate_zeroed(kMiB)));
    co_return Status();
  };
  for (uint64_t rank = 0; rank < kRankCount; ++rank)
    results[rank] = cluster.get_node(rank % CapacityCluster::kNodeCount)
                        .start(std::bind_front(std::cref(write_records), rank));
  for (const auto& result : results) {
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return result->has_value(); }, 60s));
    EXPECT_OK(result->value());
  }
}

INSTANTIATE_TEST_SUITE_P(DiskCounts, AdvertisedCapacityTest, testing::Values(6, 7, 12, 24));

TEST(SpaceLedgerTest, WritesWaitForTheWideningAfterAShortOutage) {
  CapacityCluster cluster;
  const uint64_t percent = cluster.fetch_usage().total_bytes / 100;
  ModelFile file = cluster.create_file();
  cluster.extend_file(file, 25 * percent);
  for (const DiskId disk : {0, 1}) cluster.get_block_server(disk).crash();
  cluster.extend_file(file, 35 * percent);
  for (const DiskId disk : {0, 1}) cluster.get_block_server(disk).restart();
  cluster.extend_file(file, 39 * percent);
  EXPECT_EQ(file.contents.size(), 99 * percent);
  cluster.expect_contents(file);
}

TEST(SpaceLedgerTest, WriteThatStartsInANarrowedRegionGetsAllFreeSpace) {
  CapacityCluster cluster({.disk_size = 8 * kMiB});
  ModelFile file = cluster.create_file();
  for (const DiskId disk : {0, 1}) cluster.get_block_server(disk).crash();
  cluster.get_simulator().run_for(4s);
  // The node reserves further narrowed regions ahead of need.
  const uint64_t size = cluster.extend_file(file, 20 * kKiB);
  for (const DiskId disk : {0, 1}) cluster.get_block_server(disk).restart();
  cluster.wait_until_disks_are_up();
  EXPECT_OK(cluster.try_write(file, {size, size + cluster.fetch_usage().free_bytes}));
  cluster.expect_contents(file);
}

// Otherwise a write waits for the reclamation deadline twice: in its preparation, and for its own payload.
TEST(SpaceLedgerTest, PreparedWriteRequestsNoReclamation) {
  CapacityCluster cluster({.disk_size = 8 * kMiB});
  const FileHandle handle = cluster.get_node().get_handle(cluster.create_file().inode);
  cluster.fill_free_space();
  const auto get_reclamation_count = [&] {
    return cluster.get_simulator().get_counter_total("probe_space_reclamation") +
           cluster.get_simulator().get_counter_total("space_recovery_wait_count");
  };
  const uint64_t initial_count = get_reclamation_count();
  const Buffer data = Buffer::allocate_zeroed(kMiB);
  const auto is_obsolete = std::make_shared<Event>();
  const auto prepare_write = [&](FileSystem& fs) { return fs.prepare_write(handle, 0, data, is_obsolete); };
  EXPECT_ERROR(ENOSPC, cluster.get_node().run(prepare_write));
  EXPECT_EQ(get_reclamation_count(), initial_count);
  EXPECT_ERROR(ENOSPC, cluster.get_node().run([&](FileSystem& fs) { return fs.write(handle, 0, data); }));
  EXPECT_GT(get_reclamation_count(), initial_count);
  is_obsolete->set();
}

TEST(SpaceLedgerTest, RandomOverwritesOfANearlyFullFileSystemContinue) {
  constexpr uint64_t kBlockSize = 16 * kKiB;
  CapacityCluster cluster;
  const uint64_t block_count = cluster.fetch_usage().total_bytes * 85 / 100 / kBlockSize;
  ModelFile file = cluster.create_file();
  cluster.extend_file(file, block_count * kBlockSize);
  for (uint64_t write_count = 0; write_count < block_count; ++write_count) {
    const uint64_t offset = cluster.get_simulator().get_random_below(block_count) * kBlockSize;
    ASSERT_OK(cluster.try_write(file, {offset, offset + kBlockSize})) << "write " << write_count;
  }
  EXPECT_GT(cluster.get_simulator().get_counter_total("probe_space_region_compacted"), 0);
  cluster.expect_contents(file);
}

TEST(SpaceLedgerTest, OverwritesContinueWhileADiskStaysDown) {
  // Each row keeps live bytes, so only a compaction frees it.
  constexpr uint64_t kBlockSize = 12 * kKiB;
  CapacityCluster cluster({.disk_size = 8 * kMiB});
  // The other disks hold 75% of the capacity.
  const uint64_t block_count = cluster.fetch_usage().total_bytes * 65 / 100 / kBlockSize;
  ModelFile file = cluster.create_file();
  cluster.extend_file(file, block_count * kBlockSize);
  cluster.get_block_server(5).crash();
  cluster.get_simulator().run_for(100s);
  for (uint64_t offset = 0; offset < block_count * kBlockSize; offset += 2 * kBlockSize)
    ASSERT_OK(cluster.try_write(file, {offset, offset + kBlockSize})) << "offset " << offset;
  cluster.expect_contents(file);
}

void partition_last_block_server(CapacityCluster& cluster) {
  for (DiskId disk = 0; disk < 5; ++disk) {
    cluster.get_simulator().get_network().partition(cluster.get_block_server(5).get_host(),
                                                    cluster.get_block_server(disk).get_host());
  }
}

// Expected failure. See docs/known-issues.md.
TEST(SpaceLedgerTest, OverwritesUseTheCapacityOfAPartitionedBlockServer) {
  constexpr uint64_t kBlockSize = 12 * kKiB;
  CapacityCluster cluster({.disk_size = 8 * kMiB});
  ModelFile file = cluster.create_file();
  const uint64_t file_size = cluster.extend_file(file, cluster.fetch_usage().total_bytes * 88 / 100);
  partition_last_block_server(cluster);
  Status write_status;
  for (uint64_t end = kBlockSize; end <= file_size && write_status.ok(); end += 2 * kBlockSize)
    write_status = cluster.try_write(file, {end - kBlockSize, end});
  // Data and metadata pages share the balance, and the timing decides which of them it refuses first.
  const bool lacks_pages = write_status.message() == "a metadata area is full";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(write_status, Status()),
                          lacks_pages ? "a metadata area is full" : "no data sectors are free");
  EXPECT_ERROR(ENOSPC, write_status);
  if (lacks_pages) EXPECT_LT(cluster.fetch_usage().free_bytes, kBlockSize);
  cluster.expect_contents(file);
}

// A widening needs sectors outside the work area of the disk that it adds.
TEST(SpaceLedgerTest, PreallocatedWritesLeaveTheMarginForAWidening) {
  CapacityCluster cluster;
  ModelFile file = cluster.create_file();
  const uint64_t size = cluster.fetch_usage().total_bytes / 2;
  ASSERT_OK(cluster.try_allocate(file, {0, size}));
  cluster.fill_free_space();
  // The node narrows its regions, and no block server can copy them.
  SimulatedNetwork& network = cluster.get_simulator().get_network();
  const std::string& host = cluster.get_block_server(5).get_host();
  network.partition(cluster.get_node().get_host(), host);
  partition_last_block_server(cluster);
  ASSERT_EQ(cluster.extend_file(file, size / 2), size / 2);

  TestNode& node = cluster.get_node(1);
  const NodeContext& context = node.get_instance().get_context();
  space::SpaceClient client(context, context.membership);
  proto::SpaceReserveRequest request;
  request.set_uses_preallocation(true);
  request.set_required_bytes(size);
  request.set_attempt(1000);
  ASSERT_GT(node.get_process().run(client.call<proto::SpaceReserveReply>(request)).layouts_size(), 0);
  const proto::SpaceStatusReply status = cluster.fetch_status();
  ASSERT_GT(status.compaction_region_count(), 0);
  // The reserve is 1/32 of a disk, and its work area half of that.
  for (const proto::SpaceDiskStatus& disk : status.disks())
    EXPECT_GT(disk.capacity_bytes() - disk.used_bytes(), disk.capacity_bytes() / 36);
}

TEST(SpaceLedgerTest, ReclamationBeyondTheFreeSpaceAwaitsOnlyARecentlyFailedDisk) {
  CapacityCluster cluster({.disk_size = 8 * kMiB});
  // The final balance never rules a preallocated write out, so only the disk decides.
  proto::SpaceReclaimRequest request;
  request.set_required_bytes(2 * cluster.fetch_usage().total_bytes);
  request.set_uses_preallocation(true);
  const NodeContext& context = cluster.get_node().get_instance().get_context();
  space::SpaceClient client(context, context.membership);
  const auto is_reported_full = [&] {
    return cluster.get_node().get_process().run(client.call<proto::SpaceReclaimReply>(request)).is_full();
  };
  cluster.get_simulator().run_for(30s);
  ASSERT_TRUE(is_reported_full());
  request.add_failed_disks(5);
  EXPECT_TRUE(is_reported_full());
  request.add_recently_failed_disks(5);
  EXPECT_FALSE(is_reported_full());
}

// Returns the duration of each write of 256 KiB to `file`, up to the first one that fails.
std::vector<Duration> time_writes_until_full(CapacityCluster& cluster, ModelFile& file) {
  std::vector<Duration> durations;
  for (Status status; status.ok();) {
    const TimePoint start_time = cluster.get_simulator().get_time();
    status = cluster.try_write(file, {file.contents.size(), file.contents.size() + 256 * kKiB});
    durations.push_back(cluster.get_simulator().get_time() - start_time);
    if (!status.ok()) EXPECT_ERROR(ENOSPC, status);
  }
  return durations;
}

TEST(SpaceLedgerTest, NodeWithoutOneDiskWaitsOnlyOnceForItsSpace) {
  CapacityCluster cluster({.disk_count = 8, .disk_size = 8 * kMiB});
  SimulatedNetwork& network = cluster.get_simulator().get_network();
  network.partition(cluster.get_node().get_host(), cluster.get_block_server(5).get_host());
  ModelFile file = cluster.create_file();
  const TimePoint start_time = cluster.get_simulator().get_time();
  time_writes_until_full(cluster, file);
  EXPECT_LT(cluster.get_simulator().get_time() - start_time, 30s);
  ASSERT_GT(cluster.fetch_usage().free_bytes, 0);
  EXPECT_LT(std::ranges::max(time_writes_until_full(cluster, file)), 5s);
  network.heal_all();
  cluster.get_simulator().run_for(10s);
  EXPECT_OK(cluster.try_write(file, {file.contents.size(), file.contents.size() + 64 * kKiB}));
  cluster.expect_contents(file);
}

TEST(SpaceLedgerTest, EachWriteOfALongFillEndsInTime) {
  CapacityCluster cluster;
  for (DiskId disk = 0; disk < 6; ++disk) cluster.get_disk(disk).get_options().maximum_latency = 300ms;
  ModelFile file = cluster.create_file();
  const uint64_t free_bytes = cluster.fetch_usage().free_bytes;
  const TimePoint start_time = cluster.get_simulator().get_time();
  EXPECT_LT(std::ranges::max(time_writes_until_full(cluster, file)), 40s);
  ASSERT_GT(cluster.get_simulator().get_time() - start_time, 60s);
  EXPECT_GT(file.contents.size(), free_bytes * 9 / 10);
  cluster.expect_contents(file);
}

TEST(SpaceLedgerTest, CompactionOmitsABlockServerThatIsPartitionedFromTheOthers) {
  // Each row keeps live bytes, so only a compaction frees it.
  constexpr uint64_t kStride = 12 * kKiB;
  constexpr uint64_t kHoleSize = 9 * kKiB;
  CapacityCluster cluster({.disk_size = 8 * kMiB});
  ModelFile file = cluster.fill_free_space();
  partition_last_block_server(cluster);
  const FileHandle handle = cluster.get_node().get_handle(file.inode);
  for (uint64_t offset = 0; offset + kHoleSize < file.contents.size(); offset += kStride) {
    ASSERT_OK(cluster.get_node().run(
        [=](FileSystem& fs) { return fs.allocate(handle, {offset, offset + kHoleSize}, true, true); }));
    file.contents.replace(offset, kHoleSize, kHoleSize, '\0');
  }
  cluster.get_simulator().run_for(100s);
  const uint64_t size = file.contents.size() / 4;
  EXPECT_EQ(cluster.extend_file(file, size), size);
  cluster.expect_contents(file);
}

TEST(SpaceLedgerTest, FreeingATenthOfAFullFileSystemInSmallPartsMakesSpace) {
  constexpr uint64_t kPartSize = 10'000;
  CapacityCluster cluster;
  ModelFile file = cluster.fill_free_space();
  const FileHandle handle = cluster.get_node().get_handle(file.inode);
  for (uint64_t offset = 0; offset + kPartSize < file.contents.size(); offset += 10 * kPartSize) {
    ASSERT_OK(cluster.get_node().run(
        [=](FileSystem& fs) { return fs.allocate(handle, {offset, offset + kPartSize}, true, true); }));
    file.contents.replace(offset, kPartSize, kPartSize, '\0');
  }
  const uint64_t size = file.contents.size() / 20;
  ModelFile preallocated_file = cluster.create_file();
  ASSERT_OK(cluster.try_allocate(preallocated_file, {0, size}));
  EXPECT_GT(cluster.fill_free_space().contents.size(), size / 2);
  EXPECT_EQ(cluster.extend_file(preallocated_file, size), size);
  cluster.expect_contents(file);
}

TEST(SpaceLedgerTest, DataWrittenJustAfterDisksWereAddedIsWidened) {
  CapacityCluster cluster;
  const ModelFile old_file = cluster.fill_free_space();
  for (int count = 0; count < 3; ++count) cluster.add_disk(16 * kMiB);
  const ModelFile new_file = cluster.fill_free_space();
  EXPECT_GT(old_file.contents.size() + new_file.contents.size(),
            cluster.fetch_usage().total_bytes * 97 / 100);
  cluster.expect_contents(old_file);
  cluster.expect_contents(new_file);
}

TEST(SpaceLedgerTest, WritesDoNotWaitForADataMoverWhoseMovesKeepFailing) {
  CapacityCluster cluster({.disk_size = 8 * kMiB});
  Simulator& simulator = cluster.get_simulator();
  cluster.fill_free_space();
  // Only narrowed stripes fit on the added disks, and no block server can copy a shard to them.
  for (DiskId added_disk = 6; added_disk < 9; ++added_disk) {
    for (DiskId disk = 0; disk < 6; ++disk) {
      simulator.get_network().partition(fmt::format("block-server-{}", added_disk),
                                        cluster.get_block_server(disk).get_host());
    }
    cluster.add_disk(8 * kMiB);
  }
  ModelFile file = cluster.create_file();
  ASSERT_TRUE(
      simulator.run_until([&] { return simulator.get_counter_total("probe_space_move_failed") >= 3; }, 5min));
  const uint64_t wait_count = simulator.get_counter_total("space_recovery_wait_count");
  for (int write_count = 0; write_count < 30; ++write_count) {
    ASSERT_EQ(cluster.extend_file(file, 128 * kKiB), 128 * kKiB);
    simulator.run_for(1s);
  }
  EXPECT_EQ(simulator.get_counter_total("space_recovery_wait_count"), wait_count);
  cluster.expect_contents(file);
}

TEST(SpaceLedgerTest, PreallocationOutlastsTheRestartOfABlockServer) {
  CapacityCluster cluster;
  const uint64_t size = cluster.fetch_usage().total_bytes * 7 / 10;
  ModelFile file = cluster.create_file();
  ASSERT_OK(cluster.try_allocate(file, {0, size}));
  cluster.fill_free_space();
  cluster.get_block_server(1).crash();
  cluster.extend_file(file, size * 7 / 10);
  cluster.get_block_server(1).restart();
  cluster.extend_file(file, size - file.contents.size());
  EXPECT_EQ(file.contents.size(), size);
  cluster.expect_contents(file);
}

// Stops at the first ENOSPC for a range that is not written yet, and stores its offset in `refused_offset`.
void write_during_slow_widening(uint64_t seed, std::optional<uint64_t>& refused_offset) {
  CapacityCluster cluster({.seed = seed});
  const uint64_t size = cluster.fetch_usage().total_bytes * 7 / 10;
  ModelFile file = cluster.create_file();
  ASSERT_OK(cluster.try_allocate(file, {0, size}));
  cluster.fill_free_space();
  cluster.get_block_server(1).crash();
  cluster.extend_file(file, size * 7 / 10);
  cluster.get_block_server(1).restart();
  cluster.wait_until_disks_are_up();
  cluster.get_disk(1).get_options() = {.minimum_latency = 1s, .maximum_latency = 1s};
  Simulator& simulator = cluster.get_simulator();
  const FileHandle handle = cluster.get_node().get_handle(file.inode);
  const TimePoint deadline = simulator.get_time() + 60min;
  std::optional<uint64_t> timed_out_offset;
  for (uint64_t offset = file.contents.size(); offset < size;) {
    const Buffer data = Buffer::copy_from(std::string(std::min(4 * kMiB, size - offset), 'x'));
    const auto result =
        cluster.get_node().start([&](FileSystem& fs) { return fs.write(handle, offset, data); });
    ASSERT_TRUE(simulator.run_until([&] { return result->has_value(); }, deadline - simulator.get_time()));
    // The call may time out.
    if (has_error(result->value(), EIO)) timed_out_offset = offset;
    const bool is_refused = has_error(result->value(), ENOSPC);
    if (is_refused) {
      // A call that has timed out may have taken effect. Its repetition is then an overwrite, for which the
      // preallocation does not pay.
      const auto stored =
          cluster.get_node().run([&](FileSystem& fs) { return fs.read(handle, offset, data.size()); });
      if (timed_out_offset != offset || !stored.ok() ||
          concatenate_buffers(*stored).get_view() != data.get_view()) {
        refused_offset = offset;
        return;
      }
    }
    if (is_refused || result->value().ok()) offset += data.size();
  }
}

TEST(SpaceLedgerTest, PreallocatedWriteWaitsForASlowWidening) {
  std::optional<uint64_t> refused_offset;
  write_during_slow_widening(/*seed=*/1, refused_offset);
  EXPECT_EQ(refused_offset, std::nullopt);
}

// In about one seed in six, the last write times out while it holds the rest of the preallocation.
TEST(SpaceLedgerTest, LastPreallocatedWriteWaitsForASlowWidening) {
  std::optional<uint64_t> refused_offset;
  for (uint64_t seed = 2; seed <= 6 && !refused_offset; ++seed)
    write_during_slow_widening(seed, refused_offset);
  EXPECT_EQ(refused_offset, std::nullopt);
}

TEST(SpaceLedgerTest, PreallocatedWriteDoesNotRaiseTheFreeSpaceOfAnotherNode) {
  CapacityCluster cluster({.disk_size = 32 * kMiB});
  ModelFile file = cluster.create_file();
  ASSERT_OK(cluster.try_allocate(file, {0, 16 * kMiB}));
  TestNode& writer = cluster.get_node(0);
  TestNode& observer = cluster.get_node(1);
  const FileHandle handle = writer.get_handle(file.inode);
  const auto fetch_free_bytes = [&] {
    return observer.get_process().run(observer.get_instance().get_context().extents.get_usage()).free_bytes;
  };
  const uint64_t free_bytes = fetch_free_bytes();
  for (uint64_t offset = 0; offset < 16 * kMiB; offset += kMiB) {
    ASSERT_OK(cluster.try_write(file, {offset, offset + kMiB}));
    ASSERT_OK(writer.run([=](FileSystem& fs) { return fs.flush(handle); }));
    for (int sample_count = 0; sample_count < 15; ++sample_count) {
      // The preallocation has paid for more padding than these writes have.
      ASSERT_LT(fetch_free_bytes(), free_bytes + 16 * kMiB / 64);
      cluster.get_simulator().run_for(100ms);
    }
  }
  EXPECT_GE(fetch_free_bytes(), free_bytes);
}

TEST(SpaceLedgerTest, RemovalIsRefusedWhileAPreallocationNeedsTheDisk) {
  CapacityCluster cluster({.disk_count = 7});
  const uint64_t size = cluster.fetch_usage().total_bytes * 45 / 100;
  ModelFile other_file = cluster.create_file();
  cluster.extend_file(other_file, size);
  ModelFile file = cluster.create_file();
  ASSERT_OK(cluster.try_allocate(file, {0, size}));
  EXPECT_ERROR(ENOSPC, cluster.remove_disk(6));
  EXPECT_EQ(cluster.get_view().disk_table.entries[6].phase, DiskPhase::kActive);
  ASSERT_OK(cluster.get_node().truncate_file(other_file.inode, size / 2));
  cluster.get_simulator().run_for(2s);

  // The disk drains slowly, while a writer takes all space that the ledger leaves.
  cluster.get_disk(6).get_options() = {.minimum_latency = 500ms, .maximum_latency = 500ms};
  const auto removal = cluster.start_removal(6);
  const auto is_draining = [&] {
    return cluster.get_view().disk_table.entries[6].phase == DiskPhase::kDraining;
  };
  ASSERT_TRUE(cluster.get_simulator().run_until(is_draining, 60s));
  cluster.fill_free_space();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return removal->has_value(); }, 10min));
  EXPECT_OK(removal->value());
  EXPECT_EQ(cluster.extend_file(file, size), size);
}

TEST(SpaceLedgerTest, PreallocationPaysOnlyForTheBytesThatOverlapIt) {
  constexpr uint64_t kSize = 20 * kMiB;
  CapacityCluster cluster;
  ModelFile file = cluster.create_file();
  ModelFile other_file = cluster.create_file();
  ASSERT_OK(cluster.try_allocate(file, {0, kSize}));
  ASSERT_OK(cluster.try_allocate(other_file, {0, 4 * kKiB}));
  cluster.fill_free_space();
  EXPECT_ERROR(ENOSPC, cluster.try_write(other_file, {0, 6 * kMiB}));
  EXPECT_OK(cluster.try_write(other_file, {0, 4 * kKiB}));
  EXPECT_EQ(cluster.extend_file(file, kSize), kSize);
}

TEST(SpaceLedgerTest, WriteCombinesItsPreallocationWithTheFreeSpace) {
  CapacityCluster cluster({.disk_size = 8 * kMiB});
  const uint64_t total_bytes = cluster.fetch_usage().total_bytes;
  ModelFile file = cluster.create_file();
  ASSERT_OK(cluster.try_allocate(file, {0, total_bytes / 2}));
  EXPECT_OK(cluster.try_write(file, {0, total_bytes}));
}

// The extended attributes exceed the log of each disk.
ModelFile create_file_with_metadata_pages(CapacityCluster& cluster) {
  ModelFile file = cluster.create_file();
  for (int index = 0; index < 600; ++index) {
    EXPECT_OK(cluster.get_node().run([&](FileSystem& fs) {
      return fs.set_extended_attribute(file.inode, fmt::format("user.{}", index),
                                       std::string(8 * kKiB, static_cast<char>(index)),
                                       ExtendedAttributeMode::kCreateOrReplace);
    }));
  }
  cluster.get_simulator().run_for(10s);
  return file;
}

TEST(SpaceLedgerTest, WriteWaitsForThePageQuotaOfAReplacement) {
  CapacityCluster cluster;
  Simulator& simulator = cluster.get_simulator();
  ModelFile file = create_file_with_metadata_pages(cluster);
  ASSERT_OK(cluster.try_write(file, {0, 100}));
  // Disk 5 stays down, which delays the failover beyond metadata_grace_period.
  for (const DiskId disk : {0, 5}) cluster.get_block_server(disk).crash();
  cluster.get_disk(0).restore_snapshot({});
  simulator.run_for(4s);
  const uint64_t entry_count = simulator.get_counter_total("synchronized_entry_count");
  cluster.get_block_server(0).restart();
  ASSERT_TRUE(simulator.run_until(
      [&] { return simulator.get_counter_total("synchronized_entry_count") > entry_count + 20; }, 60s));
  cluster.restart_leader();
  for (int write_count = 0; write_count < 40; ++write_count) {
    simulator.run_for(350ms);
    ASSERT_OK(cluster.try_write(file, {0, 100}));
  }
}

TEST(SpaceLedgerTest, NewLeaderAdmitsNothingBeforeItKnowsTheMetadataPages) {
  CapacityCluster cluster;
  const ModelFile file = create_file_with_metadata_pages(cluster);
  Simulator& simulator = cluster.get_simulator();
  const space::SpaceUsage usage = cluster.fetch_usage();
  ASSERT_LT(usage.free_bytes, usage.total_bytes * 8 / 10);
  const FileHandle handle = cluster.get_node().get_handle(file.inode);
  // The new leader has yet to connect to the block servers when the call arrives.
  simulator.get_network().get_options() = {.minimum_latency = 80ms, .maximum_latency = 80ms};
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    cluster.restart_leader();
    EXPECT_ERROR(ENOSPC, cluster.get_node().run([&](FileSystem& fs) {
      return fs.allocate(handle, {0, usage.total_bytes * 9 / 10}, false, true);
    }));
  }
}

}  // namespace
}  // namespace gyrefs::fs
