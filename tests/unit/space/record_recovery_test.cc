#include <gmock/gmock.h>

#include "block/client/versioned_client.h"
#include "space/layout_inference.h"
#include "space_cluster.h"

namespace gyrefs::space {
namespace {

constexpr uint64_t kEncodedRowCount = 3;

std::vector<SampledShard> encode_samples(const RegionLayout& layout, const Buffer& data) {
  const RowBatch batch = encode_rows(layout, 0, data.get_slice(0, kEncodedRowCount * layout.get_row_size()));
  std::vector<SampledShard> shards;
  for (DiskId disk = 0; const Buffer& sectors : batch.shards) {
    SampledShard& shard = shards.emplace_back(SampledShard{disk++, kFirstShardVersion});
    for (uint64_t row = 0; row < kEncodedRowCount; ++row)
      shard.sectors[row] = sectors.get_slice(row * kSectorSize, kSectorSize);
  }
  return shards;
}

TEST(LayoutInferenceTest, NeedsOneSurplusShardAndNeverReturnsAnotherLayout) {
  const Buffer random_data = make_random_data(1, kMiB);
  const Buffer repeated_byte = Buffer::copy_from(std::string(kMiB, 'x'));
  for (const uint32_t data_shard_count : {2, 3, 4, 7}) {
    const RegionLayout layout = make_layout(data_shard_count, 2);
    for (const Buffer& data : {random_data, repeated_byte, Buffer::allocate_zeroed(kMiB)}) {
      const std::vector<SampledShard> all_shards = encode_samples(layout, data);
      for (uint64_t mask = 0; mask < uint64_t{1} << all_shards.size(); ++mask) {
        if (std::popcount(mask) + 3 < std::ssize(all_shards)) continue;
        std::vector<SampledShard> shards = all_shards;
        std::erase_if(shards, [&](const SampledShard& shard) { return !ShardSet(mask)[shard.disk]; });
        const std::optional<InferredLayout> inferred = infer_layout(layout.id, shards, 2, false);
        ASSERT_EQ(inferred.has_value(), shards.size() > data_shard_count && data.data()[0] != 0) << mask;
        if (!inferred) continue;
        EXPECT_EQ(inferred->data_shard_count, data_shard_count);
        EXPECT_EQ(inferred->checksum_seed, layout.checksum_seed);
        for (size_t position = 0; position < shards.size(); ++position)
          EXPECT_EQ(inferred->shards.at(shards[position].disk), position);
      }
    }
  }
}

TEST(LayoutInferenceTest, RefusesShardsThatMayBePackedAndAcceptsReplicasOnlyIfAllowed) {
  const Buffer data = make_random_data(1, kMiB);
  const RegionLayout layout = make_layout(4, 2);
  std::vector<SampledShard> shards = encode_samples(layout, data);
  for (SampledShard& shard : shards) shard.version = kFirstShardVersion + 1;
  EXPECT_FALSE(infer_layout(layout.id, shards, 2, false).has_value());

  const std::vector<SampledShard> replicas = encode_samples(make_layout(1, 2), data);
  EXPECT_FALSE(infer_layout(layout.id, replicas, 2, false).has_value());
  EXPECT_EQ(infer_layout(layout.id, replicas, 2, true).value_or(InferredLayout()).data_shard_count, 1);
}

class RecordRecoveryTest : public testing::Test {
 protected:
  explicit RecordRecoveryTest(const SpaceClusterOptions& options = {.disk_count = 7}) : cluster_(options) {
    cluster_.get_simulator().get_config().page_size = 512;
  }

  // Writes a closed region, and frees every second of its pieces.
  std::vector<StoredData> write_fragmented_region(uint64_t piece_count, uint64_t piece_size) {
    const StoredData stored = cluster_.write(0, piece_count * piece_size);
    cluster_.release_all_regions();
    std::vector<StoredData> kept;
    std::vector<StoredData> freed;
    for (uint64_t index = 0; index < piece_count; ++index)
      (index % 2 == 0 ? kept : freed).push_back(get_part(stored, index * piece_size, piece_size));
    cluster_.free(0, freed);
    return kept;
  }

  // True if the stored table has the content id of its disk in each shard.
  bool are_all_shards_confirmed() {
    const RegionTableContents table = cluster_.load_table();
    const cluster::ClusterView& view = cluster_.get_fixture().get_node(0).get_membership().get_view();
    return std::ranges::all_of(table.regions, [&](const auto& entry) {
      return std::ranges::all_of(entry.second.layout.shards, [&](const Shard& shard) {
        return shard.verified_boot_id == view.disks[shard.disk].content_id;
      });
    });
  }

