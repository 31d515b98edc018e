#include "space/format_1_usage.h"

#include <gmock/gmock.h>

#include "base/key_encoding.h"
#include "space/row_codec.h"
#include "space_cluster.h"

namespace gyrefs::space {
namespace {

// The leader only changes the entries of the region table, as format 1 did.
class Format1UsageTest : public testing::Test {
 protected:
  Format1UsageTest() {
    EXPECT_TRUE(cluster_.get_simulator().run_until([&] { return table_ != nullptr; }, 60s));
  }

  void put_record(RegionId id, int64_t base_sector) {
    Region region{.layout = make_layout(4, 2, id)};
    for (Shard& shard : region.layout.shards)
      shard = {shard.disk, kFormat1ShardVersion, 0, base_sector + int64_t{1000} * shard.disk};
    transaction_.put(*table_, make_table_key(TablePrefix::kRegion, {id}), encode_region_record(region));
  }
  // The live bytes cover the first and the last of `rows` only in part.
  void put_live_rows(RegionId id, Range rows) {
    transaction_.put(*table_, make_range_key(id, rows.end),
                     encode_key_number((rows.begin + 1) * kRowSize - 1));
  }
  void erase_live_rows(RegionId id, Range rows) { transaction_.erase(*table_, make_range_key(id, rows.end)); }
  void erase_record(RegionId id) { transaction_.erase(*table_, make_table_key(TablePrefix::kRegion, {id})); }
  void log_changes() { cluster_.get_fixture().find_leader()->get_process().run(apply_transaction()); }
  void checkpoint_changes() {
    log_changes();
    cluster_.get_fixture().find_leader()->get_process().run(reopen_table());
  }
  Result<block::SectorUsage> read_usage(DiskId disk = 0) {
    Simulator& simulator = cluster_.get_simulator();
    return simulator.run(read_format_1_usage(simulator.get_environment(), disk), 120s);
  }
  std::vector<Range> list_used_sectors(DiskId disk = 0) {
    return read_usage(disk).value().used_sectors.get_ranges();
  }
  void crash_block_server(DiskId disk) { cluster_.get_fixture().get_block_server(disk).crash(); }

 private:
  static constexpr uint64_t kRowSize = 4 * kSectorPayloadSize;

  static std::string make_range_key(RegionId id, uint64_t end_row) {
    return make_table_key(TablePrefix::kRegion, {id, (end_row - 1) * kRowSize + 1});
  }
  Task<> run_leader(MemberContext /*context*/, storage::ObjectStore& objects) {
    objects_ = &objects;
    table_ = (co_await objects.open(kRegionTableObject)).value();
    co_await wait_forever();
  }
  Task<> apply_transaction() {
    transaction_.set_header(*table_, "");
    EXPECT_OK(co_await objects_->apply(std::exchange(transaction_, {})));
    co_await objects_->wait_until_durable();
  }
  Task<> reopen_table() {
    co_await objects_->close(table_);
    table_ = (co_await objects_->open(kRegionTableObject)).value();
  }

  storage::ObjectStore* objects_ = nullptr;
  storage::Object* table_ = nullptr;
  storage::Transaction transaction_;
  SpaceCluster cluster_{
      {.node_count = 1, .run_leader = std::bind_front(&Format1UsageTest::run_leader, this)}};
};

TEST_F(Format1UsageTest, AbsentTableUsesNoSectors) { EXPECT_THAT(list_used_sectors(), testing::IsEmpty()); }

TEST_F(Format1UsageTest, AppliesTheLogToTheCheckpoint) {
  put_record(1, -10);
  put_live_rows(1, {10, 100});
  put_record(2, 100);
  put_live_rows(2, {0, 100});
  checkpoint_changes();
  EXPECT_THAT(list_used_sectors(), testing::ElementsAre(Range{0, 90}, Range{100, 200}));

  erase_live_rows(1, {10, 100});
  put_live_rows(1, {10, 20});
  erase_live_rows(2, {0, 100});
  erase_record(2);
  log_changes();
  put_record(3, 300);
  put_live_rows(3, {0, 50});
  log_changes();
  EXPECT_THAT(list_used_sectors(), testing::ElementsAre(Range{0, 10}, Range{300, 350}));
  EXPECT_THAT(list_used_sectors(5), testing::ElementsAre(Range{5000, 5010}, Range{5300, 5350}));
}

TEST_F(Format1UsageTest, ReadsEveryPageOfTheTable) {
  constexpr int64_t kRegionCount = 2000;
  for (int64_t id = 1; id <= kRegionCount; ++id) {
    put_record(id, 2 * id);
    put_live_rows(id, {0, 2});
  }
  checkpoint_changes();
  EXPECT_THAT(list_used_sectors(), testing::ElementsAre(Range{2, 2 * kRegionCount + 2}));
}

TEST_F(Format1UsageTest, KeepsSourceAndTargetOfAMoveUntilItsCheckpoint) {
  put_record(1, 0);
  put_live_rows(1, {0, 100});
  checkpoint_changes();
  put_record(1, 200);
  log_changes();
  EXPECT_THAT(list_used_sectors(), testing::ElementsAre(Range{0, 100}, Range{200, 300}));
  checkpoint_changes();
  EXPECT_THAT(list_used_sectors(), testing::ElementsAre(Range{200, 300}));
}

TEST_F(Format1UsageTest, KeepsEverySectorOfALiveRegionWhileAReplicaIsAbsent) {
  put_record(1, 0);
  put_live_rows(1, {0, 100});
  log_changes();
  EXPECT_FALSE(read_usage().value().may_hold_data);
  crash_block_server(1);
  crash_block_server(2);
  const block::SectorUsage usage = read_usage().value();
  EXPECT_THAT(usage.used_sectors.get_ranges(), testing::ElementsAre(Range{0, 100}));
  for (const RegionId id : {1, 2}) {
    const RowBatch row = encode_rows(make_layout(4, 2, id), 0, make_random_data(1, 100));
    EXPECT_EQ(usage.may_hold_data(row.shards[0].get_view()), id == 1);
  }
}

TEST_F(Format1UsageTest, FailsForLiveBytesWithoutARecord) {
  put_live_rows(1, {0, 100});
  log_changes();
  EXPECT_TRUE(has_error(read_usage(), EIO));
}

}  // namespace
}  // namespace gyrefs::space
