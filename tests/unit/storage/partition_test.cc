#include "base/key_encoding.h"
#include "storage/object_inspection.h"
#include "storage/page_id.h"
#include "storage_fixture.h"

namespace gyrefs::storage {
namespace {

struct PartitionTest : testing::Test, StorageFixture {
  static constexpr ObjectId kObjectId = 10;
  static constexpr uint32_t kSetCount = 8;
  static constexpr uint64_t kEntryCount = 4000;
  using PageCounts = std::map<block::ReplicaSetId, uint64_t>;

  PartitionTest() {
    config.page_size = 256;
    config.pages_per_partition = 4;
    store.set_set_count(kSetCount);
    objects.emplace(environment, store, incarnation);
    object = objects->open_new(kObjectId);
  }
  void TearDown() override { EXPECT_THAT(store.get_violations(), testing::IsEmpty()); }

  void put_entries(Range keys, char letter = 'v') {
    Transaction transaction;
    transaction.set_header(*object, "header");
    for (uint64_t key = keys.begin; key < keys.end; ++key)
      transaction.put(*object, encode_key_number(key), std::string(40, letter));
    EXPECT_OK(simulator.run(objects->apply(std::move(transaction))));
  }

  // Checkpoints after every 20 entries, and waits for the deletion of the garbage.
  void append_entries(Range keys) {
    for (uint64_t key = keys.begin; key < keys.end; key += 20) {
      put_entries({key, key + 20});
      simulator.run(objects->checkpoint_all());
    }
    simulator.run_for(1s);
  }

  void remove_object() {
    Transaction transaction;
    transaction.remove(*object);
    EXPECT_OK(simulator.run(objects->apply(std::move(transaction))));
  }

  void crash_and_replay() {
    objects.reset();
    store.set_write_filter(nullptr);
    EXPECT_OK(simulator.run(replay_metadata_log(environment, store, incarnation, incarnation)));
  }

  // Includes the writes in doubt.
  std::vector<block::BlockKey> list_blocks(ObjectId id = kObjectId) {
    return simulator.run(list_object_blocks(store))[id];
  }

  PageCounts count_pages() {
    PageCounts counts;
    for (const block::BlockKey& key : list_blocks()) {
      if (key.index != kRootBlock) ++counts[block::get_replica_set(key.space, key.owner, kSetCount)];
    }
    return counts;
  }

  void expect_intact_object(uint64_t entry_count) {
    const ObjectInspection inspection = simulator.run(inspect_object(environment.runtime, store, kObjectId));
    EXPECT_THAT(inspection.errors, testing::IsEmpty());
    EXPECT_EQ(inspection.entries.size(), entry_count);
    EXPECT_EQ(list_blocks().size(), 1 + inspection.reachable_pages.get_total_length());
  }

