#include "space/server/region_table.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "base/key_encoding.h"
#include "simulator/seeds.h"
#include "space/server/shard_allocator.h"
#include "space/table_checker.h"
#include "space_cluster.h"

namespace gyrefs::space {
namespace {

using testing::IsEmpty;

constexpr Incarnation kOwner = 1000;

// Each leader runs only a RegionTable and its ShardAllocator, which the test uses directly.
class TableCluster {
 public:
  // `initial_entries` become a table without indexes, as disk format 1 has it.
  explicit TableCluster(uint64_t seed = 1, std::map<std::string, std::string> initial_entries = {},
                        uint64_t page_cache_size = 32 * kKiB)
      : initial_entries_(std::move(initial_entries)),
        cluster_({.seed = seed,
                  .disk_count = 8,
                  .disk_size = 256 * kMiB,
                  .node_count = 1,
                  .page_cache_size = page_cache_size,
                  .run_leader = std::bind_front(&TableCluster::run_leader, this)}) {}

  Simulator& get_simulator() { return cluster_.get_simulator(); }
  SpaceCluster& get_cluster() { return cluster_; }
  bool is_open() const { return table_ != nullptr; }
  RegionTable& get_table() {
    EXPECT_TRUE(get_simulator().run_until([&] { return is_open(); }, 120s));
    return *table_;
  }
  ShardAllocator& get_allocator() { return *allocator_; }
  // Calls `function`, which returns a Task, in the leader's process.
  auto run(auto function) {
    RegionTable& table = get_table();
    return cluster_.get_fixture().find_leader()->get_process().run(function(table), 60s);
  }

  // The region has 4 + 2 shards on the first six disks.
  RegionId create_closed_region() {
    return run([&](RegionTable& table) -> Task<RegionId> {
      const RegionHandle region = table.create_region(make_layout(4, 2), kOwner, false);
      for (size_t index = 0; index < 6; ++index)
        EXPECT_OK(co_await allocator_->allocate_shard(region, index));
      table.close_region(region);
      EXPECT_OK(co_await table.commit());
      co_return region->layout.id;
    });
  }

  void replace_leader() {
    SimulatedProcess& leader = cluster_.get_fixture().find_leader()->get_process();
    leader.crash();
    leader.restart();
    EXPECT_TRUE(
        get_simulator().run_until([&] { return cluster_.get_fixture().find_leader() != nullptr; }, 60s));
  }

  // Waits for the trims, and checks the stored table by itself and against the block servers.
  RegionTableContents check_table() {
    get_table();
    get_simulator().run_for(3s);
    RegionTableContents table = check_stored_table();
    EXPECT_THAT(table.pending_trims, IsEmpty());
    EXPECT_THAT(cluster_.list_allocation_differences(table), IsEmpty());
    return table;
  }

  RegionTableContents check_stored_table() {
    EXPECT_OK(run([](RegionTable& table) { return table.commit(); }));
    RegionTableContents table = cluster_.read_stored_table();
    const DiskTable& disks = cluster_.get_fixture().get_node(0).get_membership().get_view().disk_table;
    EXPECT_THAT(check_table_consistency(table), IsEmpty());
    EXPECT_THAT(check_table_placement(disks, /*fault_tolerance=*/2, table), IsEmpty());
    return table;
  }

 private:
  Task<> run_leader(MemberContext context, storage::ObjectStore& objects) {
    if (!initial_entries_.empty()) co_await write_initial_entries(objects);
    storage::Object* const object = (co_await objects.open(kRegionTableObject)).value();
    const auto table = co_await RegionTable::open(context.environment, context.membership, objects, *object);
    CO_ASSERT_OK(table);
    ShardAllocator allocator(context.environment, context.membership, **table);
    table_ = table->get();
    allocator_ = &allocator;
    const absl::Cleanup clear_table = [&] { table_ = nullptr; };
    co_await wait_forever();
  }

  Task<> write_initial_entries(storage::ObjectStore& objects) {
    storage::Object* const object = (co_await objects.open(kRegionTableObject)).value();
    proto::SpaceTableHeader header;
    header.set_next_region(1'000'000);
    storage::Transaction transaction;
    transaction.set_header(*object, header.SerializeAsString());
    for (const auto& [key, value] : std::exchange(initial_entries_, {})) transaction.put(*object, key, value);
    EXPECT_OK(co_await objects.apply(std::move(transaction)));
    co_await objects.close(object);
  }

