#include "block/server/background_throttle.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace gyrefs::block {
namespace {

struct Workload {
  size_t foreground_client_count = 0;
  Duration foreground_pause = 0s;
  // The time for which a client occupies the link of the server without a request to it.
  Duration foreground_link_time = 0s;
  size_t background_client_count = 16;
};

// A server that executes one request of 1 MiB in each millisecond, in the order of their admission.
class BackgroundThrottleTest : public testing::Test {
 protected:
  static constexpr uint64_t kCapacity = 30'000;

  // Returns the foreground and background requests of `duration`.
  std::pair<uint64_t, uint64_t> count_requests(Workload workload, Duration duration = 30s) {
    std::pair<uint64_t, uint64_t> counts;
    TaskGroup clients(simulator_.get_driver());
    for (size_t index = 0; index < workload.background_client_count; ++index)
      clients.spawn(run_background_client(counts.second));
    for (size_t index = 0; index < workload.foreground_client_count; ++index)
      clients.spawn(run_foreground_client(workload, counts.first));
    simulator_.run_for(duration);
    return counts;
  }

 private:
  Task<> run_background_client(uint64_t& request_count) {
    for (;; ++request_count) {
      co_await throttle_.admit_background_request(kMiB);
      co_await occupy_link(1ms);
    }
  }

  Task<> run_foreground_client(Workload workload, uint64_t& request_count) {
    for (;; ++request_count) {
      throttle_.count_foreground_request(kMiB);
      co_await occupy_link(1ms + workload.foreground_link_time);
      co_await simulator_.sleep_for(workload.foreground_pause);
    }
  }

  Task<> occupy_link(Duration duration) {
    const Mutex::Permit permit = co_await link_.acquire();
    co_await simulator_.sleep_for(duration);
  }

  Simulator simulator_{1};
  BackgroundThrottle throttle_{simulator_.get_environment()};
  Mutex link_;
};

TEST_F(BackgroundThrottleTest, LeavesFourFifthsToClientsThatSaturateTheServer) {
  const auto [foreground_count, background_count] = count_requests({.foreground_client_count = 4});
  EXPECT_GT(foreground_count, kCapacity * 8 / 10);
  EXPECT_GT(background_count, kCapacity / 10);
}

TEST_F(BackgroundThrottleTest, KeepsALimitInEverySecondOfAProbePeriod) {
  const Workload workload{.foreground_client_count = 4, .foreground_link_time = 4ms};
  const uint64_t exclusive_count = 200;
  for (int second = 0; second < 300; ++second)
    ASSERT_GT(count_requests(workload, 1s).first, exclusive_count * 3 / 4) << second;
}

TEST_F(BackgroundThrottleTest, GivesWayToAClientWithOneRequestInFlight) {
  EXPECT_GT(count_requests({.foreground_client_count = 1}).first, kCapacity * 8 / 10);
}

TEST_F(BackgroundThrottleTest, GivesWayToClientsWhoseMachineIsSaturatedBelowThePeakOfTheServer) {
  count_requests({}, 5s);
  const auto [foreground_count, background_count] =
      count_requests({.foreground_client_count = 1, .foreground_link_time = 4ms});
  EXPECT_GT(foreground_count, kCapacity / 5 * 8 / 10);
  EXPECT_GT(background_count, kCapacity / 20);
}

TEST_F(BackgroundThrottleTest, DoesNotSlowDownForALightLoad) {
  EXPECT_GT(count_requests({.foreground_client_count = 1, .foreground_pause = 1s}).second,
            kCapacity * 95 / 100);
}

TEST_F(BackgroundThrottleTest, MeasuresThePeakUnderALoadThatNeverPauses) {
  const Workload workload{.foreground_client_count = 1, .foreground_pause = 50ms};
  count_requests({.foreground_client_count = 1, .foreground_pause = 50ms, .background_client_count = 0}, 10s);
  count_requests(workload, 260s);
  EXPECT_GT(count_requests(workload).second, kCapacity * 7 / 10);
}

}  // namespace
}  // namespace gyrefs::block
