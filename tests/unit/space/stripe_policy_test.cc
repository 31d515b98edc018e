#include "space/stripe_policy.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <random>

namespace gyrefs::space {
namespace {

// Assigns the disks to the groups in turn.
DiskTable make_grouped_disks(size_t disk_count, size_t group_count) {
  DiskTable table;
  for (size_t disk = 0; disk < disk_count; ++disk) {
    DiskEntry& entry = table.entries.emplace_back();
    entry.failure_group = std::to_string(disk % group_count);
    entry.size = kGiB;
  }
  return table;
}

std::string format_class_shapes(const DiskTable& table, uint32_t fault_tolerance = 2,
                                uint32_t max_data_shards = 16) {
  const Config config{.fault_tolerance = fault_tolerance, .max_data_shards = max_data_shards};
  const StripePolicy policy(config, table);
  std::array<std::string, kStripeClasses.size()> shapes;
  std::ranges::transform(kStripeClasses, shapes.begin(), [&](StripeClass stripe_class) {
    const StripeShape shape = policy.get_full_shape(stripe_class);
    return fmt::format("{}+{}", shape.data_shard_count, shape.parity_shard_count);
  });
  return fmt::to_string(fmt::join(shapes, " "));
}

TEST(StripePolicyTest, ChoosesTheDocumentedShapes) {
  EXPECT_EQ(format_class_shapes(make_grouped_disks(5, 5)), "3+2 3+2 3+2");
  EXPECT_EQ(format_class_shapes(make_grouped_disks(6, 6)), "4+2 4+2 4+2");
  EXPECT_EQ(format_class_shapes(make_grouped_disks(10, 10)), "4+2 4+2 4+2");
  EXPECT_EQ(format_class_shapes(make_grouped_disks(18, 6)), "4+2 4+2 4+2");
  EXPECT_EQ(format_class_shapes(make_grouped_disks(11, 11)), "6+3 6+3 4+3");
  EXPECT_EQ(format_class_shapes(make_grouped_disks(16, 16)), "11+3 8+3 4+3");
  for (const size_t count : {21, 24, 40, 96, 700})
    EXPECT_EQ(format_class_shapes(make_grouped_disks(count, count)), "16+3 8+3 4+3");
  EXPECT_EQ(format_class_shapes(make_grouped_disks(16, 10)), "8+4 8+4 4+3");
  EXPECT_EQ(format_class_shapes(make_grouped_disks(40, 10)), "12+4 8+4 4+3");
  EXPECT_EQ(format_class_shapes(make_grouped_disks(40, 8)), "8+4 8+4 4+4");
  EXPECT_EQ(format_class_shapes(make_grouped_disks(40, 5)), "6+4 6+4 4+4");
}

TEST(StripePolicyTest, FollowsTheSettings) {
  const DiskTable table = make_grouped_disks(96, 96);
  EXPECT_EQ(format_class_shapes(table, 0), "16+0 8+0 4+0");
  EXPECT_EQ(format_class_shapes(table, 1), "16+2 8+2 4+2");
  EXPECT_EQ(format_class_shapes(table, 4), "16+4 8+4 4+4");
  EXPECT_EQ(format_class_shapes(table, 2, 1), "1+2 1+2 1+2");
  EXPECT_EQ(format_class_shapes(table, 2, 4), "4+2 4+2 4+2");
  EXPECT_EQ(format_class_shapes(table, 2, 8), "8+3 8+3 4+3");
}

TEST(StripePolicyTest, SelectsAClassByWriteSizeAndMergesEqualClasses) {
  const Config config{.fault_tolerance = 2};
  DiskTable table = make_grouped_disks(24, 24);
  const StripePolicy policy(config, table);
  EXPECT_EQ(policy.select_class_for_write(1), StripeClass::kNarrow);
  EXPECT_EQ(policy.select_class_for_write(128 * kKiB), StripeClass::kNarrow);
  EXPECT_EQ(policy.select_class_for_write(256 * kKiB), StripeClass::kMedium);
  EXPECT_EQ(policy.select_class_for_write(kMiB), StripeClass::kWide);
  for (DiskId disk = 6; disk < table.entries.size(); ++disk) table.entries[disk].phase = DiskPhase::kRemoved;
  ++table.epoch;
  EXPECT_EQ(policy.select_class_for_write(1), StripeClass::kWide);
}

// Returns the most rows of `width` shards, with one shard on a disk and `shards_per_group` in a group.
uint64_t search_max_row_count(const FailureGroups& groups, const std::vector<uint64_t>& sector_counts,
                              size_t width, size_t shards_per_group) {
  for (uint64_t row_count = 1;; ++row_count) {
    uint64_t total = 0;
    for (const std::vector<DiskId>& group : groups) {
      uint64_t sum = 0;
      for (const DiskId disk : group) sum += std::min(sector_counts[disk], row_count);
      total += std::min(sum, shards_per_group * row_count);
    }
    if (total < width * row_count) return row_count - 1;
  }
}

TEST(GroupSpaceTest, CountsTheRowsThatTheLimitsOfDisksAndGroupsAllow) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<uint64_t> sector_counts(8 + random() % 24);
    const FailureGroups groups =
        list_failure_groups(make_grouped_disks(sector_counts.size(), 4 + random() % 12));
    for (uint64_t& count : sector_counts) {
      const uint64_t limit = random() % 4 == 0 ? 500 : 40;
      count = random() % limit;
    }
    const GroupSpace space(groups, 2, [&](DiskId disk) { return sector_counts[disk]; });
    for (const StripeShape shape : {StripeShape{4, 2}, {6, 3}, {8, 4}}) {
      const uint64_t row_count =
          search_max_row_count(groups, sector_counts, shape.get_width(), shape.parity_shard_count / 2);
      ASSERT_EQ(space.count_data_sectors(shape), row_count * shape.data_shard_count) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace gyrefs::space
