#include <gtest/gtest.h>

#include "runtime/linux/clocks.h"

namespace gyrefs {
namespace {

// The parameter is the slew in twelfths. One twelfth is chrony's default maxslewrate.
class UnslewedClockTest : public testing::TestWithParam<int> {
 protected:
  void advance_time(Duration duration) {
    raw_time_ += duration;
    slewed_time_ += duration + duration * GetParam() / 12;
  }
  Duration read_kernel_clock(clockid_t clock) {
    advance_time(preemption_time_);
    if (clock == CLOCK_MONOTONIC_RAW) return raw_time_;
    if (clock == CLOCK_MONOTONIC) return slewed_time_;
    return slewed_time_ + suspended_time_ + (clock == CLOCK_REALTIME ? wall_offset_ : 0ns);
  }

  Duration raw_time_ = 1h;
  Duration slewed_time_ = 2h;
  Duration suspended_time_ = 3h;
  Duration wall_offset_ = 1000h;
  Duration preemption_time_{};
  UnslewedClock clock_{[this](clockid_t clock) { return read_kernel_clock(clock); }};
  const TimePoint start_ = clock_.get_time();
  PauseDetector detector_{[this] { return clock_.get_time(); },
                          {{.read = [this] { return clock_.get_stepped_time(); }}}};
};

TEST_P(UnslewedClockTest, SlewChangesNoDurationAndIsNoPause) {
  advance_time(12s);
  EXPECT_EQ(clock_.get_time() - start_, 12s);
  EXPECT_EQ(detector_.get_uncounted_time(start_), 0s);
}

TEST_P(UnslewedClockTest, SuspendCounts) {
  advance_time(12s);
  suspended_time_ += 30s;
  EXPECT_EQ(clock_.get_time() - start_, 42s);
}

TEST_P(UnslewedClockTest, StepOfTheWallClockIsAPause) {
  advance_time(12s);
  wall_offset_ += 5s;
  EXPECT_EQ(detector_.get_uncounted_time(start_), 5s);
}

TEST_P(UnslewedClockTest, PreemptionBetweenReadingsChangesNoOffsetAndIsNoPause) {
  preemption_time_ = 1200ms;
  const TimePoint time = clock_.get_time();
  EXPECT_EQ(time.time_since_epoch(), raw_time_ + suspended_time_);
  EXPECT_EQ(detector_.get_uncounted_time(start_), 0s);
}

TEST_P(UnslewedClockTest, ShortenedWaitOnASlewedClockEndsInTime) {
  const Duration deadline = slewed_time_ + subtract_max_slew(4s);
  advance_time(4s);
  EXPECT_GE(slewed_time_, deadline);
}

INSTANTIATE_TEST_SUITE_P(Slews, UnslewedClockTest, testing::Values(-1, 0, 1));

}  // namespace
}  // namespace gyrefs
