// One MetadataStore with pages, against a model.

#include "block/server/key_listing.h"
#include "block/server/page_evictor.h"
#include "block_cluster.h"
#include "runtime/combinators.h"
#include "simulator/seeds.h"

namespace gyrefs::block {
namespace {

StoreKey make_paged_key(uint32_t set_count, uint64_t owner, uint64_t index) {
  return StoreKey::make(get_replica_set(KeySpace::kObject, owner, set_count),
                        static_cast<uint8_t>(KeySpace::kObject), owner, index);
}

// A store whose pages get the quota that they ask for, up to `max_quota` sectors.
struct PagedStore {
  PagedStore(const Environment& environment, Disk& disk, const DiskLayout& layout)
      : store(environment, disk, layout,
              [](const StoreKey&, const proto::StoreEntry&) { ADD_FAILURE() << "an entry was lost"; }),
        tasks(environment.tasks) {}

  void start(const Environment& environment, Disk& disk, uint64_t max_quota) {
    store.start_compactor();
    store.get_page_area().enable_allocation();
    evictor.emplace(environment, disk, store);
    tasks.spawn(grant_quota(max_quota));
  }
  Task<> grant_quota(uint64_t max_quota) {
    for (PageArea& area = store.get_page_area();; co_await area.get_quota_condition().wait())
      area.raise_quota(max_quota);
  }
  Task<Status> merge(StoreKey key, Version version, std::string value = {}) {
    CO_RETURN_IF_ERROR(co_await store.prepare_merge(key, version));
    co_return store.merge(key, version, value);
  }

  MetadataStore store;
  std::optional<PageEvictor> evictor;
  TaskGroup tasks;
};

// Writers change random keys, and file data overwrites every free sector, until the power fails.
class PagedWorkload {
 public:
  explicit PagedWorkload(uint64_t seed)
      : simulator_(seed), owner_count_(4 << (seed % 3 * 3)), max_value_size_(seed % 4 == 0 ? 6000 : 200) {
    simulator_.get_config().resident_metadata_size = 1024 << (seed % 4 * 2);
    layout_.data_sector_count = 512;
    EXPECT_OK(simulator_.run(DiskLog::format(simulator_.get_driver(), disk_, proto::ReplicaState::COMPLETE)));
  }

  void run() {
    for (int boot = 0; boot < 25 && !testing::Test::HasFailure(); ++boot) {
      is_verified_ = false;
      process_.start([this](Environment environment) { return run_boot(environment); });
      EXPECT_TRUE(simulator_.run_until([&] { return is_verified_; }, 1min));
      simulator_.run_for(simulator_.get_random_duration(0ms, boot % 8 == 0 ? 150ms : 20ms));
      process_.crash(simulator_.get_random_bool(0.8) ? CrashKind::kPowerLoss : CrashKind::kKill);
    }
  }
  uint64_t get_counter(std::string_view name) const { return simulator_.get_counter_total(name); }

 private:
  struct Model {
    std::map<std::pair<uint64_t, uint64_t>, uint64_t> counters;
    std::map<uint64_t, RangeSet> deleted_indexes;
    uint32_t set_count = 1;
  };
  using Change = std::function<void(Model&)>;

  std::string make_value(uint64_t counter) const {
    return std::string(mix_bits(counter) % max_value_size_, static_cast<char>(counter));
  }
  void record_change(MetadataStore& store, const Change& change) {
    change(current_);
    changes_.emplace_back(store.get_log().get_end(), change);
  }

  Task<> run_boot(Environment environment) {
    PagedStore paged(environment, disk_, layout_);
    MetadataStore& store = paged.store;
    CO_ASSERT_OK(co_await store.recover());
    EXPECT_FALSE(store.has_lost_records());
    EXPECT_EQ(store.get_log().get_durable_index_digest(), store.get_index().get_content_digest());
    for (const auto& [position, change] : std::exchange(changes_, {})) {
      if (position <= store.get_log().get_end()) change(recovered_);
    }
    current_ = recovered_;
    paged.start(environment, disk_, layout_.data_sector_count - 32);
    co_await verify_contents(store);
    is_verified_ = true;
    if (simulator_.get_random_bool(0.1) && current_.set_count < kSplitLimit) split_sets(store);
    TaskGroup tasks(environment.runtime);
    for (int writer = 0; writer < 6; ++writer) tasks.spawn(run_writer(store));
    tasks.spawn(write_file_data(environment.runtime, store));
    co_await tasks.join();
  }

