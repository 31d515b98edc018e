#include "storage/object_store.h"

#include "base/key_encoding.h"
#include "storage/object_blocks.h"
#include "storage/object_inspection.h"
#include "storage_fixture.h"

namespace gyrefs::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr ObjectId kId = 10;
constexpr block::BlockKey kRootKey{block::KeySpace::kObject, kId, kRootBlock};
constexpr Duration kRoundTrip = 10ms;

struct ObjectStoreTest : testing::Test, StorageFixture {
  ObjectStoreTest() {
    config.page_size = 256;
    store.set_fixed_latency(kRoundTrip);
    restart_store();
  }
  void TearDown() override { EXPECT_THAT(store.get_violations(), IsEmpty()); }

  void restart_store() { objects.emplace(environment, store, ++incarnation); }
  Status apply(Transaction transaction) { return simulator.run(objects->apply(std::move(transaction))); }
  Object& open_object() { return *simulator.run(objects->open(kId)).value(); }
  void close_object(Object& object) { simulator.run(objects->close(&object)); }
  ObjectInspection inspect() { return simulator.run(inspect_object(environment.runtime, store, kId)); }
  uint64_t get_object_request_count() { return store.get_counts(block::KeySpace::kObject).get_total(); }

  void put_entries(Object& object, Range keys, uint64_t stride = 1) {
    Transaction transaction;
    transaction.set_header(object, "header");
    for (uint64_t key = keys.begin; key < keys.end; key += stride) {
      transaction.put(object, encode_key_number(key), std::string(40, 'v'));
    }
    EXPECT_OK(apply(std::move(transaction)));
  }

  // Stores an object, and continues with a cold cache.
  void store_object(uint64_t entry_count) {
    Object& object = *objects->open_new(kId);
    put_entries(object, {0, entry_count});
    close_object(object);
    simulator.run_for(1s);
    restart_store();
  }

  uint64_t count_round_trips(const std::function<void()>& action) {
    const TimePoint start = simulator.get_time();
    action();
    return (simulator.get_time() - start) / kRoundTrip;
  }

  Incarnation incarnation = kNoIncarnation;
  std::optional<ObjectStore> objects;
};

TEST_F(ObjectStoreTest, DefersTheCheckpointOfManyPagesUntilTheChangesEnd) {
  constexpr uint64_t kEntryCount = 4000;
  store_object(kEntryCount);
  config.log_size = 256 * kKiB;
  restart_store();
  Object& object = open_object();
  const uint64_t& checkpoint_count = environment.metrics.get_counter("metadata_checkpoint_count");
  const uint64_t initial_count = checkpoint_count;
  put_entries(object, {0, kEntryCount}, 3);
  for (int second = 0; second < 20; ++second) {
    put_entries(object, {0, 1});
    simulator.run_for(1s);
  }
  EXPECT_EQ(checkpoint_count, initial_count);
  simulator.run_for(20s);
  EXPECT_EQ(checkpoint_count, initial_count + 1);
}

TEST_F(ObjectStoreTest, HandoffTakesFewRoundTrips) {
  store_object(2);
  Object* object = nullptr;
  EXPECT_EQ(count_round_trips([&] { object = &open_object(); }), 1);
  EXPECT_EQ(count_round_trips([&] { close_object(*object); }), 0);
  for (const auto& [entry_count, round_trip_count] : {std::pair{3, 2}, std::pair{50, 3}}) {
    object = &open_object();
    put_entries(*object, {0, static_cast<uint64_t>(entry_count)});
    simulator.run(object->wait_until_durable());
    EXPECT_EQ(count_round_trips([&] { close_object(*object); }), round_trip_count);
  }
}

TEST_F(ObjectStoreTest, ShortLivedObjectsCostNoObjectRequests) {
  simulator.run([&]() -> Task<> {
    for (ObjectId id = 1; id <= 10000; ++id) {
      Object* object = objects->open_new(id);
      Transaction creation;
      creation.set_header(*object, "header");
      CO_ASSERT_OK(co_await objects->apply(std::move(creation)));
      Transaction removal;
      removal.remove(*object);
      CO_ASSERT_OK(co_await objects->apply(std::move(removal)));
      co_await objects->close(object);
    }
  });
  EXPECT_EQ(get_object_request_count(), 0);
  objects.reset();
  EXPECT_OK(simulator.run(replay_metadata_log(environment, store, incarnation, 1)));
  // Only the last removal can lack its marker, unless the ring has been trimmed since.
  EXPECT_LE(get_object_request_count(), 1);
}

