#include <gmock/gmock.h>
#include <spdlog/fmt/fmt.h>

#include "bench/history/checker.h"
#include "temporary_file.h"

namespace gyrefs::bench {
namespace {

using enum OperationKind;
using enum Promise;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr WallTime kSecond = 1'000'000'000;

// Builds the history of one file. An operation takes one second, and begins after the previous one has ended.
class HistoryTest : public testing::Test {
 protected:
  Operation& add_operation(OperationKind kind, uint64_t offset = 0, uint64_t count = 0) {
    const uint64_t id = history_.operations.size() + 1;
    const WallTime time = id * 2 * kSecond;
    history_.operations.push_back({id, kind, "file", offset, count, {}, time, time + kSecond, 0, 0, {}});
    return history_.operations.back();
  }
  uint64_t add_write(uint64_t offset, uint64_t count) { return add_operation(kWrite, offset, count).id; }
  uint64_t add_append(uint64_t count) { return add_operation(kAppend, 0, count).id; }
  void add_stat(uint64_t cell_count) { add_operation(kStat).size = cell_count * kCellSize; }
  void add_read(uint64_t offset, uint64_t count, const std::vector<CellRun>& runs) {
    Operation& read = add_operation(kRead, offset, count);
    read.runs = runs;
    for (const CellRun& run : runs) read.size += run.count * kCellSize;
  }
  Operation& get_operation(uint64_t id) { return history_.operations[id - 1]; }

  std::vector<Promise> get_violated_promises(const CheckOptions& options = {}) const {
    std::set<Promise> promises;
    for (const Violation& violation : find_violations(history_, options)) promises.insert(violation.promise);
    return {promises.begin(), promises.end()};
  }

  History history_;
};

TEST(CellsTest, DecodesWritesHolesAndCorruption) {
  std::vector<char> data(10 * kCellSize);
  encode_cells(7, std::span(data).first(6 * kCellSize));
  encode_cells(8, std::span(data).subspan(2 * kCellSize, kCellSize));
  data.back() = 1;
  EXPECT_THAT(decode_cells(data), ElementsAre(CellRun{7, 0, 2}, CellRun{8, 0, 1}, CellRun{7, 3, 3},
                                              CellRun{0, 0, 3}, CellRun{0, 1 << 16, 1}));
}

TEST_F(HistoryTest, AcceptsSequentialWritesAndTruncation) {
  const uint64_t first = add_write(2, 8);
  const uint64_t second = add_write(4, 2);
  add_read(0, 12, {{0, 0, 2}, {first, 0, 2}, {second, 0, 2}, {first, 4, 4}});
  add_operation(kTruncate, 3);
  add_stat(3);
  const uint64_t third = add_write(5, 1);
  add_read(2, 10, {{first, 0, 1}, {0, 0, 2}, {third, 0, 1}});
  EXPECT_THAT(get_violated_promises(), IsEmpty());
}

TEST_F(HistoryTest, DetectsStaleReadUnlessClockSkewExplainsIt) {
  const uint64_t first = add_write(0, 10);
  add_write(5, 1);
  add_read(0, 10, {{first, 0, 10}});
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP2));
  EXPECT_THAT(get_violated_promises({.clock_skew_us = 1'100'000}), IsEmpty());
}

TEST_F(HistoryTest, DetectsLossOfSyncedData) {
  add_write(0, 10);
  add_operation(kSync);
  add_read(0, 10, {{0, 0, 10}});
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP1));
}

TEST_F(HistoryTest, DetectsLossOfSyncedSize) {
  add_write(0, 10);
  add_operation(kSync);
  add_stat(0);
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP1));
}

TEST_F(HistoryTest, DetectsReadsThatDisagreeOnTheOrderOfConcurrentWrites) {
  const uint64_t first = add_write(0, 1);
  const uint64_t second = add_write(0, 1);
  get_operation(first).end_time = 50 * kSecond;
  get_operation(second).end_time.reset();
  add_read(0, 1, {{second, 0, 1}});
  add_read(0, 1, {{first, 0, 1}});
  EXPECT_THAT(get_violated_promises(), IsEmpty());
  add_read(0, 1, {{second, 0, 1}});
  EXPECT_THAT(get_violated_promises(), testing::SizeIs(1));
}

TEST_F(HistoryTest, DetectsStaleReadAfterAReadThatWasConcurrentWithTheWrite) {
  const uint64_t first = add_write(0, 1);
  *get_operation(add_write(0, 1)).end_time += 2 * kSecond;
  add_read(0, 1, {{first, 0, 1}});
  EXPECT_THAT(get_violated_promises(), IsEmpty());
  add_read(0, 1, {{first, 0, 1}});
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP2));
}

TEST_F(HistoryTest, DetectsDataThatATruncationHasRemoved) {
  const uint64_t first = add_write(0, 10);
  add_operation(kTruncate, 2);
  add_write(20, 1);
  add_read(5, 1, {{first, 5, 1}});
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP2));
}

TEST_F(HistoryTest, DetectsForeignMisplacedAndFutureData) {
  const uint64_t write = add_write(0, 10);
  add_read(0, 1, {{999, 0, 1}});
  add_read(0, 1, {{write, 1, 1}});
  add_read(0, 1, {{write + 4, 0, 1}});
  add_write(0, 1);
  const std::vector<Violation> violations = find_violations(history_, {});
  EXPECT_EQ(std::ranges::count(violations, kP3, &Violation::promise), 3);
}

