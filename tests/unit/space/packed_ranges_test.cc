#include "space/packed_ranges.h"

#include <gmock/gmock.h>

#include <random>

#include "base/types.h"
#include "proto/space.pb.h"

namespace gyrefs::space {
namespace {

TEST(PackedRangesTest, MatchesAListOfOffsets) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    RangeSet bytes;
    for (uint64_t count = 1 + random() % 8; count > 0; --count) {
      const uint64_t begin = random() % 50;
      bytes.insert({begin, begin + 1 + random() % 6});
    }
    std::vector<uint64_t> offsets;
    for (uint64_t offset = 0; offset < 60; ++offset) {
      if (bytes.contains({offset, offset + 1})) offsets.push_back(offset);
    }
    const PackedRanges packing = PackedRanges::decode(PackedRanges(bytes).get_encoding()).value();
    ASSERT_EQ(packing.get_packed_size(), offsets.size());
    for (uint64_t begin = 0; begin < 60; ++begin) {
      const Range range{begin, begin + 1 + random() % 20};
      const auto count_below = [&](uint64_t offset) -> uint64_t {
        return std::ranges::lower_bound(offsets, offset) - offsets.begin();
      };
      const Range packed{count_below(range.begin), count_below(range.end)};
      ASSERT_EQ(packing.pack(range), packed);
      ASSERT_EQ(packing.get_ranges(range), bytes.get_ranges(range));
      const Range expected_span =
          packed.is_empty() ? Range() : Range{offsets[packed.begin], offsets[packed.end - 1] + 1};
      ASSERT_EQ(packing.unpack(packed), expected_span);
    }
  }
}

TEST(PackedRangesTest, LargestRegionFitsAfterRandomPageOverwrites) {
  std::mt19937_64 random(1);
  RangeSet bytes;
  for (uint64_t offset = 0; offset < 256 * kMiB; offset += 4096) {
    if (random() % 2 == 0) bytes.insert({offset, offset + 4096});
  }
  EXPECT_LE(PackedRanges(bytes).get_encoding().size(), PackedRanges::kMaxEncodedSize);
}

TEST(PackedRangesTest, RejectsMalformedMessages) {
  const auto can_decode = [](const std::vector<uint64_t>& lengths, const std::vector<uint32_t>& indexes) {
    proto::SpacePackedRanges message;
    message.mutable_lengths()->Add(lengths.begin(), lengths.end());
    message.mutable_length_indexes()->Add(indexes.begin(), indexes.end());
    return PackedRanges::decode(message.SerializeAsString()).has_value();
  };
  EXPECT_TRUE(can_decode({0, 5}, {0, 1}));
  EXPECT_FALSE(can_decode({}, {}));
  EXPECT_FALSE(can_decode({0, 5}, {0, 1, 1}));
  EXPECT_FALSE(can_decode({0, 5}, {0, 2}));
  EXPECT_FALSE(can_decode({0, 5}, {1, 0}));
  EXPECT_FALSE(can_decode({5, kInfinity}, {0, 1}));
}

}  // namespace
}  // namespace gyrefs::space