TEST_F(ObjectStoreTest, TreeShrinksToItsRootAndGarbageIsDeleted) {
  store_object(3000);
  EXPECT_GE(inspect().depth, 3);
  Object& object = open_object();
  Transaction transaction;
  for (uint64_t key = 1; key < 3000; ++key) transaction.erase(object, encode_key_number(key));
  EXPECT_OK(apply(std::move(transaction)));
  close_object(object);
  simulator.run_for(1s);
  EXPECT_EQ(inspect().depth, 0);
  EXPECT_EQ(inspect().entries.size(), 1);
  EXPECT_THAT(simulator.run(store.list_keys(block::KeySpace::kObject)), ElementsAre(kRootKey));
}

TEST_F(ObjectStoreTest, LowerBoundsCrossLeavesAndEndAtTheLastEntry) {
  constexpr uint64_t kEntryStride = 10;
  constexpr uint64_t kLastKey = 2990;
  Object* object = objects->open_new(kId);
  put_entries(*object, {0, kLastKey + 1}, kEntryStride);
  close_object(*object);
  config.page_cache_size = 1 * kKiB;
  restart_store();
  object = &open_object();
  for (const uint64_t key_stride : {1, 7, 333}) {
    std::vector<std::string> keys;
    std::map<size_t, uint64_t> expected;
    for (uint64_t key = 0; key < kLastKey + 500; key += key_stride) {
      if (key <= kLastKey) expected[keys.size()] = divide_rounding_up(key, kEntryStride) * kEntryStride;
      keys.push_back(encode_key_number(key));
    }
    std::map<size_t, uint64_t> found;
    EXPECT_OK(simulator.run(
        object->visit_lower_bounds(keys, [&](size_t index, std::string_view key, std::string_view) {
          found[index] = decode_key_number(key, 0);
        })));
    EXPECT_EQ(found, expected);
  }
}

TEST_F(ObjectStoreTest, NextOwnerDeletesALongGarbageList) {
  store_object(3000);
  Object& object = open_object();
  put_entries(object, {0, 3000}, 20);
  close_object(object);
  restart_store();
  EXPECT_EQ(simulator.get_counter_total("probe_garbage_overflow"), 1);
  const uint64_t live_block_count = 1 + inspect().reachable_pages.get_total_length();
  EXPECT_GT(simulator.run(store.list_keys(block::KeySpace::kObject)).size(), live_block_count);
  close_object(open_object());
  simulator.run_for(1s);
  EXPECT_EQ(simulator.run(store.list_keys(block::KeySpace::kObject)).size(), live_block_count);
}

TEST_F(ObjectStoreTest, CacheEvictsOnlyBeyondItsCapacity) {
  store_object(1000);
  for (const bool is_cache_small : {false, true}) {
    config.page_cache_size = is_cache_small ? 4 * kKiB : 1 * kMiB;
    restart_store();
    Object& object = open_object();
    EXPECT_EQ(simulator.run(object.scan("", "\xff", 2000))->size(), 1000);
    const uint64_t request_count = get_object_request_count();
    EXPECT_OK(simulator.run(object.get(encode_key_number(0))));
    EXPECT_EQ(get_object_request_count() > request_count, is_cache_small);
  }
}

TEST_F(ObjectStoreTest, TransactionsContinueDuringACheckpointUntilTheRingIsFull) {
  config.log_size = 16 * kKiB;
  store.set_write_filter([](block::BlockKey key) { return key.space != block::KeySpace::kObject; });
  Object& object = *objects->open_new(kId);
  put_entries(object, {0, 200});
  simulator.run_for(1s);
  EXPECT_GT(get_object_request_count(), 0);
  simulator.run(objects->wait_for_space());
  put_entries(object, {100, 300});
  simulator.run(object.wait_until_durable());
  EXPECT_THROW(simulator.run(objects->wait_for_space(), 1s), std::exception);
}