TEST_F(HistoryTest, DetectsSizeThatDecreases) {
  add_write(0, 5);
  get_operation(add_write(5, 5)).end_time.reset();
  add_stat(10);
  add_stat(5);
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP3));
}

TEST_F(HistoryTest, DetectsSizeThatNoMutationExplains) {
  add_write(0, 10);
  add_stat(11);
  add_operation(kTruncate, 2);
  add_stat(10);
  EXPECT_EQ(find_violations(history_, {}).size(), 2);
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP3));
}

TEST_F(HistoryTest, DetectsWriteThatTakesEffectAfterItsNodeWasExpelled) {
  const uint64_t zombie = add_write(0, 1);
  get_operation(zombie).error_number = EIO;
  add_write(0, 1);
  add_read(0, 1, {{zombie, 0, 1}});
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP4));
}

TEST_F(HistoryTest, DetectsWriteThatTakesEffectAfterItTimedOut) {
  const uint64_t late = add_write(0, 1);
  get_operation(late).error_number = EIO;
  get_operation(late).begin_time -= 55 * kSecond;
  add_write(0, 1);
  add_read(0, 1, {{late, 0, 1}});
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP4));
}

TEST_F(HistoryTest, DetectsLongStallAndUnexplainedError) {
  *add_operation(kOpen).end_time += 60 * kSecond;
  add_operation(kOpen).error_number = ENOENT;
  add_operation(kOpen).error_number = ENOTCONN;
  EXPECT_EQ(find_violations(history_, {}).size(), 2);
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP5));
}

TEST_F(HistoryTest, DetectsLostUpdateUnderALock) {
  add_operation(kWrite, 0, 1).predecessor_id = 0;
  add_operation(kWrite, 0, 1).predecessor_id = 0;
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP5));
}

TEST_F(HistoryTest, DetectsDuplicateAppend) {
  const uint64_t append = add_append(2);
  add_read(0, 10, {{append, 0, 2}, {append, 0, 2}});
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP3));
}

TEST_F(HistoryTest, DetectsReorderedAppends) {
  const uint64_t first = add_append(2);
  const uint64_t second = add_append(3);
  add_read(0, 10, {{second, 0, 3}, {first, 0, 2}});
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP3));
}

TEST_F(HistoryTest, DetectsLostAppend) {
  const uint64_t lost = add_append(2);
  const uint64_t second = add_append(3);
  add_read(0, 10, {{second, 0, 3}});
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP2));
  get_operation(lost).error_number = EIO;
  EXPECT_THAT(get_violated_promises(), IsEmpty());
}

TEST_F(HistoryTest, RequiresAFinalPassAfterTheLastMutation) {
  add_operation(kFinalPass);
  add_write(0, 1);
  EXPECT_FALSE(has_final_pass(history_));
  add_operation(kFinalPass);
  EXPECT_TRUE(has_final_pass(history_));
}

TEST_F(HistoryTest, LoadsTheFileOfAKilledClient) {
  const Operation& write = add_operation(kWrite, 3, 4);
  const std::string request = format_client_line(0, "host:/mount") + format_request_line(write);
  const TemporaryFile file(request + format_result_line(write).substr(0, 12));
  const Result<History> history = load_history({file.get_path()});
  ASSERT_TRUE(history.ok());
  EXPECT_EQ(history->operations.at(0).get_range(), (Range{3, 7}));
  EXPECT_FALSE(history->operations.at(0).end_time);
  EXPECT_EQ(history->incomplete_line_count, 1);
  EXPECT_THAT(load_history({file.get_path(), file.get_path()}).status().ToString(),
              HasSubstr(":3: duplicate operation 1"));
}

TEST_F(HistoryTest, AppliesTheMeasuredClockOffsetsOfEachFile) {
  const auto format_lines = [](const Operation& operation) {
    return format_client_line(0, "host:/mount") + format_request_line(operation) +
           format_result_line(operation);
  };
  const auto format_offset = [](WallTime min_offset, WallTime max_offset) {
    return fmt::format("\n{{\"min_clock_offset\": {}, \"max_clock_offset\": {}}}", min_offset, max_offset);
  };
  // By the recorded times, the stat begins 1 s after the write has ended.
  const TemporaryFile writer_file(format_lines(add_operation(kWrite, 0, 1)));
  const std::string stat_lines = format_lines(add_operation(kStat));
  const auto load_with_offsets = [&](const std::string& offset_lines) {
    const TemporaryFile reader_file(stat_lines + offset_lines);
    history_ = load_history({reader_file.get_path(), writer_file.get_path()}).value();
  };
  load_with_offsets(format_offset(-kSecond / 2, 0));
  EXPECT_THAT(get_violated_promises(), ElementsAre(kP3));
  load_with_offsets(format_offset(-kSecond / 2, 7) + format_offset(-2 * kSecond, -kSecond));
  EXPECT_THAT(get_violated_promises(), IsEmpty());
  EXPECT_EQ(history_.operations[0].begin_time, 2 * kSecond);
  EXPECT_EQ(history_.operations[0].end_time, 5 * kSecond + 7);
  EXPECT_EQ(history_.operations[1].begin_time, 2 * kSecond);

  const TemporaryFile invalid_file(format_offset(0, 100'000 * kSecond));
  EXPECT_THAT(load_history({invalid_file.get_path()}).status().ToString(), HasSubstr("max_clock_offset"));
}

}  // namespace
}  // namespace gyrefs::bench