  // Stores the table, replaces the blocks that `is_damaged` selects by their position, and restarts the
  // managers.
  void damage_table(const std::function<bool(size_t)>& is_damaged) {
    cluster_.get_simulator().run_for(2s);
    // A confirmation after the last checkpoint would log its region's record, which the replay restores.
    for (int attempt_count = 0; !are_all_shards_confirmed(); cluster_.get_simulator().run_for(1s))
      ASSERT_LT(++attempt_count, 10) << "the region table still has unconfirmed shards";
    cluster_.load_table();
    ClusterFixture& fixture = cluster_.get_fixture();
    const MemberContext& context = fixture.get_node(0).get_context();
    block::VersionedClient blocks(context.environment, context.membership.get_rpc_client());
    SimulatedProcess& process = cluster_.get_process(0);
    for (size_t index = 0; index < 3; ++index) fixture.get_manager(index).get_process().crash();
    size_t position = 0;
    for (const block::BlockKey key : process.run(blocks.list_keys(block::KeySpace::kObject))) {
      const block::VersionedValue stored = process.run(blocks.read(key));
      if (stored.value && is_damaged(position++))
        process.run(blocks.write(key, {stored.version.epoch, stored.version.counter + 1}, "malformed"));
    }
    for (size_t index = 0; index < 3; ++index) fixture.get_manager(index).get_process().restart();
    fixture.wait_until_ready();
  }

  void expect_full_redundancy() {
    cluster_.wait_for_repair();
    cluster_.get_simulator().run_for(5s);
    const RegionTableContents table = cluster_.load_table();
    EXPECT_THAT(cluster_.check_data(table), testing::IsEmpty());
    EXPECT_THAT(cluster_.list_allocation_differences(table), testing::IsEmpty());
  }

  SpaceCluster cluster_;
};

TEST_F(RecordRecoveryTest, RestoresALostTableAndTheShardsOfAWipedDisk) {
  std::vector<StoredData> writes;
  for (int index = 0; index < 8; ++index) append(writes, write_fragmented_region(4, 100 * kKiB));
  damage_table([&](size_t position) {
    if (position == 0) cluster_.replace_disk(2);
    return position == 0;
  });
  cluster_.expect_readable(1, writes);
  EXPECT_EQ(cluster_.get_count("probe_space_record_recovered"), 8);
  expect_full_redundancy();
}

TEST_F(RecordRecoveryTest, RestoresTheRecordsAndRangesOfLostPages) {
  std::vector<StoredData> writes;
  for (int index = 0; index < 10; ++index) append(writes, write_fragmented_region(24, 40 * kKiB));
  damage_table([](size_t position) { return position % 2 == 1; });
  cluster_.expect_readable(1, writes);
  EXPECT_GT(cluster_.get_count("probe_space_record_recovered"), 0);
  expect_full_redundancy();
}

TEST_F(RecordRecoveryTest, FailsTheReadsOfACompactedRegion) {
  const std::vector<StoredData> writes = write_fragmented_region(100, 4 * kKiB);
  cluster_.wait_for_status([](const auto& status) { return status.move_count() == 1; });
  damage_table([](size_t position) { return position == 0; });
  for (const StoredData& stored : writes)
    EXPECT_ERROR(ClusterError::kExtentFreed, cluster_.get_process(1).run(cluster_.verify_data(1, stored)));
  EXPECT_EQ(cluster_.get_count("probe_space_record_unrecoverable"), 1);
}

// The parameter is the number of failure groups, which gives 16 + 3 or 12 + 4.
class WideRecordRecoveryTest : public RecordRecoveryTest, public testing::WithParamInterface<size_t> {
 protected:
  WideRecordRecoveryTest() : RecordRecoveryTest(make_grouped_options(24, GetParam())) {}
};

TEST_P(WideRecordRecoveryTest, RestoresTheShapeOfEveryClassAlsoWithoutItsLastParityShard) {
  const std::vector writes{cluster_.write(0, 2 * kMiB), cluster_.write(0, 2 * kMiB),
                           cluster_.write(0, 400 * kKiB), cluster_.write(0, 100 * kKiB)};
  cluster_.release_all_regions();
  const RegionTableContents old_table = cluster_.load_table();
  damage_table([&](size_t position) {
    if (position == 0) cluster_.replace_disk(old_table.regions.begin()->second.layout.shards.back().disk);
    return position == 0;
  });
  cluster_.expect_readable(1, writes);
  cluster_.wait_for_status([](const auto& status) { return status.compaction_region_count() == 0; });
  const RegionTableContents table = cluster_.load_table();
  for (const auto& [id, region] : old_table.regions) {
    EXPECT_EQ(table.regions.at(id).layout.get_shape(), region.layout.get_shape());
    EXPECT_EQ(table.regions.at(id).stripe_class, region.stripe_class);
  }
  expect_full_redundancy();
}

INSTANTIATE_TEST_SUITE_P(GroupCounts, WideRecordRecoveryTest, testing::Values(24, 10));

}  // namespace
}  // namespace gyrefs::space
