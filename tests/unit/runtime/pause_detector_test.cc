#include "runtime/pause_detector.h"

#include <gtest/gtest.h>

#include "runtime/linux/clocks.h"

namespace gyrefs {
namespace {

class PauseDetectorTest : public testing::Test {
 protected:
  PauseDetector make_detector(Duration resolution = {}) {
    const auto read = [this, resolution]() -> std::optional<Duration> {
      ++read_count_;
      advance_clocks(read_duration_);
      if (is_failing_) return std::nullopt;
      return resolution > 0ns ? reference_ / resolution * resolution : reference_;
    };
    return PauseDetector([this] { return now_; }, {{read, resolution}});
  }
  void advance_clocks(Duration duration) {
    now_ += duration;
    reference_ += duration;
  }

  const TimePoint start_{1h};
  TimePoint now_ = start_;
  Duration reference_ = 1000h;
  Duration read_duration_{};
  size_t read_count_ = 0;
  bool is_failing_ = false;
};

TEST_F(PauseDetectorTest, CountsPausesFromTheirDetection) {
  PauseDetector detector = make_detector();
  reference_ += 20s;
  EXPECT_EQ(detector.get_uncounted_time(start_), 20s);
  advance_clocks(1s);
  const TimePoint later = now_;
  EXPECT_EQ(detector.get_uncounted_time(later), 0s);
  reference_ += 3s;
  EXPECT_EQ(detector.get_uncounted_time(later), 3s);
  EXPECT_EQ(detector.get_uncounted_time(start_), 23s);
}

TEST_F(PauseDetectorTest, BackwardStepHidesNoLaterPause) {
  PauseDetector detector = make_detector();
  reference_ -= 1h;
  EXPECT_EQ(detector.get_uncounted_time(start_), 0s);
  reference_ += 20s;
  EXPECT_EQ(detector.get_uncounted_time(start_), 20s);
}

TEST_F(PauseDetectorTest, PreemptionAndDriftAreNoPause) {
  PauseDetector detector = make_detector();
  for (const Duration read_duration : {0s, 5s, 0s, 5s}) {
    read_duration_ = read_duration;
    advance_clocks(10s);
    reference_ += 200ms;
    EXPECT_EQ(detector.get_uncounted_time(start_), 0s);
  }
}

TEST_F(PauseDetectorTest, ManyPausesAreNeverUnderestimated) {
  PauseDetector detector = make_detector();
  for (int count = 1; count <= 100; ++count) {
    advance_clocks(1ms);
    reference_ += 1s;
    EXPECT_EQ(detector.get_uncounted_time(start_), count * 1s);
  }
}

TEST_F(PauseDetectorTest, FindsPauseAfterFailedReading) {
  PauseDetector detector = make_detector();
  is_failing_ = true;
  reference_ += 20s;
  EXPECT_EQ(detector.get_uncounted_time(start_), 0s);
  is_failing_ = false;
  EXPECT_EQ(detector.get_uncounted_time(start_), 20s);
}

TEST_F(PauseDetectorTest, CoarseClockIsReadRarelyAndRoundedUp) {
  read_duration_ = 50us;
  PauseDetector detector = make_detector(1s);
  while (now_ < start_ + 10s) {
    advance_clocks(100us);
    ASSERT_EQ(detector.get_uncounted_time(start_), 0s);
  }
  EXPECT_LE(read_count_, 1000);
  reference_ += 20900ms;
  advance_clocks(10ms);
  EXPECT_GE(detector.get_uncounted_time(start_), 20900ms);
  EXPECT_LE(detector.get_uncounted_time(start_), 22900ms);
}

TEST(CalibratedCounterTest, ShowsJumpsAndFollowsTheFrequency) {
  CalibratedCounter counter;
  TimePoint now(1h);
  uint64_t count = 1'000'000;
  // Returns the time that the counter shows for 1 s of the monotonic clock.
  Duration value{};
  const auto advance_counter = [&](uint64_t increment) {
    const Duration previous =
        std::exchange(value, counter.convert_count(count += increment, now += 1s).value());
    return std::chrono::duration<double>(value - previous).count();
  };
  EXPECT_EQ(counter.convert_count(count, now), std::nullopt);
  advance_counter(2'000'000'000);
  EXPECT_NEAR(advance_counter(2'000'000'000), 1, 0.001);
  EXPECT_NEAR(advance_counter(42'000'000'000), 21, 0.001);
  EXPECT_NEAR(advance_counter(42'000'000'000), 21, 0.5);
  for (int step = 0; step < 30; ++step) advance_counter(3'000'000'000);
  EXPECT_NEAR(advance_counter(3'000'000'000), 1, 0.001);
}

}  // namespace
}  // namespace gyrefs
