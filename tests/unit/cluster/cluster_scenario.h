#pragma once

#include <gtest/gtest.h>

#include "invariant_checker.h"

namespace gyrefs::cluster {

// A running cluster with three managers and three nodes, under an InvariantChecker. The parameter is the
// seed.
class ClusterScenario : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kManagerCount = 3;
  static constexpr size_t kNodeCount = 3;
  static constexpr DiskId kDiskCount = 4;

  explicit ClusterScenario(Duration lease_duration = kDefaultLeaseDuration)
      : simulator_(GetParam(), {.lease_duration = lease_duration}) {
    cluster_.start();
    for (size_t index = 0; index < kNodeCount; ++index) cluster_.add_node();
    cluster_.wait_until_ready();
    // Faults hit at a random phase of the renewals.
    checker_.run_for(simulator_.get_random_duration(11s, 15s));
  }

  void TearDown() override { EXPECT_EQ(checker_.get_violation(), ""); }

  SimulatedNetwork& get_network() { return simulator_.get_network(); }
  MemberProcess& get_leader() { return *cluster_.find_leader(); }
  MemberProcess& get_follower() {
    return cluster_.get_manager(&get_leader() == &cluster_.get_manager(0) ? 1 : 0);
  }
  uint64_t get_expulsion_count() const { return simulator_.get_counter_total("committed_expulsion_count"); }

  // Returns the time until `incarnation` is fenced, or Duration::max().
  Duration measure_time_to_fence(Incarnation incarnation) {
    return checker_.run_until(
        [&] { return checker_.get_view().get_state(incarnation) >= MemberState::kFenced; }, 60s);
  }

  // Calls `action` every second for `duration`.
  void repeat_for(Duration duration, const std::function<void()>& action) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      action();
      checker_.run_for(1s);
    }
  }

  Simulator simulator_;
  ClusterFixture cluster_{simulator_, {.block_server_count = kDiskCount, .removes_fenced_members = true}};
  InvariantChecker checker_{simulator_, cluster_};
};

inline const auto kScenarioSeeds = testing::Range<uint64_t>(1, 11);

}  // namespace gyrefs::cluster
