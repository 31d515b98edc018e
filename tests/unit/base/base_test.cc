#include <gmock/gmock.h>

#include <bitset>
#include <random>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/key_encoding.h"
#include "base/metrics.h"
#include "base/range_set.h"
#include "base/result.h"

namespace gyrefs {
namespace {

constexpr uint64_t kModelSize = 100;
using Model = std::bitset<kModelSize>;

// Returns the maximal ranges within `window` whose bits equal `value`.
std::vector<Range> get_model_ranges(const Model& model, Range window, bool value) {
  std::vector<Range> ranges;
  for (uint64_t index = window.begin; index < window.end; ++index) {
    if (model[index] != value) continue;
    if (ranges.empty() || ranges.back().end != index) ranges.push_back({index, index});
    ++ranges.back().end;
  }
  return ranges;
}

TEST(RangeSetTest, MatchesBitSetModel) {
  std::mt19937_64 generator(1);
  const auto get_random_range = [&] {
    const uint64_t begin = generator() % kModelSize;
    return Range{begin, std::min(kModelSize, begin + generator() % 15)};
  };
  RangeSet set;
  Model model;
  for (int step = 0; step < 20000; ++step) {
    const Range range = get_random_range();
    const bool is_insertion = generator() % 2 == 0;
    is_insertion ? set.insert(range) : set.erase(range);
    for (uint64_t index = range.begin; index < range.end; ++index) model[index] = is_insertion;

    const std::vector<Range> ranges = get_model_ranges(model, {0, kModelSize}, true);
    ASSERT_EQ(set.get_ranges(), ranges);
    ASSERT_EQ(set.get_total_length(), model.count());
    ASSERT_EQ(set.get_end(), ranges.empty() ? 0 : ranges.back().end);
    const Range window = get_random_range();
    ASSERT_EQ(set.get_ranges(window), get_model_ranges(model, window, true));
    ASSERT_EQ(set.get_gaps(window), get_model_ranges(model, window, false));
    ASSERT_EQ(set.contains(window), get_model_ranges(model, window, false).empty());
    ASSERT_EQ(set.overlaps(window), !get_model_ranges(model, window, true).empty());
    ASSERT_EQ(set.find_range(window.begin).has_value(), model[window.begin]);
  }
}

TEST(RangeSetTest, SplitsWholeRange) {
  RangeSet set;
  set.insert(kWholeRange);
  set.erase({5, 7});
  EXPECT_THAT(set.get_ranges(), testing::ElementsAre(Range{0, 5}, Range{7, kInfinity}));
}

TEST(HistogramTest, BoundsRelativeError) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_percentile(0.5), 0ns);
  for (int index = 1; index <= 1000; ++index) histogram.record(index * 1us);
  for (const double fraction : {0.01, 0.5, 0.9, 0.99}) {
    EXPECT_GE(histogram.get_percentile(fraction), fraction * 1ms);
    EXPECT_LE(histogram.get_percentile(fraction), fraction * 1.125ms);
  }
  EXPECT_EQ(histogram.get_percentile(1), 1ms);
  EXPECT_EQ(histogram.get_count(), 1000);
}

TEST(HistogramTest, AcceptsExtremeValues) {
  Histogram histogram;
  histogram.record(-1s);
  histogram.record(Duration::max());
  EXPECT_EQ(histogram.get_percentile(0.5), 0ns);
  EXPECT_EQ(histogram.get_percentile(1), Duration::max());
}

TEST(BufferTest, AlignsWholeSectors) {
  for (const size_t size : {kSectorSize, 3 * kSectorSize, 16 * kMiB}) {
    EXPECT_EQ(reinterpret_cast<uintptr_t>(Buffer::allocate(size).data()) % kSectorSize, 0);
  }
  EXPECT_TRUE(Buffer::allocate(0).is_empty());
  EXPECT_EQ(Buffer::allocate_zeroed(100).get_view(), std::string(100, '\0'));
}

TEST(BufferTest, SlicesAndConcatenates) {
  const Buffer slice = Buffer::copy_from("abcdef").get_slice(2, 3);
  EXPECT_EQ(concatenate_buffers({slice, {}, slice}).get_view(), "cdecde");
  EXPECT_EQ(concatenate_buffers({slice}).data(), slice.data());
  EXPECT_TRUE(concatenate_buffers({}).is_empty());
}

Result<int> increment_result(Result<int> input) {
  ASSIGN_OR_RETURN(const int value, input);
  RETURN_IF_ERROR(value < 0 ? make_error(ERANGE) : Status());
  return value + 1;
}

TEST(ResultTest, PropagatesErrorNumberAndMessage) {
  EXPECT_EQ(*increment_result(1), 2);
  EXPECT_EQ(get_error_number(increment_result(-1).status()), ERANGE);
  const Status status = increment_result(make_error(ENOSPC, "full")).status();
  EXPECT_EQ(get_error_number(status), ENOSPC);
  EXPECT_EQ(status.message(), "full");
  EXPECT_EQ(get_error_number(Status()), 0);
  const Status redirect = make_error(ClusterError::kNotMetanode);
  EXPECT_TRUE(has_error(redirect, ClusterError::kNotMetanode));
  EXPECT_FALSE(has_error(redirect, EIO));
  EXPECT_EQ(get_error_number(redirect), EIO);
  EXPECT_EQ(get_error_number(absl::InternalError("no errno value")), EIO);
}

TEST(ChecksumTest, MatchesStandardCheckValue) {
  EXPECT_EQ(compute_crc32c("123456789", 9), 0xE3069283);
  EXPECT_EQ(compute_crc32c("6789", 4, compute_crc32c("12345", 5)), 0xE3069283);
}

TEST(KeyEncodingTest, PreservesOrder) {
  EXPECT_LT(encode_key_number(255), encode_key_number(256));
  EXPECT_EQ(decode_key_number("x" + encode_key_number(kInfinity - 1), 1), kInfinity - 1);
}

}  // namespace
}  // namespace gyrefs
