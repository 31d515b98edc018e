#include "block/server/background_throttle.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace gyrefs::block {
namespace {

// A server that executes one request of 1 MiB in each millisecond, in the order of their admission.
class BackgroundThrottleTest : public testing::Test {
 protected:
  static constexpr uint64_t kCapacity = 30'000;

  // Returns the foreground and background requests of 30 s, with 16 background requests in flight.
  std::pair<uint64_t, uint64_t> count_requests(size_t foreground_client_count, Duration foreground_pause) {
    std::pair<uint64_t, uint64_t> counts;
    TaskGroup clients(simulator_.get_driver());
    for (size_t index = 0; index < 16; ++index) clients.spawn(run_client(true, 0s, counts.second));
    for (size_t index = 0; index < foreground_client_count; ++index) {
      clients.spawn(run_client(false, foreground_pause, counts.first));
    }
    simulator_.run_for(30s);
    return counts;
  }

 private:
  Task<> run_client(bool is_background, Duration pause, uint64_t& request_count) {
    for (;; ++request_count) {
      if (is_background) {
        co_await throttle_.admit_background_request(kMiB);
      } else {
        throttle_.count_foreground_request(kMiB);
      }
      Mutex::Permit permit = co_await disk_.acquire();
      co_await simulator_.sleep_for(1ms);
      permit.reset();
      co_await simulator_.sleep_for(pause);
    }
  }

  Simulator simulator_{1};
  BackgroundThrottle throttle_{simulator_.get_environment()};
  Mutex disk_;
};

TEST_F(BackgroundThrottleTest, LeavesFourFifthsToClientsThatSaturateTheServer) {
  const auto [foreground_count, background_count] = count_requests(4, 0s);
  EXPECT_GT(foreground_count, kCapacity * 8 / 10);
  EXPECT_GT(background_count, kCapacity / 10);
}

TEST_F(BackgroundThrottleTest, GivesWayToAClientWithOneRequestInFlight) {
  EXPECT_GT(count_requests(1, 0s).first, kCapacity * 8 / 10);
}

TEST_F(BackgroundThrottleTest, DoesNotSlowDownForALightLoad) {
  EXPECT_GT(count_requests(1, 1s).second, kCapacity * 95 / 100);
}

}  // namespace
}  // namespace gyrefs::block
