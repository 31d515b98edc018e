#include "storage/recovery_log.h"

#include <absl/strings/str_cat.h>

#include "simulator/disabled_guard.h"
#include "storage/log_layout.h"
#include "storage_fixture.h"

namespace gyrefs::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr block::KeySpace kRing = block::KeySpace::kWriteLog;
constexpr Incarnation kOwner = 7;

struct LogFixture : StorageFixture {
  using StorageFixture::StorageFixture;

  Task<SealedLog> seal(Epoch epoch) { return seal_log(environment, store, kRing, kOwner, epoch); }
  Task<> append_durably(std::string record) {
    return log->wait_until_durable(log->append(std::move(record)));
  }
  void create_log() { log.emplace(environment, store, kRing, kOwner); }

  std::optional<RecoveryLog> log;
};

struct RecoveryLogTest : testing::Test, LogFixture {
  RecoveryLogTest() {
    config.log_size = 4 * kKiB;
    create_log();
  }
  void TearDown() override { EXPECT_THAT(store.get_violations(), IsEmpty()); }
};

TEST_F(RecoveryLogTest, AppendsOfOneTurnCostOneWriteAndNoDelay) {
  store.set_fixed_latency(10ms);
  simulator.run([&]() -> Task<> {
    const TimePoint start = simulator.get_time();
    co_await append_durably("first");
    EXPECT_EQ(store.get_counts(kRing).get_total(), 1);
    EXPECT_LT(simulator.get_time() - start, 11ms);
    for (int index = 0; index < 49; ++index) log->append("record");
    co_await append_durably("last");
    EXPECT_EQ(store.get_counts(kRing).get_total(), 2);
    EXPECT_EQ(log->get_durable_position(), 51);
  });
}

TEST_F(RecoveryLogTest, SealReadsOnlyTheBlocksThatFollowAPrefetch) {
  std::vector<std::string> expected_records;
  const auto append_records = [&](int count) {
    for (; count > 0; --count)
      simulator.run(append_durably(expected_records.emplace_back(absl::StrCat(log->get_last_position()))));
  };
  append_records(100);
  PrefetchedBlocks blocks;
  simulator.run(prefetch_log(environment.runtime, store, kRing, kOwner, blocks));
  EXPECT_EQ(blocks.size(), 100);
  // The owner continues.
  append_records(2);
  simulator.run(log->trim(10, "snapshot"));
  expected_records.erase(expected_records.begin(), expected_records.begin() + 10);
  log.reset();

  store.get_counts(kRing) = {};
  const SealedLog sealed = simulator.run(seal_log(environment, store, kRing, kOwner, 1, blocks));
  EXPECT_OK(sealed.status);
  EXPECT_EQ(sealed.snapshot, "snapshot");
  EXPECT_EQ(sealed.records, expected_records);
  EXPECT_LT(store.get_counts(kRing).read_count, 20);
  EXPECT_EQ(simulator.run(seal(2)).records, expected_records);
}

TEST_F(RecoveryLogTest, MissingBlockBlocksAcknowledgementsAndEndsTheLog) {
  store.set_surface_probability(0);
  store.set_write_filter([](block::BlockKey key) { return key.index != kFirstRecordBlock + 2; });
  simulator.run(append_durably("first"));
  log->append(std::string(2000, 'x'));
  log->append(std::string(2000, 'y'));
  simulator.run_for(1s);
  EXPECT_EQ(log->get_durable_position(), 1);
  log.reset();
  EXPECT_THAT(simulator.run(seal(1)).records, ElementsAre("first"));
  EXPECT_EQ(simulator.get_counter_total("probe_log_incomplete_record_dropped"), 1);
  store.set_surface_probability(1);
  EXPECT_THAT(simulator.run(seal(2)).records, ElementsAre("first"));
}

TEST_F(RecoveryLogTest, RecordsAndSnapshotsMayExceedTheValueLimit) {
  config.log_size = 8 * kMiB;
  create_log();
  const std::string large_value = make_random_bytes(3 * kMiB);
  log->append("trimmed");
  simulator.run(append_durably(large_value));
  simulator.run(log->trim(1, large_value));
  const SealedLog sealed = simulator.run(seal(1));
  EXPECT_TRUE(sealed.snapshot == large_value);
  EXPECT_TRUE(sealed.records == std::vector{large_value});
}

