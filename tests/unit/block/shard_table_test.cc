#include "block/disk_layout.h"
#include "block_cluster.h"

namespace gyrefs::block {
namespace {

constexpr uint64_t kShardDiskSize = 8 * kMiB;
constexpr ShardId kFirstShard{1, 1};
constexpr ShardId kSecondShard{2, 1};

ShardRows make_shard_rows(ShardId id, const std::vector<Range>& ranges) {
  ShardRows shard{id, {}};
  for (const Range& rows : ranges) shard.rows.insert(rows);
  return shard;
}

// Returns one sector for each character of `fills`.
Buffer make_filled_rows(std::string_view fills) {
  std::string bytes;
  for (const char fill : fills) bytes.append(kSectorSize, fill);
  return Buffer::copy_from(bytes);
}

// The parameter is Config::logged_shard_limit.
class ShardTableTest : public testing::TestWithParam<uint64_t> {
 protected:
  ShardTableTest() { simulator_.get_config().logged_shard_limit = GetParam(); }

  Status allocate_rows(ShardId id, const std::vector<Range>& rows) {
    return simulator_.run(client_.allocate_shards(0, ++sequence_, {make_shard_rows(id, rows)}));
  }
  Status trim_rows(ShardId id, const std::vector<Range>& rows = {kWholeRange}) {
    return simulator_.run(client_.trim_shards(0, ++sequence_, {make_shard_rows(id, rows)})).status();
  }
  Status write_rows(ShardId id, uint64_t first_row, std::string_view fills) {
    return simulator_.run(client_.write_rows(0, id, first_row, make_filled_rows(fills)));
  }
  // Returns the first character of each row, with '0' for a zero.
  std::string read_fills(ShardId id, Range rows, bool use_cache = true) {
    const Buffer sectors = simulator_.run(client_.read_rows(0, id, rows, use_cache)).value();
    std::string fills;
    for (uint64_t offset = 0; offset < sectors.size(); offset += kSectorSize) {
      fills += sectors.data()[offset] == 0 ? '0' : sectors.get_view()[offset];
    }
    return fills;
  }
  ShardList list_shards(ShardId first = {}) { return simulator_.run(client_.list_shards(0, first)).value(); }
  std::map<ShardId, RangeSet> list_all_shards() {
    std::map<ShardId, RangeSet> shards;
    for (ShardList list = list_shards(); !list.shards.empty();) {
      for (const ShardRows& shard : list.shards) shards[shard.id] = shard.rows;
      list = list_shards({list.shards.back().id.region, list.shards.back().id.version + 1});
    }
    return shards;
  }
  Task<> allocate_behind_other_commits(ShardId id) {
    co_await simulator_.sleep_for(10ms);
    TaskGroup writes(simulator_.get_driver());
    for (uint64_t index = 0; index < 2; ++index) {
      writes.spawn(
          cluster_.clients.blocks.write(make_object_key(1, index), {1, id.region}, std::string(kKiB, 'v')));
    }
    const std::vector shards{make_shard_rows(id, {{0, 1}})};
    (co_await client_.allocate_shards(0, id.region, shards)).IgnoreError();
  }
  void restart_server() {
    cluster_.restart_all();
    simulator_.run(cluster_.wait_until_caught_up());
    // Replaces the broken connections.
    simulator_.run(client_.drain_writes(0));
  }
  // Leaves the data area without a shard table, as on a disk of format 1.
  void erase_disk_log() {
    server_.process.crash();
    server_.disk.write_now(DiskLayout::kAnchorOffset, std::string(2 * kSectorSize, 'x'));
    server_.process.restart();
    simulator_.run_for(1s);
    simulator_.run(client_.drain_writes(0));
  }
  // Overwrites the header of each batch that `later` has and `snapshot` lacks.
  void corrupt_batches_since(const SimulatedDisk::Snapshot& snapshot, const SimulatedDisk::Snapshot& later) {
    for (const auto& [sector, data] : later) {
      if (!snapshot.contains(sector) && sector * kSectorSize < layout_.data_offset)
        server_.disk.write_now(sector * kSectorSize, "corrupt");
    }
  }