TEST_F(ObjectStoreTest, CancelledCloseLeavesTheObjectUsable) {
  Object& object = *objects->open_new(kId);
  for (uint64_t step = 0; step < 4; ++step) {
    put_entries(object, {10 * step, 10 * step + 10});
    EXPECT_THROW(simulator.run(objects->close(&object), step * kRoundTrip + 5ms), std::exception);
    simulator.run_for(1s);
  }
  put_entries(object, {40, 50});
  simulator.run(object.wait_until_durable());
  objects.reset();
  EXPECT_OK(simulator.run(replay_metadata_log(environment, store, incarnation, 1)));
  EXPECT_EQ(inspect().entries.size(), 50);
}

TEST_F(ObjectStoreTest, CleanupSetSurvivesTrimming) {
  Transaction transaction;
  transaction.request_cleanup(5);
  transaction.request_cleanup(6);
  EXPECT_OK(apply(std::move(transaction)));
  objects->finish_cleanup(5);
  simulator.run(objects->checkpoint_all());
  EXPECT_THAT(simulator.run(read_cleanup_set(environment, store, incarnation, 1)), ElementsAre(6));
}

TEST_F(ObjectStoreTest, ScanReadsTheLeavesThatItNeedsConcurrently) {
  config.page_size = 4 * kKiB;
  store_object(4000);
  Object& object = open_object();
  const auto scan = [&](size_t max_count) {
    EXPECT_EQ(simulator.run(object.scan("", "\xff", max_count)).value().size(), max_count);
  };
  scan(1);
  EXPECT_EQ(simulator.get_counter_total("page_read_count"), 1);
  EXPECT_LE(count_round_trips([&] { scan(1000); }), 2);
  // A leaf has 38 entries.
  EXPECT_EQ(simulator.get_counter_total("page_read_count"), 27);
}

TEST_F(ObjectStoreTest, ReadsTheColdLeavesOfSeveralKeysConcurrently) {
  config.page_size = 4 * kKiB;
  store_object(4000);
  Object& object = open_object();
  std::vector<std::string> keys;
  for (uint64_t key = 0; key < 4000; key += 100) keys.push_back(encode_key_number(key));
  size_t visit_count = 0;
  const auto visit = [&](size_t, std::string_view, std::string_view) { ++visit_count; };
  EXPECT_LE(count_round_trips([&] { EXPECT_OK(simulator.run(object.visit_lower_bounds(keys, visit))); }), 3);
  EXPECT_EQ(visit_count, keys.size());
}

TEST_F(ObjectStoreTest, SuccessiveShortScansReadAhead) {
  config.page_size = 4 * kKiB;
  store_object(4000);
  Object& object = open_object();
  size_t entry_count = 0;
  const auto scan_all_entries = [&] {
    for (std::string begin; entry_count < 4000; entry_count += 10) {
      begin = simulator.run(object.scan(begin, "\xff", 10)).value().at(9).key + '\0';
    }
  };
  EXPECT_LE(count_round_trips(scan_all_entries), 8);
  EXPECT_GT(simulator.get_counter_total("page_read_count"), 100);
}

TEST_F(ObjectStoreTest, LargestEntriesFitWithAnyPageSize) {
  config.page_size = 16 * kMiB;
  Object& object = *objects->open_new(kId);
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    Transaction transaction;
    transaction.set_header(object, std::string(Object::kMaxValueSize, 'h'));
    transaction.put(object, std::string(Object::kMaxKeySize, letter),
                    std::string(Object::kMaxValueSize, 'v'));
    EXPECT_OK(apply(std::move(transaction)));
    simulator.run(objects->checkpoint_all());
  }
  EXPECT_EQ(inspect().entries.size(), 26);
}

TEST_F(ObjectStoreTest, RejectsInvalidRequests) {
  Object& object = *objects->open_new(kId);
  EXPECT_ERROR(EBUSY, simulator.run(objects->open(kId)));
  Transaction long_key;
  long_key.set_header(object, "header");
  long_key.put(object, std::string(Object::kMaxKeySize + 1, 'k'), "");
  EXPECT_ERROR(EINVAL, apply(std::move(long_key)));
  Transaction resurrection;
  resurrection.remove(object);
  resurrection.set_header(object, "header");
  EXPECT_ERROR(EINVAL, apply(std::move(resurrection)));
  EXPECT_FALSE(object.exists());
}

