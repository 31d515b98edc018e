#include <fcntl.h>
#include <gmock/gmock.h>

#include "bench/forecast_workload.h"
#include "temporary_file.h"

namespace gyrefs::bench {
namespace {

using testing::HasSubstr;

TEST(DataPatternTest, DependsOnlyOnSeedAndOffset) {
  std::vector<char> whole(20'000);
  std::vector<char> part(9'001);
  DataPattern(1).fill(100, whole);
  DataPattern(1).fill(4'093, part);
  EXPECT_TRUE(std::ranges::equal(part, std::span(whole).subspan(3'993, part.size())));
  EXPECT_EQ(DataPattern(1).find_mismatch(100, whole), std::nullopt);
  EXPECT_NE(DataPattern(2).find_mismatch(100, whole), std::nullopt);
  EXPECT_NE(DataPattern(1).find_mismatch(100 + 4096, whole), std::nullopt);
}

TEST(DataPatternTest, FindsEachWrongByte) {
  const DataPattern pattern(7);
  std::vector<char> data(8'300);
  pattern.fill(4'090, data);
  for (size_t index = 0; index < data.size(); ++index) {
    data[index] ^= 1;
    ASSERT_EQ(pattern.find_mismatch(4'090, data), 4'090 + index);
    data[index] ^= 1;
  }
}

TEST(ForecastLayoutTest, InterleavesRegionsWithoutGaps) {
  const ForecastWorkload workload{.seed = 3, .rank_count = 5};
  const ForecastLayout layout(workload, "mount");
  uint64_t offset = layout.get_header_range().end;
  for (uint64_t step = 0; step < layout.get_step_count(); ++step) {
    for (uint64_t rank = 0; rank < workload.rank_count; ++rank) {
      const Range region = layout.get_regions(rank).at(step);
      ASSERT_EQ(region.begin, offset);
      ASSERT_GE(region.get_length(), kMiB);
      ASSERT_LE(region.get_length(), 8 * kMiB);
      offset = region.end;
    }
  }
  EXPECT_EQ(offset, layout.get_total_size());
  EXPECT_GE(offset, workload.checkpoint_size);
}

TEST(ForecastLayoutTest, AlignsRegionsInFilePerRank) {
  const ForecastLayout layout({.rank_count = 3, .alignment = kMiB, .has_file_per_rank = true}, "mount");
  EXPECT_EQ(
      layout.get_regions(0).back().end + layout.get_regions(1).back().end + layout.get_regions(2).back().end,
      layout.get_total_size());
  for (const Range& region : layout.get_regions(1)) EXPECT_EQ(region.begin % kMiB, 0);
}

constexpr LogFormat kFormat{.seed = 9, .rank_count = 2};

std::string make_record(uint64_t rank, uint64_t step) { return format_record(kFormat, {rank, step}); }

// Expects two records of rank 0 and one of rank 1.
std::string get_log_error(const std::string& contents) {
  LogReader reader(*File::open(TemporaryFile(contents).get_path(), O_RDONLY), kFormat);
  return std::string(reader.verify_complete({2, 1}).message());
}

TEST(LogReaderTest, DetectsEachKindOfDamage) {
  const std::string log = make_record(0, 0) + make_record(1, 0) + make_record(0, 1);
  EXPECT_EQ(get_log_error(log), "");
  EXPECT_THAT(get_log_error(log + make_record(1, 0)), HasSubstr("is step 0 of rank 1, expected step 1"));
  EXPECT_THAT(get_log_error(make_record(0, 0) + make_record(0, 1)),
              HasSubstr("0 records of rank 1, expected 1"));
  EXPECT_THAT(get_log_error(log + "000001"), HasSubstr("partial record at offset 192"));
  EXPECT_THAT(get_log_error(log + make_record(2, 0)), HasSubstr("damaged record at offset 192"));
  for (size_t index = 0; index < log.size(); ++index) {
    std::string damaged_log = log;
    damaged_log[index] ^= 1;
    ASSERT_THAT(get_log_error(damaged_log), HasSubstr("damaged record")) << index;
  }
}

TEST(LogReaderTest, DetectsShrinkingSize) {
  const TemporaryFile file(make_record(0, 0) + make_record(1, 0));
  LogReader reader(*File::open(file.get_path(), O_RDONLY), kFormat);
  ASSERT_TRUE(reader.read_new_records().ok());
  std::filesystem::resize_file(file.get_path(), kFormat.record_size);
  EXPECT_EQ(get_error_number(reader.read_new_records()), kWrongResult);
}

}  // namespace
}  // namespace gyrefs::bench