TEST_F(RecoveryLogTest, TrimReleasesSpaceAndBlocks) {
  simulator.run(append_durably(std::string(config.log_size, 'x')));
  EXPECT_THROW(simulator.run(log->wait_for_space(), 1s), std::exception);
  simulator.run(log->trim(1, std::string(5000, 's')));
  simulator.run(log->trim(1, "small"));
  simulator.run(log->wait_for_space());
  EXPECT_EQ(log->get_used_bytes(), 0);
  EXPECT_THAT(simulator.run(store.list_keys(kRing)),
              ElementsAre(block::BlockKey{kRing, kOwner, kLogHeaderBlock}));
}

// Every block of a ring with a trimmed start is lost while its owner runs.
struct LostRingTest : RecoveryLogTest {
  LostRingTest() {
    for (int index = 0; index < 10; ++index) simulator.run(append_durably("trimmed"));
    simulator.run(log->trim(10, snapshot));
  }
  void lose_all_blocks() {
    store.get_blocks().clear();
    set_loss_count(1);
  }
  // A write to the MemoryStore resets the count of its block.
  void set_loss_count(uint32_t loss_count) {
    for (const uint64_t index : {kLogHeaderBlock, kLossStampBlock})
      store.get_blocks()[{kRing, kOwner, index}].total_loss_count = loss_count;
  }
  SealedLog seal_with_loss_count(uint32_t loss_count) {
    set_loss_count(loss_count);
    return simulator.run(seal(1));
  }

  const std::string snapshot = std::string(5000, 's');
};

TEST_F(LostRingTest, RestoredRingKeepsItsSnapshotAndLaterRecords) {
  lose_all_blocks();
  simulator.run(log->restore_after_loss());
  simulator.run(append_durably("later"));
  const SealedLog sealed = seal_with_loss_count(1);
  EXPECT_TRUE(sealed.status.ok());
  EXPECT_EQ(sealed.snapshot, snapshot);
  EXPECT_THAT(sealed.records, ElementsAre("later"));
}

TEST_F(LostRingTest, RingStaysDamagedWhileALostRecordIsNotTrimmed) {
  simulator.run(append_durably("lost"));
  lose_all_blocks();
  EXPECT_THROW(simulator.run(log->restore_after_loss(), 1s), std::exception);
  EXPECT_FALSE(seal_with_loss_count(1).status.ok());
}

TEST_F(LostRingTest, RestorationDoesNotCoverAFurtherLoss) {
  lose_all_blocks();
  simulator.run(log->restore_after_loss());
  EXPECT_FALSE(seal_with_loss_count(2).status.ok());
}

// The second attempt's seal is in doubt when the third attempt finds that of the first.
TEST_F(RecoveryLogTest, SealInDoubtCannotReplaceASealThatWasUsed) {
  store.set_write_filter([](block::BlockKey) { return false; });
  log->append("in doubt");
  simulator.run_for(1s);
  log.reset();
  store.set_surface_probability(0);
  EXPECT_THROW(simulator.run(seal(1), 1s), std::exception);
  store.set_write_filter(nullptr);
  store.set_surface_probability(1);
  simulator.run(store.read({kRing, kOwner, kFirstRecordBlock}));
  store.set_surface_probability(0);
  store.set_write_filter([](block::BlockKey) { return false; });
  EXPECT_THROW(simulator.run(seal(2), 1s), std::exception);
  store.set_write_filter(nullptr);

  const block::BlockKey header_key{kRing, kOwner, kLogHeaderBlock};
  store.set_surface_probability(0.5);
  while (!simulator.run(store.read(header_key)).value) continue;
  store.set_surface_probability(0);
  const SealedLog first_result = simulator.run(seal(3));
  EXPECT_EQ(store.get_blocks()[header_key].version.epoch, 3);
  store.set_surface_probability(1);
  EXPECT_EQ(simulator.run(seal(4)).records, first_result.records);
}

