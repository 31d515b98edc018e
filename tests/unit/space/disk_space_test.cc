#include "space/server/disk_space.h"

#include <gtest/gtest.h>

#include <random>

namespace gyrefs::space {
namespace {

TEST(DiskSpaceTest, MatchesModelUnderRandomOperations) {
  constexpr uint64_t kSectorCount = 200;
  std::mt19937_64 generator(1);
  DiskSpace space(kSectorCount);
  RangeSet occupied;
  std::vector<Range> pins;
  for (int step = 0; step < 20000; ++step) {
    const uint64_t begin = generator() % kSectorCount;
    const Range sectors{begin, std::min(kSectorCount, begin + 1 + generator() % 12)};
    if (step % 4 == 0) {
      space.vacate(sectors);
      occupied.erase(sectors);
    } else if (step % 4 != 1) {
      ASSERT_EQ(space.occupy(sectors), !occupied.overlaps(sectors));
      if (!occupied.overlaps(sectors)) occupied.insert(sectors);
    } else if (pins.size() <= generator() % 8) {
      space.pin(sectors);
      pins.push_back(sectors);
    } else {
      space.unpin(pins.front());
      pins.erase(pins.begin());
    }

    RangeSet unavailable = occupied;
    for (const Range& pin : pins) unavailable.insert(pin);
    ASSERT_EQ(space.get_available_count(), kSectorCount - unavailable.get_total_length());
    std::set<uint64_t> lengths{0};
    for (const Range& gap : unavailable.get_gaps({0, kSectorCount})) lengths.insert(gap.get_length());
    const Range run = space.find_run(sectors.get_length());
    ASSERT_FALSE(unavailable.overlaps(run));
    ASSERT_EQ(run.get_length(), *lengths.lower_bound(std::min(sectors.get_length(), *lengths.rbegin())));
  }
}

TEST(DiskSpaceTest, RefusesSectorsOutsideOfTheDisk) {
  DiskSpace space(10);
  EXPECT_FALSE(space.occupy({8, 11}));
  EXPECT_FALSE(space.occupy({kInfinity - 1, 2}));
  EXPECT_EQ(space.get_available_count(), 10);
}

}  // namespace
}  // namespace gyrefs::space