  void split_sets(MetadataStore& store) {
    const uint32_t set_count = current_.set_count;
    for (ReplicaSetId replica_set = 0; replica_set < set_count; ++replica_set)
      store.split_set(replica_set, 2 * set_count);
    record_change(store, [](Model& model) { model.set_count *= 2; });
  }

  Task<> verify_contents(MetadataStore& store) {
    Model listed;
    for (ReplicaSetId replica_set = 0; replica_set < current_.set_count; ++replica_set) {
      uint64_t digest = 0;
      uint64_t object_count = 0;
      for (proto::StorePage page = co_await list_keys(store, {replica_set});;
           page = co_await list_keys(store, StoreKey::decode_cursor(replica_set, page.next_key()))) {
        for (const proto::StoreEntry& entry : page.entries()) {
          const StoreKey key = StoreKey::decode(replica_set, entry);
          EXPECT_EQ(key.select_set(current_.set_count), replica_set);
          digest += hash_entry(key.get_entry_key(), decode_version(entry));
          object_count += is_object_root(key.get_entry_key()) ? 1 : 0;
          if (key.is_tombstone()) {
            listed.deleted_indexes[key.owner].insert({entry.counter(), key.index});
          } else {
            listed.counters[{key.owner, key.index}] = entry.counter();
          }
        }
        if (!page.has_next_key()) break;
      }
      EXPECT_EQ(store.get_index().get_sums(replica_set).digest, digest);
      EXPECT_EQ(store.get_index().get_sums(replica_set).object_count, object_count);
    }
    EXPECT_TRUE(listed.counters == current_.counters);
    EXPECT_TRUE(listed.deleted_indexes == current_.deleted_indexes);
  }

  bool is_deleted(const StoreKey& key) const {
    const auto indexes = current_.deleted_indexes.find(key.owner);
    return indexes != current_.deleted_indexes.end() && indexes->second.contains({key.index, key.index + 1});
  }

  Task<> run_writer(MetadataStore& store) {
    while (true) {
      // Two incarnations have created the objects.
      const uint64_t owner =
          simulator_.get_random_below(2) << 32 | simulator_.get_random_below(owner_count_ / 2);
      const StoreKey key =
          make_paged_key(current_.set_count, owner, simulator_.get_random_below(2000 / owner_count_));
      co_await (simulator_.get_random_bool(0.05) ? erase_range(store, key) : write_value(store, key));
      if (simulator_.get_random_bool(0.3)) co_await store.flush();
      co_await verify_key(store, make_paged_key(current_.set_count, owner, key.index + 1));
    }
  }

  Task<> write_value(MetadataStore& store, StoreKey key) {
    CO_ASSERT_OK(co_await store.prepare_merge(key, {}));
    const uint64_t counter = ++last_counter_;
    EXPECT_EQ(store.is_newer(key, {1, counter}), !is_deleted(key));
    if (is_deleted(key) || !store.merge(key, {1, counter}, make_value(counter)).ok()) co_return;
    record_change(store, [=](Model& model) { model.counters[{key.owner, key.index}] = counter; });
  }

  Task<> erase_range(MetadataStore& store, StoreKey first) {
    const Range indexes{first.index,
                        first.index + 1 + simulator_.get_random_below(first.index % 16 == 0 ? 50 : 2)};
    const StoreKey key = first.with_space_and_index(first.space | StoreKey::kTombstoneFlag, indexes.end);
    CO_ASSERT_OK(co_await store.prepare_merge(key, {1, indexes.begin}));
    CO_ASSERT_OK(store.merge(key, {1, indexes.begin}, {}));
    record_change(store, [indexes, owner = key.owner](Model& model) {
      model.deleted_indexes[owner].insert(indexes);
      model.counters.erase(model.counters.lower_bound({owner, indexes.begin}),
                           model.counters.lower_bound({owner, indexes.end}));
    });
  }