TEST_F(ObjectStoreTest, LostPageFailsReadsAndTransactions) {
  store_object(100);
  const PageId first_leaf = inspect().reachable_pages.get_ranges().front().begin;
  store.get_blocks().erase({block::KeySpace::kObject, kId, first_leaf});
  EXPECT_THAT(inspect().errors, ElementsAre(HasSubstr("missing")));
  Object& object = open_object();
  EXPECT_ERROR(EIO, simulator.run(object.get(encode_key_number(0))));
  EXPECT_ERROR(EIO, simulator.run(object.scan("", "\xff", 1000)));
  Transaction transaction;
  transaction.set_header(object, "changed");
  transaction.erase(object, encode_key_number(0));
  EXPECT_ERROR(EIO, apply(std::move(transaction)));
  EXPECT_EQ(object.get_header(), "header");
}

TEST_F(ObjectStoreTest, InspectionReportsViolatedTreeInvariants) {
  store_object(12);
  const ObjectRoot intact_root = simulator.run(read_object_root(store, kId));
  const PageId first_child = intact_root.node.get_child(0);
  const auto inspect_damaged_root = [&](const std::function<void(ObjectRoot&)>& damage) {
    ObjectRoot root = intact_root;
    damage(root);
    store.get_blocks()[kRootKey].value = serialize_object_root(root);
    return inspect().errors;
  };
  EXPECT_THAT(inspect_damaged_root([&](ObjectRoot& root) { root.node.set_child(1, first_child); }),
              ElementsAre(HasSubstr("two parents")));
  EXPECT_THAT(inspect_damaged_root([&](ObjectRoot& root) {
                root.node.set_child(0, root.node.get_child(1));
                root.node.set_child(1, first_child);
              }),
              testing::Contains(HasSubstr("outside the range")));
  EXPECT_THAT(inspect_damaged_root(
                  [&](ObjectRoot& root) { root.inline_garbage.insert({first_child, first_child + 1}); }),
              ElementsAre(HasSubstr("listed as garbage")));
  EXPECT_THAT(inspect_damaged_root([&](ObjectRoot& root) { root.next_page_number = first_child; }),
              ElementsAre(HasSubstr("malformed")));
}

TEST_F(ObjectStoreTest, MisplacedPageFailsReadsAndTransactions) {
  store_object(12);
  ObjectRoot root = simulator.run(read_object_root(store, kId));
  root.node.set_child(0, root.node.get_child(1));
  store.get_blocks()[kRootKey].value = serialize_object_root(root);
  Object& object = open_object();
  EXPECT_ERROR(EIO, simulator.run(object.scan("", "\xff", 1000)));
  EXPECT_ERROR(EIO, simulator.run(object.get(encode_key_number(0))));
  Transaction transaction;
  transaction.erase(object, encode_key_number(0));
  EXPECT_ERROR(EIO, apply(std::move(transaction)));
}

TEST_F(ObjectStoreTest, CorruptBlocksGiveResultsOrEio) {
  store_object(100);
  const std::map<block::BlockKey, block::VersionedValue> intact_blocks = store.get_blocks();
  uint64_t error_count = 0;
  for (int iteration = 0; iteration < 2000; ++iteration) {
    restart_store();
    store.get_blocks() = intact_blocks;
    auto block = std::next(store.get_blocks().begin(), simulator.get_random_below(intact_blocks.size()));
    std::string& bytes = *block->second.value;
    bytes[simulator.get_random_below(bytes.size())] = static_cast<char>(simulator.get_random_below(40));

    const Result<Object*> object = simulator.run(objects->open(kId));
    const Status status =
        object.ok() ? simulator.run((*object)->scan("", "\xff", 1000)).status() : object.status();
    if (status.ok()) continue;
    ++error_count;
    EXPECT_ERROR(EIO, status);
    EXPECT_THAT(inspect().errors, testing::Not(IsEmpty()));
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace gyrefs::storage