  Incarnation incarnation = 1;
  std::optional<ObjectStore> objects;
  Object* object = nullptr;
};

TEST_F(PartitionTest, SmallObjectStaysInOneSet) {
  config.pages_per_partition = 16;
  append_entries({0, 20});
  EXPECT_EQ(count_pages().size(), 1);
}

TEST_F(PartitionTest, LargeObjectSpreadsOverAllSets) {
  append_entries({0, kEntryCount});
  expect_intact_object(kEntryCount);
  const uint64_t mean_count = list_blocks().size() / kSetCount;
  const PageCounts counts = count_pages();
  EXPECT_EQ(counts.size(), kSetCount);
  for (const auto& [replica_set, count] : counts) {
    EXPECT_GT(count, mean_count / 2) << "set " << replica_set;
    EXPECT_LT(count, mean_count * 2) << "set " << replica_set;
  }
}

TEST_F(PartitionTest, ObjectOfOneSetSpreadsAfterASplit) {
  store.set_set_count(1);
  append_entries({0, 400});
  EXPECT_THAT(simulator.run(store.list_keys(block::KeySpace::kObjectPage)), testing::IsEmpty());
  store.set_set_count(kSetCount);
  append_entries({0, 1200});
  expect_intact_object(1200);
  EXPECT_EQ(count_pages().size(), kSetCount);
}

TEST_F(PartitionTest, PagesAvoidASetWithoutSpace) {
  constexpr block::ReplicaSetId kFullSet = 3;
  append_entries({0, 1000});
  ASSERT_GT(count_pages()[kFullSet], 0);
  store.set_page_filter([](block::ReplicaSetId replica_set) { return replica_set != kFullSet; });
  append_entries({0, 2000});
  expect_intact_object(2000);
  EXPECT_EQ(count_pages()[kFullSet], 0);
}

TEST_F(PartitionTest, PagesStayInTheirSetsIfNoSetHasSpace) {
  append_entries({0, 1000});
  const PageCounts expected_counts = count_pages();
  store.set_page_filter([](block::ReplicaSetId) { return false; });
  put_entries({0, 1000}, 'w');
  simulator.run(objects->checkpoint_all());
  simulator.run_for(1s);
  expect_intact_object(1000);
  EXPECT_EQ(count_pages(), expected_counts);
}

TEST_F(PartitionTest, RemovalTakesOneRequestForEachPartitionAndSparesOtherObjects) {
  Object* const first_object = object;
  append_entries({0, 1000});
  // All but one of its owners are those of the first object.
  object = objects->open_new(kObjectId + 1);
  append_entries({0, 1000});
  const std::vector<block::BlockKey> other_blocks = list_blocks(kObjectId + 1);
  object = first_object;
  store.get_counts(block::KeySpace::kObjectPage) = {};
  remove_object();
  simulator.run(objects->close(object));
  EXPECT_THAT(list_blocks(), testing::IsEmpty());
  EXPECT_EQ(store.get_counts(block::KeySpace::kObjectPage).get_total(), kSetCount);
  EXPECT_EQ(list_blocks(kObjectId + 1), other_blocks);
}

TEST_F(PartitionTest, ReplayOfARemovalDeletesEveryPartition) {
  append_entries({0, 1000});
  remove_object();
  simulator.run(objects->wait_until_durable());
  crash_and_replay();
  EXPECT_THAT(list_blocks(), testing::IsEmpty());
}

TEST_F(PartitionTest, ReplayReadsManyPagesInOneRoundTrip) {
  constexpr Duration kRoundTrip = 10ms;
  append_entries({0, 400});
  // Each page gets hundreds of operations.
  for (int count = 0; count < 100; ++count) put_entries({0, 400}, 'w');
  simulator.run(objects->wait_until_durable());
  store.set_fixed_latency(kRoundTrip);
  const TimePoint start_time = simulator.get_time();
  crash_and_replay();
  EXPECT_LT((simulator.get_time() - start_time) / kRoundTrip, 30);
  expect_intact_object(400);
}

TEST_F(PartitionTest, StepOfAReplayIsDividedAmongThePartitionsOnlyDuringCongestion) {
  constexpr uint64_t kStepSize = 256 * kKiB;
  append_entries({0, 1000});
  put_entries({0, 1000}, 'w');
  simulator.run(objects->wait_until_durable());
  store.set_step_size(kStepSize);
  crash_and_replay();
  EXPECT_EQ(simulator.get_counter_total("probe_checkpoint_step"), 0);

  objects.emplace(environment, store, ++incarnation);
  object = simulator.run(objects->open(kObjectId)).value();
  put_entries({0, 1000}, 'x');
  simulator.run(objects->wait_until_durable());
  store.set_congestion(kStepSize, 0);
  crash_and_replay();
  EXPECT_GT(simulator.get_counter_total("probe_checkpoint_step"), 0);
  expect_intact_object(1000);
}

TEST_F(PartitionTest, ReplayDeletesThePagesOfAnInterruptedCheckpoint) {
  append_entries({0, 1000});
  const size_t block_count = list_blocks().size();
  store.set_write_filter([](block::BlockKey key) { return key.space != block::KeySpace::kObject; });
  put_entries({1000, 1020});
  ASSERT_TRUE(simulator.run_until([&] { return store.get_blocks().size() > block_count + 8; }, 60s));
  crash_and_replay();
  expect_intact_object(1020);
}

}  // namespace
}  // namespace gyrefs::storage