  Task<> verify_key(MetadataStore& store, StoreKey key) {
    const auto previous = current_.counters.find({key.owner, key.index});
    const uint64_t minimum_counter = previous == current_.counters.end() ? 0 : previous->second;
    const bool was_deleted = is_deleted(key);
    if (const std::optional<proto::StoreEntry> entry = co_await store.read(key)) {
      EXPECT_FALSE(was_deleted);
      EXPECT_GE(entry->counter(), minimum_counter);
      EXPECT_TRUE(entry->value() == make_value(entry->counter()));
    } else if (co_await store.is_deleted(key)) {
      EXPECT_TRUE(is_deleted(key));
    } else {
      EXPECT_TRUE(minimum_counter == 0 && !was_deleted);
    }
  }

  // Takes the sectors that a page would get next, as a shard that is written and trimmed at once.
  Task<> write_file_data(Runtime& runtime, MetadataStore& store) {
    const Buffer garbage = Buffer::copy_from(std::string(kSectorSize, 'g'));
    for (SectorLog& sector_log = store.get_sector_log();; co_await runtime.sleep_for(100us)) {
      const Range sectors = store.get_allocator().allocate(1).front();
      const uint64_t offset = layout_.data_offset + sectors.begin * kSectorSize;
      if (simulator_.get_random_bool(0.05) && store.can_log_sectors(kSectorSize)) {
        sector_log.append(offset, garbage);
      } else {
        co_await sector_log.write_back_range({offset, offset + kSectorSize});
        EXPECT_OK(co_await disk_.write_durably(offset, garbage));
      }
      store.get_allocator().free(sectors);
    }
  }

  Simulator simulator_;
  SimulatedProcess& process_ = simulator_.add_process("server");
  SimulatedDisk& disk_ = simulator_.add_disk(16 * kMiB);
  DiskLayout layout_{disk_.get_size()};
  uint64_t owner_count_;
  uint64_t max_value_size_;
  uint64_t last_counter_ = 0;
  bool is_verified_ = false;
  // The state at the last recovery, the changes since then with their log positions, and the result.
  Model recovered_;
  std::vector<std::pair<uint64_t, Change>> changes_;
  Model current_;
};

TEST(PagedStoreTest, MatchesTheModelAcrossPowerLoss) {
  std::map<std::string, uint64_t> totals{{"metadata_page_promotion_count", 0},
                                         {"probe_metadata_pages_merged", 0},
                                         {"probe_metadata_page_outdated", 0},
                                         {"probe_promoted_range_evicted", 0},
                                         {"metadata_relocated_bytes", 0}};
  for (const uint64_t seed : list_seeds(1, 12)) {
    SCOPED_TRACE(seed);
    PagedWorkload workload(seed);
    workload.run();
    for (auto& [name, total] : totals) total += workload.get_counter(name);
  }
  expect_probe_coverage(totals);
}

class FullPagedStoreTest : public testing::Test {
 protected:
  FullPagedStoreTest() {
    EXPECT_OK(simulator_.run(DiskLog::format(simulator_.get_driver(), disk_, proto::ReplicaState::COMPLETE)));
    open_store();
  }

  void open_store() {
    paged_.emplace(simulator_.get_environment(), disk_, layout_);
    EXPECT_OK(simulator_.run(paged_->store.recover()));
    paged_->start(simulator_.get_environment(), disk_, layout_.data_sector_count);
  }
  // Returns the number of objects after which calls would fail with ENOSPC.
  Task<uint64_t> fill_store(size_t value_size = 400) {
    uint64_t owner = 0;
    while (!paged_->store.get_usage().is_nearly_full()) {
      for (int count = 0; count < 64; ++count)
        EXPECT_OK(
            co_await paged_->merge(make_paged_key(1, owner++, 0), {1, 1}, std::string(value_size, 'v')));
      co_await paged_->store.flush();
    }
    co_return owner;
  }
  Task<> erase_object(uint64_t owner) {
    EXPECT_OK(co_await paged_->merge(make_paged_key(1, owner, kInfinity).get_tombstone_key(), {1, 0}));
    peak_live_bytes_ = std::max(peak_live_bytes_, paged_->store.get_index().get_live_bytes());
  }
  Task<> erase_objects(uint64_t object_count, uint64_t stride) {
    std::vector<Task<>> deletions;
    for (uint64_t owner = 0; owner < object_count; owner += stride) {
      deletions.push_back(erase_object(owner));
      if (deletions.size() == 512 || owner + stride >= object_count)
        co_await run_all(simulator_.get_driver(), std::exchange(deletions, {}));
    }
    co_await paged_->store.flush();
  }

