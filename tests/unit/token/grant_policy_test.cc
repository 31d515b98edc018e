#include <gmock/gmock.h>

#include "token_cluster.h"

namespace gyrefs::token {
namespace {

using enum TokenMode;

constexpr TokenKey kDataKey{7, TokenKind::kData};
constexpr size_t kWriterCount = 16;
constexpr size_t kMonitor = kWriterCount;
constexpr size_t kStepCount = 50;

// Each step gives each writer an unaligned region of 1-8 MiB at the end of one file.
class ForecastPattern : public TokenCluster {
 public:
  explicit ForecastPattern(TokenPolicy policy = TokenPolicy::kAdaptive)
      : TokenCluster(kWriterCount + 1, 1, {.token_policy = policy}) {}

  void write_steps(size_t step_count) {
    for (size_t step = 0; step < step_count; ++step) {
      for (size_t node = 0; node < kWriterCount; ++node) {
        const Range range{file_size, file_size + kMiB + simulator.get_random_below(7 * kMiB)};
        file_size = range.end;
        get_node(node).context.environment.tasks->spawn(
            get_node(node).acquire_and_use({kDataKey, range, kWrite}, 2ms));
      }
      simulator.run_for(200ms);
    }
  }

  void use_range(size_t node, TokenMode mode, Range range) {
    run(node, get_node(node).acquire_and_use({kDataKey, range, mode}));
  }

  // Returns the number of revokes since the previous call.
  uint64_t take_revoke_count() {
    const uint64_t total = simulator.get_counter_total("revoke_count");
    return total - std::exchange(previous_revoke_count_, total);
  }

  uint64_t file_size = 0;

 private:
  uint64_t previous_revoke_count_ = 0;
};

TEST(GrantPolicyTest, DisjointWritersCauseOneRevoke) {
  ForecastPattern forecast;
  forecast.write_steps(1);
  EXPECT_EQ(forecast.take_revoke_count(), 1);
  forecast.write_steps(kStepCount - 1);
  EXPECT_EQ(forecast.take_revoke_count(), 0);
  EXPECT_EQ(forecast.simulator.get_counter_total("token_request_count"), kWriterCount * kStepCount);
  EXPECT_THAT(forecast.checker.get_violations(), testing::IsEmpty());
}

TEST(GrantPolicyTest, ClassicPolicyRevokesForMostWrites) {
  ForecastPattern forecast(TokenPolicy::kClassic);
  forecast.write_steps(kStepCount);
  const uint64_t revoke_count = forecast.take_revoke_count();
  RecordProperty("revoke_count", revoke_count);
  EXPECT_GT(revoke_count, kWriterCount * kStepCount / 2);
  EXPECT_THAT(forecast.checker.get_violations(), testing::IsEmpty());
}

TEST(GrantPolicyTest, ReaderOfFinishedFileRevokesEachWriterInBulk) {
  for (const auto& [delay, revokes_per_writer] : {std::pair(0s, 3), std::pair(6s, 1)}) {
    ForecastPattern forecast;
    forecast.write_steps(kStepCount);
    forecast.take_revoke_count();
    forecast.simulator.run_for(delay);
    for (uint64_t offset = 0; offset < forecast.file_size; offset += kMiB)
      forecast.use_range(kMonitor, kRead, {offset, offset + kMiB});
    const uint64_t revoke_count = forecast.take_revoke_count();
    RecordProperty("revoke_count_after_" + std::to_string(delay.count()) + "_s", revoke_count);
    EXPECT_LE(revoke_count, kWriterCount * revokes_per_writer);
    if (delay > 0s)
      EXPECT_LE(forecast.get_node(kMonitor).get_counter("token_request_count"), kWriterCount + 1);
  }
}

TEST(GrantPolicyTest, MonitorDisturbsOnlyTheWriterOfItsRange) {
  ForecastPattern forecast;
  forecast.write_steps(1);
  forecast.take_revoke_count();
  for (size_t step = 1; step < kStepCount; ++step) {
    forecast.write_steps(1);
    EXPECT_EQ(forecast.take_revoke_count(), 0);
    TokenClient& tokens = forecast.get_node(kMonitor).tokens;
    EXPECT_FALSE(forecast.run(
        kMonitor, tokens.acquire_if_uncontended(kDataKey, kRead, {forecast.file_size, kInfinity})));
    forecast.use_range(kMonitor, kRead, {forecast.file_size - 100, forecast.file_size});
    EXPECT_EQ(forecast.take_revoke_count(), 1);
  }
  EXPECT_EQ(forecast.get_node(kWriterCount - 1)
                .tokens.get_held_range(kDataKey, kWrite, forecast.file_size - 101)
                .end,
            forecast.file_size - 100);
}

TEST(GrantPolicyTest, AppenderKeepsEndOfFileWhileReaderTails) {
  ForecastPattern forecast;
  for (uint64_t size = 100; size <= 10000; size += 100) {
    forecast.use_range(0, kWrite, {size - 100, kInfinity});
    forecast.use_range(kMonitor, kRead, {size - 100, size});
    forecast.simulator.run_for(200ms);
  }
  EXPECT_LE(forecast.get_node(0).get_counter("token_request_count"), 2);
}

TEST(GrantPolicyTest, GrantsWidenAgainWhenFileIsQuiet) {
  ForecastPattern forecast;
  forecast.write_steps(2);
  forecast.simulator.run_for(6s);
  forecast.use_range(kMonitor, kWrite, {forecast.file_size + 10, forecast.file_size + 20});
  EXPECT_EQ(forecast.get_node(kMonitor).tokens.get_held_range(kDataKey, kWrite, forecast.file_size),
            (Range{forecast.file_size, kInfinity}));
}

TEST(GrantPolicyTest, UncontendedReadSucceedsOnceTheLastWriterHasReleased) {
  ForecastPattern forecast;
  forecast.write_steps(2);
  TokenClient& tokens = forecast.get_node(kMonitor).tokens;
  for (size_t node = 0; node < kWriterCount; ++node) {
    EXPECT_FALSE(forecast.run(kMonitor, tokens.acquire_if_uncontended(kDataKey, kRead)));
    forecast.run(node, forecast.get_node(node).tokens.release(kDataKey));
    forecast.simulator.run_for(100ms);
  }
  EXPECT_TRUE(forecast.run(kMonitor, tokens.acquire_if_uncontended(kDataKey, kRead)));
}

TEST(GrantPolicyTest, ReadGrantsWidenOnceTheLastWriterHasReleased) {
  ForecastPattern forecast;
  forecast.write_steps(2);
  for (size_t node = 0; node < kWriterCount; ++node) {
    forecast.run(node, forecast.get_node(node).tokens.release(kDataKey));
    forecast.simulator.run_for(100ms);
    const Range range{forecast.file_size + 2 * node, forecast.file_size + 2 * node + 1};
    forecast.use_range(kMonitor, kRead, range);
    EXPECT_EQ(forecast.get_node(kMonitor).tokens.get_held_range(kDataKey, kRead, range.begin),
              node + 1 < kWriterCount ? range : kWholeRange);
  }
}

}  // namespace
}  // namespace gyrefs::token