  std::map<std::string, std::string> initial_entries_;
  RegionTable* table_ = nullptr;
  ShardAllocator* allocator_ = nullptr;
  SpaceCluster cluster_;
};

// Begins to move the first shard of region `id` to `disk`, and allocates it there.
Task<std::unique_ptr<RegionMove>> begin_shard_move(TableCluster& cluster, RegionId id, DiskId disk) {
  RegionTable& table = cluster.get_table();
  const RegionHandle region = (co_await table.load_region(id)).value();
  RegionLayout target = region->layout;
  target.shards[0] = {disk, kNewShardVersion};
  std::unique_ptr<RegionMove> move = table.begin_move(region, target);
  EXPECT_OK(co_await cluster.get_allocator().allocate_target(*move));
  co_return move;
}

Task<> free_range(RegionTable& table, RegionId id, Range bytes) {
  if (const RegionHandle region = (co_await table.load_region(id)).value())
    table.free_bytes(region, {&bytes, 1});
}

Task<std::vector<RegionId>> list_in_steps(RegionTable& table, RegionIndex index) {
  std::vector<RegionId> ids;
  for (size_t count = 0; ids.size() == count; count += 3) {
    const auto step = (co_await table.list_regions(index, ids.empty() ? 0 : ids.back(), 3)).value();
    ids.insert(ids.end(), step.begin(), step.end());
  }
  co_return ids;
}

class RegionTableModelTest : public testing::TestWithParam<uint64_t> {};

// The cache holds a few of the regions, so most changes follow a read of the stored entries.
TEST_P(RegionTableModelTest, MatchesAModelAfterRandomChanges) {
  TableCluster cluster(GetParam());
  Simulator& simulator = cluster.get_simulator();
  std::map<RegionId, Region> model;
  for (int count = 0; count < 60; ++count) {
    Region& region = model[cluster.create_closed_region()];
    region.live_bytes.insert({0, make_layout(4, 2).get_size()});
  }
  const auto change_regions = [&](RegionTable& table) -> Task<> {
    for (int count = 0; count < 400; ++count) {
      auto& [id, expected] = *std::next(model.begin(), simulator.get_random_below(model.size()));
      const uint64_t begin = simulator.get_random_below(1700 * kKiB);
      const Range bytes{begin, begin + 1 + simulator.get_random_below(count % 2 == 0 ? 100 : 200 * kKiB)};
      const Range freed = count % 100 == 0 ? kWholeRange : bytes;
      const RegionHandle region = (co_await table.load_region(id)).value();
      EXPECT_EQ(region == nullptr, expected.live_bytes.is_empty());
      if (region == nullptr) continue;
      if (count % 5 == 1) {
        table.set_bytes_lost(region, bytes, true);
        for (const Range& live : expected.live_bytes.get_ranges(bytes)) expected.lost_bytes.insert(live);
        continue;
      }
      std::unique_ptr<RegionMove> move;
      if (count % 10 == 0)
        move = co_await begin_shard_move(cluster, id, region->layout.shards[0].disk == 6 ? 7 : 6);
      table.free_bytes(region, {&freed, 1});
      expected.live_bytes.erase(freed);
      expected.lost_bytes.erase(freed);
      if (move && simulator.get_random_bool(0.5)) table.finish_move(std::move(move), count % 20 == 0);
    }
    EXPECT_OK(co_await table.commit());
  };
  for (int round = 0; round < 3; ++round) {
    cluster.run(change_regions);
    cluster.replace_leader();
  }
  const RegionTableContents table = cluster.check_table();
  std::erase_if(model, [](const auto& entry) { return entry.second.live_bytes.is_empty(); });
  ASSERT_EQ(table.regions.size(), model.size());
  std::map<RegionIndex, std::vector<RegionId>> expected_ids;
  std::map<uint32_t, std::vector<RegionId>> expected_ids_by_grade;
  for (const auto& [id, region] : table.regions) {
    EXPECT_EQ(region.live_bytes, model.at(id).live_bytes);
    EXPECT_EQ(region.lost_bytes, model.at(id).lost_bytes);
    expected_ids[RegionIndex::kAll].push_back(id);
    if (region.is_narrowed) expected_ids[RegionIndex::kNarrowed].push_back(id);
    expected_ids_by_grade[region.get_dead_grade()].push_back(id);
    if (!region.lost_bytes.is_empty()) expected_ids[RegionIndex::kLost].push_back(id);
  }
  for (const auto& entry : expected_ids) {
    EXPECT_EQ(cluster.run([&](RegionTable& leader) { return list_in_steps(leader, entry.first); }),
              entry.second);
  }
  for (uint32_t grade = 1; grade < kDeadGradeCount; ++grade) {
    const auto ids = cluster.run(
        [&](RegionTable& leader) { return leader.list_regions_of_grade(grade, 0, model.size()); });
    EXPECT_EQ(ids.value(), expected_ids_by_grade[grade]);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RegionTableModelTest, testing::ValuesIn(list_seeds(0, 4)));

TEST(RegionTableTest, NewLeaderTrimsTheTargetOfAnUnfinishedMove) {
  TableCluster cluster;
  const RegionId id = cluster.create_closed_region();
  const auto move_for_ever = [&]() -> Task<> {
    const auto move = co_await begin_shard_move(cluster, id, 6);
    co_await wait_forever();
  };
  cluster.get_cluster().get_fixture().find_leader()->get_context().environment.tasks->spawn(move_for_ever());
  cluster.get_simulator().run_for(5s);
  EXPECT_THAT(cluster.get_cluster().list_shards(6), testing::SizeIs(1));
  EXPECT_EQ(cluster.get_table().get_held_sectors(6), 100);
  cluster.replace_leader();
  EXPECT_FALSE(cluster.check_table().regions.at(id).layout.uses_disk(6));
}

TEST(RegionTableTest, TrimsNoRowOfAMovingRegion) {
  TableCluster cluster;
  const RegionId id = cluster.create_closed_region();
  const RegionTableContents before = cluster.check_table();
  auto move = cluster.run([&](RegionTable& /*table*/) { return begin_shard_move(cluster, id, 6); });
  cluster.run([&](RegionTable& table) { return free_range(table, id, {0, kMiB}); });
  cluster.get_simulator().run_for(5s);
  EXPECT_EQ(cluster.get_table().get_held_sectors(1) + cluster.get_table().get_disk_totals(1).sector_count,
            100);
  for (const DiskId disk : {0, 1, 6}) {
    EXPECT_EQ(cluster.get_cluster().list_shards(disk).at(0).rows.get_total_length(), 100);
  }
  cluster
      .run([&](RegionTable& table) {
        table.finish_move(std::move(move), false);
        return table.commit();
      })
      .IgnoreError();
  EXPECT_TRUE(cluster.check_table().regions.at(id).layout.uses_disk(6));
}

// The flush reads the pending trim of the target after the move has removed it from memory only.
TEST(RegionTableTest, DoesNotTrimTheTargetOfAMoveThatFinishesDuringAFlush) {
  TableCluster cluster;
  const RegionId id = cluster.create_closed_region();
  cluster.run([&](RegionTable& table) -> Task<> {
    auto move = co_await begin_shard_move(cluster, id, 6);
    const auto flush_trims = [&]() -> Task<> {
      EXPECT_OK(co_await cluster.get_allocator().get_trimmer().flush_trims(6));
    };
    TaskGroup flush(cluster.get_cluster().get_fixture().find_leader()->get_process());
    flush.spawn(flush_trims());
    table.get_trims().add_trim({6, {id + 1, kFirstShardVersion}, kWholeRange});
    // This scan and that of the flush wait for the same transaction, and this one resumes first.
    EXPECT_OK(co_await table.list_regions(RegionIndex::kOpen, 0, 1));
    table.finish_move(std::move(move), false);
    co_await flush.join();
  });
  cluster.check_table();
}

TEST(RegionTableTest, KeepsTheTrimsOfADiskThatIsDown) {
  TableCluster cluster;
  const RegionId id = cluster.create_closed_region();
  SimulatedProcess& server = cluster.get_cluster().get_fixture().get_block_server(3);
  cluster.get_simulator().run_for(1s);
  server.crash();
  cluster.run([&](RegionTable& table) { return free_range(table, id, {0, kMiB}); });
  cluster.get_simulator().run_for(5s);
  EXPECT_THAT(cluster.check_stored_table().pending_trims, testing::SizeIs(1));
  cluster.replace_leader();
  server.restart();
  cluster.get_cluster().get_fixture().wait_until_ready();
  cluster.check_table();
}

TEST(RegionTableTest, NewLeaderAllocatesTheOpenRegions) {
  TableCluster cluster;
  EXPECT_OK(cluster.run([](RegionTable& table) {
    table.create_region(make_layout(4, 2), kOwner, false);
    return table.commit();
  }));
  cluster.replace_leader();
  EXPECT_THAT(cluster.check_table().regions, testing::SizeIs(1));
  EXPECT_THAT(cluster.get_table().get_regions_of(kOwner), testing::SizeIs(1));
}

// Returns a table of disk format 1: records, one live range for each write, lost ranges and a quarantine.
std::map<std::string, std::string> make_format_1_entries(RegionId region_count) {
  std::map<std::string, std::string> entries;
  for (RegionId id = 1; id <= region_count; ++id) {
    Region region{
        .layout = make_layout(4, 2, id), .owner = id % 1000 == 0 ? kOwner : 0, .is_narrowed = id % 7 == 0};
    for (Shard& shard : region.layout.shards)
      shard = {shard.disk, kFormat1ShardVersion, id % 3, int64_t(2 * id)};
    entries[make_table_key(TablePrefix::kRegion, {id})] = encode_region_record(region);
    for (const uint64_t begin : {0, 16320}) {
      entries[make_table_key(TablePrefix::kRegion, {id, begin + 1000})] = encode_key_number(begin);
    }
    if (id % 100 == 0) entries[make_table_key(TablePrefix::kLostRange, {id, 500})] = encode_key_number(0);
  }
  entries[make_table_key(TablePrefix::kQuarantine, {5, 1, 2, 10, 20})] = "";
  return entries;
}

class TableMigrationTest : public testing::TestWithParam<uint64_t> {};

TEST_P(TableMigrationTest, BuildsTheIndexesOfFormat1DespiteCrashes) {
  constexpr RegionId kRegionCount = 6000;
  TableCluster cluster(GetParam(), make_format_1_entries(kRegionCount));
  Simulator& simulator = cluster.get_simulator();
  int crash_count = 0;
  for (;; ++crash_count) {
    const auto count_indexed_regions = [&] {
      return simulator.get_counter_total("probe_space_region_indexed");
    };
    const uint64_t limit = count_indexed_regions() + 1 + simulator.get_random_below(kRegionCount / 2);
    ASSERT_TRUE(
        simulator.run_until([&] { return cluster.is_open() || count_indexed_regions() >= limit; }, 120s));
    if (cluster.is_open()) break;
    cluster.replace_leader();
  }
  EXPECT_GT(crash_count, 0);
  const RegionTableContents table = cluster.check_stored_table();
  EXPECT_TRUE(table.header.has_indexes());
  EXPECT_EQ(table.regions.at(42).layout.shards[0].base_sector, 84);
  // Each region has two rows of six sectors, of which a compaction frees one.
  constexpr uint64_t kNarrowedCount = kRegionCount / 7;
  constexpr uint64_t kClosedCount = kRegionCount - kRegionCount / 1000;
  EXPECT_EQ(
      cluster.get_table().get_totals(),
      (TableTotals{kRegionCount, kRegionCount * 2000, kRegionCount / 100 * 500, kNarrowedCount, kClosedCount,
                   0, 6 * (kClosedCount - kNarrowedCount), 12 * kNarrowedCount, 2000 * kNarrowedCount}));
  EXPECT_THAT(cluster.get_table().get_open_regions(), testing::SizeIs(kRegionCount / 1000));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TableMigrationTest, testing::ValuesIn(list_seeds(0, 3)));

TEST(RegionTableTest, ReplacesTheCountersAndTheSparseIndexOfFormat2) {
  std::map<std::string, std::string> entries = make_format_1_entries(3);
  entries[make_table_key(TablePrefix::kDiskCounter, {0, 1})] = encode_key_number(1) + encode_key_number(2);
  entries[make_table_key(TablePrefix::kSparseIndex, {1})] = "";
  TableCluster cluster(1, entries);
  cluster.check_stored_table();
  EXPECT_EQ(cluster.get_table().get_disk_totals(0).shard_count, 3);
}

TEST(RegionTableTest, NewLeaderReadsOnlyAFewPagesOfALargeTable) {
  TableCluster cluster(1, make_format_1_entries(20000));
  cluster.check_stored_table();
  const uint64_t read_count = cluster.get_cluster().get_count("page_read_count");
  cluster.replace_leader();
  cluster.get_table();
  // The table has about 700 pages, and 20 of its regions are open.
  EXPECT_LT(cluster.get_cluster().get_count("page_read_count") - read_count, 100);
}

TEST(RegionTableTest, NewLeaderReadsTheOpenRegionsConcurrently) {
  constexpr Duration kRoundTripTime = 10ms;
  TableCluster cluster(1, {}, 16 * kMiB);
  EXPECT_OK(cluster.run([](RegionTable& table) -> Task<Status> {
    for (int index = 0; index < 12000; ++index) {
      const RegionHandle region = table.create_region(make_layout(4, 2), kOwner, false);
      if (index % 20 != 0) table.close_region(region);
      if (index % 100 == 99) CO_RETURN_IF_ERROR(co_await table.commit());
    }
    co_return Status();
  }));
  // The first successor replays the log, so the second one spends its time on the open regions.
  cluster.replace_leader();
  cluster.get_table();
  NetworkOptions& options = cluster.get_simulator().get_network().get_options();
  options.minimum_latency = options.maximum_latency = kRoundTripTime / 2;
  cluster.replace_leader();
  const TimePoint start_time = cluster.get_simulator().get_time();
  const uint64_t read_count = cluster.get_cluster().get_count("page_read_count");
  EXPECT_THAT(cluster.get_table().get_regions_of(kOwner), testing::SizeIs(600));
  const uint64_t page_count = cluster.get_cluster().get_count("page_read_count") - read_count;
  EXPECT_LT(cluster.get_simulator().get_time() - start_time, kRoundTripTime * page_count / 3);
}

}  // namespace
}  // namespace gyrefs::space