  uint64_t peak_live_bytes_ = 0;
  Simulator simulator_{list_seeds(1, 1).front()};
  SimulatedDisk& disk_ = simulator_.add_disk(12 * kMiB);
  DiskLayout layout_{disk_.get_size()};
  std::optional<PagedStore> paged_;
};

TEST_F(FullPagedStoreTest, DeletionWorksOnAFullDiskAndReturnsAllSectors) {
  const uint64_t object_count = simulator_.run(fill_store());
  PageArea& area = paged_->store.get_page_area();
  EXPECT_GT(object_count * 400, layout_.data_sector_count * kSectorSize);
  EXPECT_LT(area.get_free_count(), 4);

  // These promote each page several times, and free almost nothing.
  simulator_.run(erase_objects(object_count, 11));

  // The tombstones stay, as they do while a replica is down.
  simulator_.run(erase_objects(object_count, 1));
  simulator_.run_for(1s);
  EXPECT_LT(peak_live_bytes_, paged_->store.get_unit_size() * kFullLevel);
  EXPECT_FALSE(paged_->store.get_usage().is_nearly_full());
  EXPECT_GT(area.get_used_count(), 0);
  paged_->store.purge_tombstones(0, 2);
  simulator_.run_for(1s);
  EXPECT_EQ(paged_->store.get_index().get_live_bytes(), 0);
  EXPECT_EQ(area.get_quota(), 0);
  EXPECT_EQ(area.get_free_count(), layout_.data_sector_count);
}

// Some pages outgrow their last sector, and no other one is free.
TEST_F(FullPagedStoreTest, SlightGrowthOfRandomEntriesLeavesThemInTheirPages) {
  constexpr uint64_t kChangeCount = 2000;
  constexpr size_t kWriterCount = 32;
  const uint64_t object_count = simulator_.run(fill_store(46));
  const uint64_t initial_bytes = paged_->store.get_index().get_live_bytes();
  const auto enlarge_entries = [&]() -> Task<> {
    for (uint64_t count = 0; count < kChangeCount / kWriterCount; ++count) {
      const StoreKey key = make_paged_key(1, simulator_.get_random_below(object_count), 0);
      EXPECT_OK(co_await paged_->merge(key, {1, 2}, std::string(146, 'v')));
      co_await paged_->store.flush();
    }
  };
  std::vector<Task<>> writers;
  writers.reserve(kWriterCount);
  for (size_t index = 0; index < kWriterCount; ++index) writers.push_back(enlarge_entries());
  simulator_.run(run_all(simulator_.get_driver(), std::move(writers)));
  simulator_.run_for(1s);
  EXPECT_LT(paged_->store.get_index().get_live_bytes(), initial_bytes + 4 * paged_->store.get_unit_size());
}

// Each write needs the page of its key, and the page of its object's tombstones.
TEST_F(FullPagedStoreTest, ConcurrentWritesThatNeedTwoPagesFinish) {
  constexpr uint64_t kObjectCount = 16;
  constexpr uint64_t kRoundCount = 20;
  simulator_.get_config().resident_metadata_size = 512;
  const auto write_object = [&](uint64_t owner) -> Task<> {
    const std::string value(1500, 'v');
    for (const uint64_t end : {1, 1000})
      EXPECT_OK(co_await paged_->merge(make_paged_key(1, owner, end).get_tombstone_key(), {1, end - 1}));
    for (uint64_t round = 1; round <= kRoundCount; ++round) {
      EXPECT_OK(co_await paged_->merge(make_paged_key(1, owner, 10), {1, round}, value));
      co_await paged_->store.flush();
    }
  };
  std::vector<Task<>> writers;
  writers.reserve(kObjectCount);
  for (uint64_t creator = 0; creator < kObjectCount; ++creator)
    writers.push_back(write_object(creator << 32));
  simulator_.run(run_all(simulator_.get_driver(), std::move(writers)), 1min);
  EXPECT_LT(simulator_.get_counter_total("metadata_page_promotion_count"), 3 * kObjectCount * kRoundCount);
}

TEST_F(FullPagedStoreTest, RestartAndSplitReadNoPage) {
  const uint64_t object_count = simulator_.run(fill_store());
  simulator_.run_for(1s);
  const uint64_t read_bytes = simulator_.get_counter_total("metadata_page_read_bytes");
  open_store();
  const MetadataIndex& index = paged_->store.get_index();
  EXPECT_LT(index.get_keys_by_position().size(), object_count / 4);
  paged_->store.split_set(0, 2);
  EXPECT_EQ(index.get_sums(0).object_count + index.get_sums(1).object_count, object_count);
  EXPECT_GT(index.get_sums(1).object_count, object_count / 3);
  EXPECT_EQ(simulator_.get_counter_total("metadata_page_read_bytes"), read_bytes);
  for (uint64_t owner = 0; owner < object_count; owner += 97)
    EXPECT_TRUE(simulator_.run(paged_->store.read(make_paged_key(2, owner, 0))).has_value()) << owner;
}

TEST_F(FullPagedStoreTest, DiscardHasEffectAtOnceAndFreesItsPagesInTheBackground) {
  simulator_.run(fill_store());
  paged_->store.discard_set(0);
  EXPECT_EQ(paged_->store.get_index().get_sums(0).digest, 0);
  EXPECT_OK(simulator_.run(paged_->merge(make_paged_key(1, 1, 0), {1, 1}, "copied again")));
  for (int boot = 0; boot < 2; ++boot) {
    simulator_.run_for(1s);
    MetadataStore& store = paged_->store;
    EXPECT_EQ(store.get_index().get_keys_by_position().size(), 1);
    EXPECT_EQ(store.get_log().get_durable_index_digest(), store.get_index().get_content_digest());
    EXPECT_EQ(store.get_page_area().get_free_count(), layout_.data_sector_count);
    open_store();
  }
}

TEST_F(FullPagedStoreTest, PurgeOfManyTombstonesKeepsTheNewerOnes) {
  simulator_.get_config().resident_metadata_size = 1 * kGiB;
  simulator_.run(erase_objects(5000, 1));
  EXPECT_OK(simulator_.run(paged_->merge(make_paged_key(1, 5000, kInfinity).get_tombstone_key(), {2, 0})));
  paged_->store.purge_tombstones(0, 2);
  for (int boot = 0; boot < 2; ++boot) {
    simulator_.run_for(1s);
    EXPECT_EQ(paged_->store.get_index().get_sums(0).tombstone_record_count, 1);
    EXPECT_TRUE(simulator_.run(paged_->store.is_deleted(make_paged_key(1, 5000, 0))));
    open_store();
  }
}

// A promotion that begins at the end of a batch must not leave half of the page behind.
TEST_F(FullPagedStoreTest, PromotionSurvivesAPowerLossAfterEachWrite) {
  simulator_.run(fill_store());
  simulator_.run_for(1s);
  MetadataStore& store = paged_->store;
  const StoreKey key = make_paged_key(1, 0, 0);
  ASSERT_NE(store.get_index().find_page(key), nullptr);
  const uint64_t object_count = store.get_index().get_sums(0).object_count;
  std::vector<SimulatedDisk::Snapshot> snapshots;
  disk_.set_write_observer([&] { snapshots.push_back(disk_.take_snapshot()); });
  simulator_.run([&]() -> Task<> {
    co_await store.read(key);
    const StoreKey local_key = StoreKey::make(MetadataStore::kLocalSet, 0, 9, 0);
    store.write_local(local_key, "keeps the log busy");
    co_await simulator_.get_driver().yield();
    store.write_local(local_key, std::string(store.get_log().get_max_value_size(), 'v'));
    store.erase_local(local_key);
    EXPECT_OK(co_await store.prepare_merge(key, {}));
    co_await store.flush();
  });
  disk_.set_write_observer({});
  for (const SimulatedDisk::Snapshot& snapshot : snapshots) {
    paged_.reset();
    simulator_.run_for(10ms);
    disk_.restore_snapshot(snapshot);
    open_store();
    EXPECT_EQ(paged_->store.get_index().get_sums(0).object_count, object_count);
  }
}

}  // namespace
}  // namespace gyrefs::block
