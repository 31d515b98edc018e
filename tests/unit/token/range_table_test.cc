#include "token/range_table.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

#include "token/token_message.h"

namespace gyrefs::token {
namespace {

constexpr uint64_t kModelFileSize = 100;
constexpr HolderId kHolderCount = 6;

// The mode of each byte for each holder.
using Model = std::array<std::array<TokenMode, kModelFileSize>, kHolderCount + 1>;

std::set<HolderId> list_conflicts(const Model& model, const HeldRange& request) {
  std::set<HolderId> holders;
  for (HolderId holder = 1; holder <= kHolderCount; ++holder) {
    for (uint64_t offset = request.range.begin; offset < std::min(request.range.end, kModelFileSize);
         ++offset) {
      if (holder != request.holder && model[holder][offset] > get_compatible_mode(request.mode))
        holders.insert(holder);
    }
  }
  return holders;
}

Range widen_range(const Model& model, const HeldRange& request) {
  const auto is_free = [&](uint64_t offset) {
    return list_conflicts(model, {request.holder, request.mode, {offset, offset + 1}}).empty();
  };
  Range range = request.range;
  while (range.begin > 0 && is_free(range.begin - 1)) --range.begin;
  while (range.end < kModelFileSize && is_free(range.end)) ++range.end;
  return {range.begin, range.end == kModelFileSize ? kInfinity : range.end};
}

TEST(RangeTableTest, MatchesByteModel) {
  std::mt19937_64 random(1);
  RangeTable table;
  Model model{};
  for (int step = 0; step < 100000; ++step) {
    const uint64_t begin = random() % kModelFileSize;
    const HeldRange request{1 + random() % kHolderCount,
                            random() % 2 == 0 ? TokenMode::kRead : TokenMode::kWrite,
                            {begin, std::min(kModelFileSize, begin + 1 + random() % 20)}};
    const std::set<HolderId> conflicts = list_conflicts(model, request);
    ASSERT_EQ(table.list_conflicting_holders(request), conflicts);
    ASSERT_EQ(table.find_lowest_conflicting_holder(request), conflicts.empty() ? 0 : *conflicts.begin());
    ASSERT_EQ(table.find_conflict(request).has_value(), !conflicts.empty());
    auto& modes = model[request.holder];
    if (conflicts.empty()) {
      ASSERT_EQ(table.widen_range(request), widen_range(model, request));
      table.raise_mode(request.holder, request.range, request.mode);
      for (uint64_t offset = begin; offset < request.range.end; ++offset)
        modes[offset] = std::max(modes[offset], request.mode);
    } else {
      const TokenMode retained = get_compatible_mode(request.mode);
      table.lower_mode(request.holder, request.range, retained);
      for (uint64_t offset = begin; offset < request.range.end; ++offset)
        modes[offset] = std::min(modes[offset], retained);
    }
    ASSERT_EQ(table.has_holder(request.holder), std::ranges::max(modes) != TokenMode::kNone);
    for (const TokenMode mode : {TokenMode::kRead, TokenMode::kWrite}) {
      const auto last =
          std::find_if(modes.rbegin(), modes.rend(), [&](TokenMode held) { return held >= mode; });
      ASSERT_EQ(table.get_end(request.holder, mode), modes.rend() - last);
    }
  }
}

// With a cost linear in the number of ranges or holders, this test would take hours.
TEST(RangeTableTest, HoldsMillionInterleavedRanges) {
  constexpr uint64_t kWriterCount = 2000;
  constexpr uint64_t kRangeCount = 1000000;
  RangeTable table;
  for (uint64_t index = 0; index < kRangeCount; ++index) {
    const HeldRange request{1 + index % kWriterCount, TokenMode::kWrite, {index * 1000, (index + 1) * 1000}};
    ASSERT_FALSE(table.find_conflict(request));
    table.raise_mode(request.holder, request.range, request.mode);
  }
  EXPECT_EQ(table.get_end(kWriterCount, TokenMode::kWrite), kRangeCount * 1000);
  EXPECT_EQ(table.list_conflicting_holders({kWriterCount + 1, TokenMode::kRead, {500, 2500}}),
            (std::set<HolderId>{1, 2, 3}));
}

// With a cost linear in the number of holders, this test would take hours.
TEST(RangeTableTest, FindsTheLowestOfManySharedAndManyDisjointHolders) {
  constexpr HolderId kLastHolder = 200000;
  RangeTable shared_table;
  RangeTable disjoint_table;
  for (HolderId holder = 1; holder <= kLastHolder; ++holder) {
    shared_table.raise_mode(holder, kWholeRange, TokenMode::kRead);
    disjoint_table.raise_mode(holder, {holder, holder + 1}, TokenMode::kRead);
  }
  for (HolderId holder = 2; holder <= kLastHolder; ++holder) {
    ASSERT_EQ(shared_table.find_lowest_conflicting_holder({holder, TokenMode::kWrite, kWholeRange}), 1);
    ASSERT_EQ(disjoint_table.find_lowest_conflicting_holder({1, TokenMode::kWrite, {holder, holder + 9}}),
              holder);
  }
}

TEST(ShardIndexTest, DependsOnBothHalvesOfInodeId) {
  for (const int shift : {0, 32}) {
    std::array<int, 16> counts{};
    for (uint64_t value = 0; value < 1600; ++value) ++counts[get_shard_index(value << shift, counts.size())];
    EXPECT_GT(std::ranges::min(counts), 60);
  }
}

}  // namespace
}  // namespace gyrefs::token
