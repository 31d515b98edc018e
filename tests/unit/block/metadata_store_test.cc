#include "block/server/metadata_store.h"

#include "block_cluster.h"
#include "simulator/seeds.h"

namespace gyrefs::block {
namespace {

// Concurrent writers fill the store to its limit, and lose power at random times.
class StoreWorkload {
 public:
  explicit StoreWorkload(uint64_t seed) : simulator_(seed), max_value_size_(300 << (seed % 6 * 2)) {
    EXPECT_OK(simulator_.run(DiskLog::format(simulator_.get_driver(), disk_, proto::ReplicaState::COMPLETE)));
  }

  void run() {
    for (int boot = 0; boot < 10; ++boot) {
      process_.start([this](Environment environment) { return run_boot(environment); });
      simulator_.run_for(simulator_.get_random_duration(0ms, 500ms));
      process_.crash(simulator_.get_random_bool(0.8) ? CrashKind::kPowerLoss : CrashKind::kKill);
    }
    const uint64_t acknowledged_count = acknowledged_count_;
    process_.restart();
    EXPECT_TRUE(simulator_.run_until([&] { return acknowledged_count_ > acknowledged_count + 100; }, 1min));
    process_.crash();
  }
  uint64_t get_counter(std::string_view name) const { return simulator_.get_counter_total(name); }

 private:
  static StoreKey make_key(uint64_t index, uint8_t flags = 0) {
    return StoreKey::make(0, static_cast<uint8_t>(KeySpace::kObject) | flags, 1, index);
  }
  std::string make_value(uint64_t counter) const {
    return std::string(mix_bits(counter) % max_value_size_, static_cast<char>(counter));
  }

  Task<> run_boot(Environment environment) {
    MetadataStore store(
        environment, disk_, DiskLayout(disk_.get_size()),
        [](const StoreKey&, const proto::StoreEntry&) { ADD_FAILURE() << "an entry was lost"; });
    CO_ASSERT_OK(co_await store.recover());
    EXPECT_EQ(store.get_log().get_damage_end(), 0);
    EXPECT_EQ(store.get_log().get_durable_index_digest(), store.get_index().get_content_digest());
    store.start_compactor();
    for (const uint64_t index : deleted_) EXPECT_TRUE(store.get_index().is_deleted(make_key(index)));
    for (const auto& [index, counter] : acknowledged_) {
      const MetadataIndex::Entry* entry = store.get_index().find(make_key(index));
      CO_ASSERT_TRUE(entry != nullptr && entry->version.counter >= counter);
    }
    TaskGroup writers(environment.runtime);
    for (int writer = 0; writer < 16; ++writer) writers.spawn(run_writer(environment.runtime, store));
    co_await writers.join();
  }

  Task<> run_writer(Runtime& runtime, MetadataStore& store) {
    const uint64_t key_count = 8 * kMiB / max_value_size_;
    while (true) {
      co_await store.wait_for_space();
      // A few keys are hot, so that the log compactor has to move the cold ones.
      const uint64_t index =
          deletion_count_ + simulator_.get_random_below(simulator_.get_random_bool(0.5) ? 4 : key_count);
      const uint64_t counter = ++next_counter_;
      if (!store.merge(make_key(index), {1, counter}, make_value(counter)).ok()) {
        co_await erase_first_key(store);
        continue;
      }
      co_await store.flush();
      ++acknowledged_count_;
      if (index >= deletion_count_) acknowledged_[index] = std::max(acknowledged_[index], counter);
      const std::optional<proto::StoreEntry> entry = co_await store.read(make_key(index));
      CO_ASSERT_TRUE(entry ? entry->value() == make_value(entry->counter()) : index < deletion_count_);
      co_await runtime.yield();
    }
  }

  Task<> erase_first_key(MetadataStore& store) {
    const uint64_t index = deletion_count_++;
    acknowledged_.erase(index);
    EXPECT_OK(store.merge(make_key(index + 1, StoreKey::kTombstoneFlag), {0, 0}, {}));
    co_await store.flush();
    deleted_.push_back(index);
  }

  Simulator simulator_;
  SimulatedProcess& process_ = simulator_.add_process("server");
  SimulatedDisk& disk_ = simulator_.add_disk(16 * kMiB);
  uint64_t max_value_size_;
  uint64_t next_counter_ = 0;
  uint64_t acknowledged_count_ = 0;
  uint64_t deletion_count_ = 0;
  std::map<uint64_t, uint64_t> acknowledged_;
  std::vector<uint64_t> deleted_;
};

TEST(MetadataStoreTest, KeepsAcknowledgedValuesAtHighFillAcrossPowerLoss) {
  std::map<std::string, uint64_t> totals{
      {"probe_metadata_area_full", 0}, {"probe_log_batch_invalid", 0}, {"metadata_relocated_bytes", 0}};
  for (const uint64_t seed : list_seeds(1, 12)) {
    SCOPED_TRACE(seed);
    StoreWorkload workload(seed);
    workload.run();
    for (auto& [name, total] : totals) total += workload.get_counter(name);
  }
  expect_probe_coverage(totals);
}

TEST(MetadataIndexTest, MergesAdjacentTombstonesAndPurgesByPurgeRound) {
  MetadataIndex index;
  uint64_t position = 0;
  const StoreKey key = StoreKey::make(0, static_cast<uint8_t>(KeySpace::kObject), 1, 0);
  const auto erase = [&](Range range, uint64_t purge_round) {
    index.apply(index.merge_tombstone(
                    {.key = key.with_space_and_index(key.space | StoreKey::kTombstoneFlag, range.end),
                     .version = {purge_round, range.begin}}),
                {++position});
  };
  const auto get_deleted_indexes = [&] {
    std::string flags;
    for (uint64_t block = 0; block < 10; ++block) {
      flags += index.is_deleted(key.with_space_and_index(key.space, block)) ? 'x' : '.';
    }
    return flags;
  };
  erase({1, 3}, 1);
  erase({4, 6}, 2);
  erase({8, 9}, 1);
  EXPECT_EQ(get_deleted_indexes(), ".xx.xx..x.");
  erase({3, 4}, 1);
  EXPECT_EQ(index.get_keys_by_position().size(), 2);
  index.apply({.type = MetadataRecord::Type::kPurge, .version = {2, 0}}, {});
  EXPECT_EQ(get_deleted_indexes(), ".xxxxx....");
  index.apply({.type = MetadataRecord::Type::kPurge, .version = {3, 0}}, {});
  EXPECT_EQ(index.get_live_bytes(), 0);
  EXPECT_EQ(index.get_sums(0).digest, 0);
  for (const auto& [id, bucket] : index.get_buckets()) EXPECT_EQ(bucket.sums.digest, 0) << id.bucket;
}

}  // namespace
}  // namespace gyrefs::block
