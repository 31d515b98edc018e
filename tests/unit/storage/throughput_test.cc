#include <ctime>
#include <iostream>

#include "base/key_encoding.h"
#include "storage/object_store.h"
#include "storage_fixture.h"

// Benchmarks of the CPU cost, which includes that of the MemoryStore. They are disabled because they need 2
// GB of memory and half a minute. Run them with --gtest_also_run_disabled_tests; see
// journal/metadata-tree.md.
namespace gyrefs::storage {
namespace {

struct ThroughputTest : testing::Test, StorageFixture {
  ThroughputTest() { store.set_fixed_latency(500us); }

  // Prints the rate and the block requests since the previous call.
  void print_interval(const char* unit, uint64_t operation_count) {
    const double seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
    const MemoryStore::RequestCounts counts = std::exchange(store.get_counts(block::KeySpace::kObject), {});
    std::cout << static_cast<uint64_t>(operation_count / seconds) << " " << unit << " per CPU second, "
              << counts.write_count << " object block writes, " << counts.read_count << " reads\n";
    start_time = std::clock();
  }

  ObjectStore objects{environment, store, 1};
  std::clock_t start_time = std::clock();
};

TEST_F(ThroughputTest, DISABLED_AppendsAtMovingPositions) {
  constexpr uint64_t kEntryCount = 30'000'000;
  constexpr uint64_t kPositionCount = 700;
  constexpr uint64_t kBatchSize = 10;
  constexpr uint64_t kInterval = kEntryCount / 6;
  simulator.run([&]() -> Task<> {
    Object& object = *objects.open_new(1);
    std::vector<uint64_t> next_offsets(kPositionCount);
    for (uint64_t count = kBatchSize; count <= kEntryCount; count += kBatchSize) {
      co_await objects.wait_for_space();
      const Mutex::Permit permit = co_await object.lock();
      const uint64_t position = simulator.get_random_below(kPositionCount);
      Transaction transaction;
      transaction.set_header(object, encode_key_number(count));
      for (uint64_t index = 0; index < kBatchSize; ++index) {
        transaction.put(object, encode_key_number((position << 32) + next_offsets[position]++),
                        std::string(42, 'v'));
      }
      CO_ASSERT_OK(co_await objects.apply(std::move(transaction)));
      if (count % 1000 == 0) co_await objects.wait_until_durable();
      if (count % kInterval == 0) print_interval("puts", kInterval);
    }
    const auto entries = co_await object.scan("", encode_key_number(uint64_t{1} << 32), kEntryCount);
    EXPECT_EQ(entries->size(), next_offsets[0]);
  });
}

TEST_F(ThroughputTest, DISABLED_SmallObjects) {
  constexpr uint64_t kObjectCount = 100'000;
  simulator.run([&]() -> Task<> {
    std::vector<Object*> open_objects;
    for (ObjectId id = 1; id <= kObjectCount; ++id) {
      co_await objects.wait_for_space();
      Transaction transaction;
      transaction.set_header(*open_objects.emplace_back(objects.open_new(id)), std::string(80, 'h'));
      CO_ASSERT_OK(co_await objects.apply(std::move(transaction)));
    }
    co_await objects.checkpoint_all();
    print_interval("creations", kObjectCount);
    for (Object* object : open_objects) {
      Transaction transaction;
      transaction.remove(*object);
      CO_ASSERT_OK(co_await objects.apply(std::move(transaction)));
      co_await objects.close(object);
    }
    print_interval("removals", kObjectCount);
    EXPECT_THAT(co_await store.list_keys(block::KeySpace::kObject), testing::IsEmpty());
  });
}

}  // namespace
}  // namespace gyrefs::storage