  BlockCluster cluster_{{.fault_tolerance = 0, .server_count = 1, .disk_size = kShardDiskSize}};
  Simulator& simulator_ = cluster_.simulator;
  BlockCluster::Server& server_ = cluster_.servers[0];
  BlockClient& client_ = cluster_.clients.sectors;
  const DiskLayout layout_{kShardDiskSize};
  const uint64_t sector_count_ = layout_.data_sector_count;
  uint64_t sequence_ = 0;
};

INSTANTIATE_TEST_SUITE_P(DirectAndLogged, ShardTableTest, testing::Values(0, 32 * kKiB));

TEST_P(ShardTableTest, ShardFitsIntoScatteredSectors) {
  ASSERT_OK(allocate_rows(kFirstShard, {{0, sector_count_}}));
  ASSERT_OK(write_rows(kFirstShard, 0, "abcdefgh"));
  std::vector<Range> odd_rows;
  for (uint64_t row = 1; row < sector_count_; row += 2) odd_rows.push_back({row, row + 1});
  ASSERT_OK(trim_rows(kFirstShard, odd_rows));
  EXPECT_ERROR(ENOSPC, allocate_rows(kSecondShard, {{0, sector_count_ / 2 + 1}}));
  ASSERT_OK(allocate_rows(kSecondShard, {{0, sector_count_ / 2}}));
  for (uint64_t row = 0; row < sector_count_ / 2; row += 8)
    ASSERT_OK(write_rows(kSecondShard, row, "ABCDEFGH"));
  for (const bool use_cache : {true, false}) {
    EXPECT_EQ(read_fills(kFirstShard, {0, 8}, use_cache), "a0c0e0g0");
    EXPECT_EQ(read_fills(kSecondShard, {6, 12}, use_cache), "GHABCD");
    EXPECT_EQ(list_shards().free_sector_count, 0);
    restart_server();
  }
}

TEST_P(ShardTableTest, RefusesAWriteToRowsThatAreNotAllocated) {
  ASSERT_OK(allocate_rows(kFirstShard, {{0, 4}}));
  ASSERT_OK(write_rows(kFirstShard, 0, "aaaa"));
  ASSERT_OK(trim_rows(kFirstShard, {{2, 3}}));
  EXPECT_ERROR(ENXIO, write_rows(kFirstShard, 1, "bb"));
  EXPECT_ERROR(ENXIO, write_rows({1, 2}, 0, "b"));
  EXPECT_EQ(read_fills(kFirstShard, {0, 5}), "aa0a0");
}

TEST_P(ShardTableTest, WriteWaitsForItsAllocationAndForItsDurability) {
  server_.disk.get_options().maximum_latency = 20ms;
  for (uint64_t region = 1; region <= 100; ++region) {
    const ShardId id{region, 1};
    TaskGroup group(simulator_.get_driver());
    group.spawn(allocate_behind_other_commits(id));
    ASSERT_OK(write_rows(id, 0, "a"));
    restart_server();
    ASSERT_EQ(read_fills(id, {0, 1}), "a");
  }
}

TEST_P(ShardTableTest, TrimmedSectorsAreReusedOnlyAfterTheirWrites) {
  ASSERT_OK(allocate_rows(kFirstShard, {{0, sector_count_}}));
  server_.disk.get_options() = {.minimum_latency = 5s, .maximum_latency = 5s};
  const std::string old_fills(16, 'o');
  EXPECT_FALSE(simulator_.run(run_with_timeout(
      simulator_.get_driver(), 100ms, client_.write_rows(0, kFirstShard, 0, make_filled_rows(old_fills)))));
  server_.disk.get_options() = {};
  ASSERT_OK(trim_rows(kFirstShard));
  ASSERT_OK(allocate_rows(kSecondShard, {{0, sector_count_}}));
  ASSERT_OK(write_rows(kSecondShard, 0, std::string(16, 'n')));
  simulator_.run_for(10s);
  EXPECT_EQ(read_fills(kSecondShard, {0, 2}, false), "nn");
}

TEST_P(ShardTableTest, DelayedAllocationDoesNotFollowItsTrim) {
  ASSERT_OK(simulator_.run(client_.trim_shards(0, 8, {make_shard_rows(kFirstShard, {kWholeRange})})));
  EXPECT_ERROR(ClusterError::kSuperseded,
               simulator_.run(client_.allocate_shards(0, 7, {make_shard_rows(kFirstShard, {{0, 1}})})));
  EXPECT_EQ(list_shards().free_sector_count, sector_count_);
  BlockClients next_leader(simulator_.get_environment(), 2);
  EXPECT_OK(
      simulator_.run(next_leader.sectors.allocate_shards(0, 1, {make_shard_rows(kFirstShard, {{0, 1}})})));
}

TEST_P(ShardTableTest, MatchesAModelAcrossPowerLosses) {
  std::map<ShardId, std::map<uint64_t, char>> model;
  uint64_t used_count = 0;
  for (int step = 0; step < 600; ++step) {
    const ShardId id{simulator_.get_random_below(12), 1};
    const uint64_t first_row = simulator_.get_random_below(200);
    const Range rows{first_row, first_row + 1 + simulator_.get_random_below(step % 3 == 0 ? 6 : 100)};
    std::map<uint64_t, char>& fills = model[id];
    const auto allocated_count = std::distance(fills.lower_bound(rows.begin), fills.lower_bound(rows.end));
    used_count -= allocated_count;
    if (simulator_.get_random_bool(0.4)) {
      ASSERT_OK(trim_rows(id, {rows}));
      fills.erase(fills.lower_bound(rows.begin), fills.lower_bound(rows.end));
    } else if (used_count + rows.get_length() > sector_count_) {
      ASSERT_TRUE(has_error(allocate_rows(id, {rows}), ENOSPC));
      used_count += allocated_count;
    } else {
      const char fill = static_cast<char>('a' + step % 26);
      ASSERT_OK(allocate_rows(id, {rows}));
      ASSERT_OK(write_rows(id, rows.begin, std::string(rows.get_length(), fill)));
      for (uint64_t row = rows.begin; row < rows.end; ++row) fills[row] = fill;
      used_count += rows.get_length();
    }
    if (simulator_.get_random_bool(0.1)) restart_server();
    std::string expected_fills(300, '0');
    for (const auto& [row, fill] : fills) expected_fills[row] = fill;
    ASSERT_EQ(read_fills(id, {0, 300}, step % 2 == 0), expected_fills);
    ASSERT_EQ(list_shards().free_sector_count, sector_count_ - used_count);
  }
}

TEST_P(ShardTableTest, FitsIntoAFullMetadataArea) {
  // The first block of a log may use the last space that versioned blocks get.
  for (uint64_t owner = 1; cluster_.get_counter("probe_metadata_area_full") == 0; ++owner) {
    simulator_.run(run_with_timeout(
        simulator_.get_driver(), 1s, [](VersionedClient& blocks, uint64_t owner) -> Task<bool> {
          co_await blocks.write({KeySpace::kWriteLog, owner, 0}, {1, 1}, std::string(8 * kKiB, 'v'));
          co_return true;
        }(cluster_.clients.blocks, owner)));
  }
  for (int round = 0; round < 3; ++round) {
    for (uint64_t region = 0; region < sector_count_; ++region)
      ASSERT_OK(allocate_rows({region, 1}, {{0, 1}}));
    restart_server();
    EXPECT_EQ(list_all_shards().size(), sector_count_);
    for (uint64_t region = 0; region < sector_count_; ++region) ASSERT_OK(trim_rows({region, 1}));
  }
  EXPECT_EQ(list_shards().free_sector_count, sector_count_);
}

TEST_P(ShardTableTest, LostTrimRecordGivesNoSectorToTwoShards) {
  ASSERT_OK(allocate_rows(kFirstShard, {{0, sector_count_}}));
  const SimulatedDisk::Snapshot before_trim = server_.disk.take_snapshot();
  ASSERT_OK(trim_rows(kFirstShard, {{0, 100}}));
  const SimulatedDisk::Snapshot after_trim = server_.disk.take_snapshot();
  ASSERT_OK(allocate_rows(kSecondShard, {{0, 100}}));
  corrupt_batches_since(before_trim, after_trim);
  for (int boot = 0; boot < 2; ++boot) {
    server_.process.crash();
    server_.process.restart();
    simulator_.run_for(1s);
    simulator_.run(client_.drain_writes(0));
    uint64_t row_count = 0;
    for (const auto& [id, rows] : list_all_shards()) row_count += rows.get_total_length();
    EXPECT_EQ(row_count + list_shards().free_sector_count, sector_count_);
  }
  EXPECT_EQ(cluster_.get_counter("probe_shard_dropped"), 1);
}

TEST_P(ShardTableTest, ServesNothingUntilItHasAdoptedTheRunsOfFormat1) {
  ASSERT_OK(allocate_rows(kFirstShard, {{0, 4}}));
  ASSERT_OK(write_rows(kFirstShard, 0, "abcd"));
  simulator_.run_for(1s);
  erase_disk_log();
  const ShardId id{1, 0};
  EXPECT_ERROR(ClusterError::kUnavailable, simulator_.run(client_.read_rows(0, id, {0, 1})));
  EXPECT_ERROR(ClusterError::kUnavailable, allocate_rows(kSecondShard, {{0, 1}}));
  EXPECT_ERROR(ClusterError::kUnavailable, trim_rows(id));
  const AdoptedShard shard{make_shard_rows(id, {{10, 11}, {12, 14}}), -10};
  ASSERT_OK(simulator_.run(client_.adopt_shards(0, {shard, shard})));
  const ShardList list = list_shards();
  EXPECT_FALSE(list.is_complete);
  EXPECT_ERROR(ClusterError::kSuperseded,
               simulator_.run(client_.complete_shard_table(0, list.table_instance + 1, 5)));
  ASSERT_OK(simulator_.run(client_.complete_shard_table(0, list.table_instance, 5)));
  EXPECT_EQ(read_fills(id, {9, 15}), "0a0cd0");
  EXPECT_EQ(list_shards().reconciled_boot_id, 5);

  ASSERT_OK(trim_rows(id));
  ASSERT_OK(simulator_.run(client_.adopt_shards(0, {shard})));
  EXPECT_EQ(list_shards().free_sector_count, sector_count_);
}

}  // namespace
}  // namespace gyrefs::block
