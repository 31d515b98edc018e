#include "base/key_encoding.h"
#include "storage/log_layout.h"
#include "storage/object_blocks.h"
#include "storage/object_inspection.h"
#include "storage/object_store.h"
#include "storage_fixture.h"

namespace gyrefs::storage {
namespace {

// An object of 200 entries in a tree of several levels, which no store has open.
class ObjectSalvageTest : public testing::Test, protected StorageFixture {
 protected:
  static constexpr ObjectId kObjectId = 7;
  static constexpr uint64_t kEntryCount = 200;
  static constexpr block::KeySpace kMetadataRing = block::KeySpace::kMetadataLog;

  ObjectSalvageTest() {
    config.page_size = 128;
    Object& object = open_in_new_store();
    for (uint64_t number = 0; number < kEntryCount; ++number) put_entry(object, number, "old");
    simulator.run(objects_->close(&object));
  }

  Object& open_in_new_store() {
    objects_.emplace(environment, store, ++owner_);
    return *simulator.run(objects_->open(kObjectId)).value();
  }

  void put_entry(Object& object, uint64_t number, const std::string& value) {
    Transaction transaction;
    transaction.set_header(object, "header");
    transaction.put(object, encode_key_number(number), value);
    EXPECT_OK(simulator.run(objects_->apply(std::move(transaction))));
    simulator.run(objects_->wait_until_durable());
  }

  Status crash_and_replay() {
    objects_.reset();
    return simulator.run(replay_metadata_log(environment, store, owner_, owner_));
  }

  ObjectInspection inspect_stored_object() {
    return simulator.run(inspect_object(environment.runtime, store, kObjectId));
  }

  void lose_random_pages(double probability) {
    std::erase_if(store.get_blocks(), [&](const auto& entry) {
      return entry.first.space == block::KeySpace::kObject && entry.first.index != kRootBlock &&
             simulator.get_random_bool(probability);
    });
  }

  // Each key is either present or lost.
  static void expect_every_key(const ObjectInspection& object) {
    EXPECT_THAT(object.errors, testing::IsEmpty());
    for (uint64_t number = 0; number < kEntryCount; ++number) {
      const std::string key = encode_key_number(number);
      EXPECT_TRUE(
          std::ranges::count(object.entries, key, &ObjectEntry::key) == 1 ||
          std::ranges::any_of(object.lost_keys, [&](const auto& lost) { return lost.overlaps(key, key); }))
          << number;
    }
  }

  Incarnation owner_ = 0;
  std::optional<ObjectStore> objects_;
};

TEST_F(ObjectSalvageTest, DropsExactlyTheUnreadablePages) {
  const auto intact_blocks = store.get_blocks();
  for (const double probability : {0.02, 0.1, 0.3, 0.6, 1.0}) {
    store.get_blocks() = intact_blocks;
    lose_random_pages(probability);
    const size_t readable_count = inspect_stored_object().entries.size();
    Object& object = open_in_new_store();
    simulator.run(object.drop_unreadable_pages());
    EXPECT_FALSE(object.has_unreadable_page());
    EXPECT_TRUE(std::ranges::none_of(object.get_lost_keys(), &LostKeyRange::is_whole));
    EXPECT_EQ(simulator.run(object.scan("", "\xff", kEntryCount)).value().size(), readable_count);
  }
}

TEST_F(ObjectSalvageTest, LostKeysAreStoredUntilTheyAreCleared) {
  lose_random_pages(0.2);
  Object& object = open_in_new_store();
  EXPECT_ERROR(EIO, simulator.run(object.scan("", "\xff", kEntryCount)));
  EXPECT_TRUE(object.has_unreadable_page());
  simulator.run(object.drop_unreadable_pages());
  put_entry(object, kEntryCount, "new");
  simulator.run(objects_->checkpoint_all());
  expect_every_key(inspect_stored_object());

  Transaction transaction;
  transaction.clear_lost_keys(object);
  ASSERT_OK(simulator.run(objects_->apply(std::move(transaction))));
  simulator.run(objects_->wait_until_durable());
  ASSERT_OK(crash_and_replay());
  EXPECT_THAT(inspect_stored_object().lost_keys, testing::IsEmpty());
}

TEST_F(ObjectSalvageTest, StepsOfAReplayShareThePathsThatExceedTheirSize) {
  constexpr uint64_t kChangeCount = 2000;
  config.page_size = 4 * kKiB;
  for (const char* value : {"old", "new"}) {
    Object& object = open_in_new_store();
    Transaction transaction;
    for (uint64_t number = 0; number < kChangeCount; ++number)
      transaction.put(object, encode_key_number(number), value);
    ASSERT_OK(simulator.run(objects_->apply(std::move(transaction))));
    simulator.run(objects_->wait_until_durable());
    if (value == std::string("new")) store.set_congestion(2 * kKiB, 0);
    ASSERT_OK(crash_and_replay());
  }
  EXPECT_GT(simulator.get_counter_total("probe_checkpoint_step"), 0);
  EXPECT_LT(simulator.get_counter_total("probe_checkpoint_step"), kChangeCount / 10);
  EXPECT_EQ(std::ranges::count(inspect_stored_object().entries, "new", &ObjectEntry::value), kChangeCount);
}

TEST_F(ObjectSalvageTest, ReplayKeepsAChangeOfALostPage) {
  put_entry(open_in_new_store(), 100, "new");
  lose_random_pages(1);
  ASSERT_OK(crash_and_replay());
  const ObjectInspection object = inspect_stored_object();
  expect_every_key(object);
  ASSERT_EQ(object.entries.size(), 1);
  EXPECT_EQ(object.entries[0].value, "new");
}

TEST_F(ObjectSalvageTest, ReplayMarksAnObjectWhoseChangeIsLost) {
  Object& object = open_in_new_store();
  for (const uint64_t number : {1, 2, 3}) put_entry(object, number, "new");
  store.get_blocks().erase({kMetadataRing, owner_, kFirstRecordBlock + 1});
  EXPECT_ERROR(EIO, crash_and_replay());
  const ObjectInspection inspection = inspect_stored_object();
  EXPECT_EQ(inspection.lost_keys, LostKeys(1));
  EXPECT_EQ(inspection.entries.at(3).value, "new");
}

TEST_F(ObjectSalvageTest, DamagedLogDoesNotTakeOverAClosedObject) {
  Object& object = open_in_new_store();
  put_entry(object, 1, "new");
  simulator.run(objects_->close(&object));
  store.get_blocks().at({kMetadataRing, owner_, kFirstRecordBlock + 1}).value = "\xff";
  const block::BlockKey root_key{block::KeySpace::kObject, kObjectId, kRootBlock};
  const block::Version version = store.get_blocks().at(root_key).version;
  EXPECT_ERROR(EIO, crash_and_replay());
  EXPECT_EQ(store.get_blocks().at(root_key).version, version);
}

TEST_F(ObjectSalvageTest, OutdatedRootReusesNoPageId) {
  const block::BlockKey root_key{block::KeySpace::kObject, kObjectId, kRootBlock};
  const auto old_blocks = store.get_blocks();
  Object& first = open_in_new_store();
  put_entry(first, 1, "lost");
  simulator.run(objects_->close(&first));
  const RangeSet used_pages = inspect_stored_object().reachable_pages;
  store.get_blocks()[root_key] = old_blocks.at(root_key);
  store.get_blocks()[root_key].loss_count = 1;
  EXPECT_GE(simulator.run(read_object_root(store, kObjectId)).next_page_number, used_pages.get_end());
}

}  // namespace
}  // namespace gyrefs::storage