TEST_F(RecoveryLogTest, ReportsDamage) {
  simulator.run(append_durably("first"));
  simulator.run(append_durably("second"));
  EXPECT_OK(simulator.run(seal(1)).status);
  const block::BlockKey second_block{kRing, kOwner, kFirstRecordBlock + 1};
  store.get_blocks()[second_block].value = "\xff";
  EXPECT_ERROR(EIO, simulator.run(seal(2)).status);
  store.get_blocks().erase(second_block);
  const SealedLog sealed = simulator.run(seal(3));
  EXPECT_ERROR(EIO, sealed.status);
  EXPECT_THAT(sealed.records, ElementsAre("first"));
  store.get_blocks()[{kRing, kOwner, kLogHeaderBlock}].value = "\xff";
  EXPECT_ERROR(EIO, simulator.run(seal(4)).status);
}

// Appends and trims until a crash, and then seals the ring repeatedly, with crashes.
struct LogCrashScenario : LogFixture {
  using LogFixture::LogFixture;

  Task<> append_records() {
    while (true) {
      records.push_back(
          make_random_bytes(simulator.get_random_below(simulator.get_random_bool(0.1) ? 4000 : 50)));
      log->append(records.back());
      if (simulator.get_random_bool(0.5))
        co_await simulator.sleep_for(simulator.get_random_duration(0us, 500us));
    }
  }

  Task<> trim_records() {
    while (true) {
      co_await simulator.sleep_for(simulator.get_random_duration(0ms, 5ms));
      const LogPosition trimmed = log->get_trimmed_position();
      const LogPosition position =
          trimmed + simulator.get_random_below(log->get_durable_position() - trimmed + 1);
      const std::string snapshot =
          absl::StrCat(position, make_random_bytes(8 + simulator.get_random_below(3000)));
      position_by_snapshot[snapshot] = position;
      co_await log->trim(position, snapshot);
    }
  }

  // Returns a description of the first violation, or an empty string.
  Task<std::string> run() {
    config.log_size = 4 * kKiB;
    create_log();
    TaskGroup owner(environment.tasks);
    owner.spawn(append_records());
    owner.spawn(trim_records());
    co_await simulator.sleep_for(simulator.get_random_duration(0ms, 40ms));
    const LogPosition durable_position = log->get_durable_position();
    const LogPosition trimmed_position = log->get_trimmed_position();
    owner.cancel();
    log.reset();

    std::vector<SealedLog> results;
    for (Epoch epoch = 1; results.size() < 4; ++epoch) {
      std::optional<SealedLog> sealed =
          co_await run_until_crash(seal(epoch), simulator.get_random_bool(0.8) ? 20ms : 1s);
      if (sealed) results.push_back(std::move(*sealed));
    }
    const SealedLog& first = results.front();
    for (const SealedLog& result : results) {
      if (!result.status.ok()) co_return result.status.ToString();
      if (result.snapshot != first.snapshot || result.records != first.records) co_return "two seals differ";
    }
    const LogPosition begin = position_by_snapshot.at(first.snapshot);
    if (begin < trimmed_position) co_return "a completed trim is lost";
    if (begin + first.records.size() < durable_position) co_return "a durable record is lost";
    if (!std::equal(first.records.begin(), first.records.end(), records.begin() + begin))
      co_return "a record differs";

    co_await delete_log(store, kRing, kOwner);
    if (!(co_await store.list_keys(kRing)).empty()) co_return "delete_log left a block";
    co_return store.get_violations().empty() ? "" : store.get_violations().front();
  }

  std::vector<std::string> records;
  std::map<std::string, LogPosition> position_by_snapshot{{"", 0}};
};

std::string run_log_scenario(uint64_t seed) {
  LogCrashScenario scenario(seed);
  return scenario.simulator.run(scenario.run());
}

TEST(RecoveryLogCrashTest, SealsAgreeAndKeepEveryDurableRecord) {
  for (uint64_t seed = 1; seed <= 1000; ++seed) ASSERT_EQ(run_log_scenario(seed), "") << "seed " << seed;
}

TEST(RecoveryLogCrashTest, DetectsASkippedSeal) {
  std::set<std::string> violations;
  const DisabledGuard guard("log_seal");
  for (uint64_t seed = 1; seed <= 50; ++seed) violations.insert(run_log_scenario(seed));
  EXPECT_THAT(violations, testing::Contains("two seals differ"));
}

}  // namespace
}  // namespace gyrefs::storage
