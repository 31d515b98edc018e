#include "space/mover/bounded_packing.h"

#include <gtest/gtest-spi.h>

#include <random>

#include "space_cluster.h"

namespace gyrefs::space {
namespace {

// Erases `count` ranges of 4 KiB at random byte offsets below `size`.
void erase_random_ranges(RangeSet& bytes, uint64_t size, uint64_t count, std::mt19937_64& random) {
  for (; count > 0; --count) {
    const uint64_t offset = random() % size;
    bytes.erase({offset, offset + 4 * kKiB});
  }
}

TEST(BoundedPackingTest, LargestRegionShrinksAfterEachRoundOfUnalignedOverwrites) {
  constexpr uint64_t kSize = 256 * kMiB;
  std::mt19937_64 random(1);
  RangeSet live_bytes;
  live_bytes.insert({0, kSize});
  RangeSet stored_bytes = live_bytes;
  for (const uint64_t overwrite_count : {1'000, 8'000, 60'000, 60'000, 60'000}) {
    erase_random_ranges(live_bytes, kSize, overwrite_count, random);
    const auto packing = make_bounded_packing(live_bytes, stored_bytes);
    ASSERT_NE(packing, nullptr);
    EXPECT_LE(packing->get_encoding().size(), PackedRanges::kMaxEncodedSize);
    EXPECT_LT(packing->get_packed_size(), live_bytes.get_total_length() * 13 / 10) << overwrite_count;
    for (const Range& range : live_bytes.get_ranges())
      ASSERT_EQ(packing->pack(range).get_length(), range.get_length());
    const RangeSet readable_bytes = std::exchange(stored_bytes, {});
    for (const Range& range : packing->get_ranges(kWholeRange)) {
      ASSERT_TRUE(readable_bytes.contains(range));
      stored_bytes.insert(range);
    }
  }
}

TEST(BoundedPackingTest, KeepsOnlyTheShortestGaps) {
  RangeSet live_bytes;
  RangeSet readable_bytes;
  for (uint64_t offset = 0; offset < 20'000 * kKiB; offset += kKiB) {
    for (const uint64_t begin : {0, 64, 128, 192}) live_bytes.insert({offset + begin, offset + begin + 32});
  }
  readable_bytes.insert({0, 20'000 * kKiB});
  const auto packing = make_bounded_packing(live_bytes, readable_bytes);
  ASSERT_NE(packing, nullptr);
  EXPECT_LE(packing->get_packed_size(), 20'000 * 224);
}

// A known issue.
TEST(BoundedPackingTest, OmitsMostBytesOfAHundredThousandGaps) {
  RangeSet live_bytes;
  RangeSet readable_bytes;
  for (uint64_t offset = 0; offset < 100'000 * kKiB; offset += kKiB)
    live_bytes.insert({offset, offset + 512});
  readable_bytes.insert({0, 100'000 * kKiB});
  const uint64_t packed_size = make_bounded_packing(live_bytes, readable_bytes)->get_packed_size();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(packed_size, live_bytes.get_total_length() * 13 / 10), "packed_size");
}

TEST(BoundedPackingTest, FailsIfTheReadableBytesHaveTooManyRanges) {
  RangeSet bytes;
  for (uint64_t offset = 0; offset < 80'000; offset += 2) bytes.insert({offset, offset + 1});
  EXPECT_EQ(make_bounded_packing(bytes, bytes), nullptr);
}

// The second copy has a packed source, and each source has rows without a live byte.
TEST(BoundedPackingTest, RegionWithManyUnalignedRangesIsCompactedRepeatedly) {
  SpaceCluster cluster({.disk_size = 512 * kMiB});
  Simulator& simulator = cluster.get_simulator();
  const StoredData stored = cluster.write(0, 40 * kMiB);
  cluster.release_all_regions();
  std::vector<StoredData> parts;
  for (uint64_t offset = 0; const Extent& extent : stored.extents) {
    const StoredData whole{{extent}, stored.data.get_slice(offset, extent.length)};
    for (uint64_t begin = 0; begin < extent.length; begin += parts.back().data.size()) {
      const uint64_t length =
          simulator.get_random_bool(0.0002) ? 64 * kKiB : 1 + simulator.get_random_number() % 240;
      parts.push_back(get_part(whole, begin, std::min(length, extent.length - begin)));
    }
    offset += extent.length;
  }
  for (int round = 0; round < 2; ++round) {
    std::vector<StoredData> freed_parts;
    for (StoredData& part : std::exchange(parts, {}))
      (simulator.get_random_bool(0.5) ? freed_parts : parts).push_back(std::move(part));
    cluster.free(0, freed_parts);
    simulator.run_until([] { return false; }, 2min);
    uint64_t used_bytes = 0;
    const proto::SpaceStatusReply status = cluster.get_status();
    for (const proto::SpaceDiskStatus& disk : status.disks()) used_bytes += disk.used_bytes();
    // A row has 4 data shards and 2 parity shards.
    EXPECT_LT(used_bytes * 4 / 6, sum_sizes(parts) * 12 / 10) << "round " << round;
    cluster.expect_consistent(parts);
    cluster.expect_readable(1, parts);
  }
  const uint64_t compaction_count = cluster.get_count("probe_space_region_compacted");
  simulator.run_until([] { return false; }, 2min);
  EXPECT_EQ(cluster.get_count("probe_space_region_compacted"), compaction_count);
}

}  // namespace
}  // namespace gyrefs::space
