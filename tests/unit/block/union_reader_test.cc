#include "block/client/union_reader.h"

#include "block/server/metadata_store.h"
#include "block_cluster.h"
#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

// Each replica of the crashed cluster gets entries that the others lack.
class UnionReaderTest : public testing::Test {
 protected:
  UnionReaderTest() {
    for (BlockCluster::Server& server : cluster_.servers) server.process.crash();
    for (DiskId disk = 0; disk < 3; ++disk) simulator_.run(store_divergent_entries(disk));
  }

  // Block i has its newest value on disk i, and block 10 + i is deleted only there.
  Task<> store_divergent_entries(DiskId disk_id) {
    SimulatedDisk& disk = cluster_.servers[disk_id].disk;
    MetadataStore store(simulator_.get_environment(), disk, DiskLayout(disk.get_size()), {});
    EXPECT_OK(co_await store.recover());
    const auto make_key = [](uint64_t index) {
      return StoreKey::make(0, static_cast<uint8_t>(KeySpace::kObject), 1, index);
    };
    for (uint64_t index = 0; index < 3; ++index) {
      const bool is_newest = index == disk_id;
      EXPECT_OK(store.merge(make_key(index), {1, is_newest ? 2U : 1U}, is_newest ? "new" : "old"));
      EXPECT_OK(store.merge(make_key(10 + index), {1, 1}, "deleted"));
    }
    EXPECT_OK(store.merge(make_key(11 + disk_id).get_tombstone_key(), {0, 10U + disk_id}, ""));
    co_await store.flush();
  }

  BlockCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
};

TEST_F(UnionReaderTest, ReturnsTheNewestValueOrTheDeletion) {
  for (BlockCluster::Server& server : cluster_.servers) server.process.restart();
  UnionReader reader(simulator_.get_environment());
  std::vector<Task<VersionedValue>> reads;
  reads.reserve(13);
  for (uint64_t index = 0; index < 13; ++index) reads.push_back(reader.read(make_object_key(1, index)));
  const auto values = simulator_.run(collect_all(simulator_.get_driver(), std::move(reads)));
  for (uint64_t index = 0; index < values.size(); ++index) {
    EXPECT_EQ(values[index].value.value_or("absent"), index < 3 ? "new" : "absent") << index;
    EXPECT_EQ(values[index].version == Version(), index >= 3 && index < 10) << index;
  }
  EXPECT_FALSE(reader.has_missed_replica());
}

TEST_F(UnionReaderTest, NeedsAMajorityAndReportsTheAbsentReplica) {
  cluster_.servers[0].process.restart();
  UnionReader reader(simulator_.get_environment());
  std::optional<VersionedValue> result;
  const auto read_block = [&]() -> Task<> { result = co_await reader.read(make_object_key(1, 1)); };
  TaskGroup tasks(simulator_.get_driver());
  tasks.spawn(read_block());
  simulator_.run_for(30s);
  EXPECT_FALSE(result.has_value());
  cluster_.servers[1].process.restart();
  ASSERT_TRUE(simulator_.run_until([&] { return result.has_value(); }, 60s));
  EXPECT_EQ(result.value().value, "new");
  EXPECT_TRUE(reader.has_missed_replica());
}

}  // namespace
}  // namespace gyrefs::block
