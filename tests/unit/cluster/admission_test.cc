#include "cluster_scenario.h"

namespace gyrefs::cluster {
namespace {

class AdmissionTest : public ClusterScenario {
 protected:
  AdmissionTest() : ClusterScenario(/*lease_duration=*/10s) {}

  // Returns the time until node_ has a lease as a newer incarnation than `previous`.
  Duration measure_time_to_join(Incarnation previous) {
    return checker_.run_until([&] { return node_.get_incarnation() > previous; }, 200s);
  }

  // Kills node_ after it has run for `run_time`, and returns the time that its next process needs to join.
  Duration crash_and_restart(Duration run_time = 1s) {
    checker_.run_for(run_time);
    const Incarnation previous = node_.get_incarnation();
    node_.get_process().crash();
    node_.get_process().restart();
    return measure_time_to_join(previous);
  }

  // Joins another mount with the name and host of node_.
  Task<> join_sibling(size_t& joined_count) {
    const Environment environment = node_.get_process().get_environment();
    const auto server = rpc::RpcServer::create(environment, {node_.get_host(), 0}).value();
    const auto membership = co_await join_cluster(environment, *server, node_.get_host(), MemberRole::kNode);
    ++joined_count;
    co_await wait_forever();
  }

  MemberProcess& node_ = cluster_.get_node(0);
};

INSTANTIATE_TEST_SUITE_P(Seeds, AdmissionTest, testing::Range<uint64_t>(1, 4));

TEST_P(AdmissionTest, CrashLoopWaitsLongerEachTime) {
  EXPECT_LT(crash_and_restart(), 100ms);
  // Each wait includes the lease of the incarnation that has just crashed.
  for (const Duration delay : {10s, 20s, 40s, 80s, 80s}) {
    const Duration wait_time = crash_and_restart();
    EXPECT_GT(wait_time, delay + 8s);
    EXPECT_LT(wait_time, delay + 12s);
  }
  EXPECT_LT(crash_and_restart(61s), 100ms);
}

TEST_P(AdmissionTest, RestartsDuringTheDelayDoNotExtendIt) {
  crash_and_restart();
  const Incarnation previous = node_.get_incarnation();
  repeat_for(15s, [&] {
    node_.get_process().crash();
    node_.get_process().restart();
  });
  EXPECT_FALSE(node_.is_joined());
  EXPECT_LT(measure_time_to_join(previous), 7s);
}

// A leader that took the silent incarnations for its own isolation would hand over its role, and each new
// term would renew their leases and forget the failures.
TEST_P(AdmissionTest, CrashLoopsOfMostNodesCauseOneFailoverAtMost) {
  for (const Duration downtime : {1s, 5s}) {
    const uint64_t term_count = simulator_.get_counter_total("leader_term_count");
    const Incarnation first_crashed = node_.get_incarnation();
    for (const TimePoint end = simulator_.get_time() + 40s; simulator_.get_time() < end;) {
      for (const size_t index : {0, 1}) cluster_.get_node(index).get_process().crash();
      checker_.run_for(downtime);
      for (const size_t index : {0, 1}) cluster_.get_node(index).get_process().restart();
      checker_.run_for(1s);
    }
    EXPECT_LE(simulator_.get_counter_total("leader_term_count"), term_count + 1);
    EXPECT_GE(checker_.get_view().get_state(first_crashed), MemberState::kFenced);
    checker_.run_for(200s);
  }
}

TEST_P(AdmissionTest, RunningNodeThatIsExpelledAgainWaits) {
  for (const Duration delay : {0s, 10s, 20s}) {
    const Incarnation previous = node_.get_incarnation();
    node_.get_process().pause();
    measure_time_to_fence(previous);
    node_.get_process().resume();
    const Duration wait_time = measure_time_to_join(previous);
    EXPECT_GT(wait_time, delay - 1s);
    EXPECT_LT(wait_time, delay + 1s);
  }
}

TEST_P(AdmissionTest, DetectionOfAStallDoesNotCountAsStableMembership) {
  for (const auto& [run_time, delay] : {std::pair(70s, 0s), {70s, 10s}, {70s, 20s}, {150s, 0s}}) {
    checker_.run_for(run_time);
    const Incarnation previous = node_.get_incarnation();
    cluster_.get_node(1).get_membership().report_stalled(previous);
    measure_time_to_fence(previous);
    EXPECT_LT(std::chrono::abs(measure_time_to_join(previous) - delay), 1s);
  }
}

TEST_P(AdmissionTest, UnmountsAreNotFailures) {
  for (int count = 0; count < 4; ++count) {
    const Incarnation previous = node_.get_incarnation();
    node_.leave();
    measure_time_to_fence(previous);
    EXPECT_LT(crash_and_restart(), 100ms);
  }
}

TEST_P(AdmissionTest, MountsWithOneNameFailTogetherOnce) {
  size_t joined_count = 0;
  const auto measure_sibling_joins = [&] {
    joined_count = 0;
    for (int count = 0; count < 4; ++count) node_.get_process().spawn(join_sibling(joined_count));
    return checker_.run_until([&] { return joined_count == 4; }, 60s);
  };
  EXPECT_LT(measure_sibling_joins(), 100ms);
  EXPECT_LT(crash_and_restart(), 100ms);
  EXPECT_LT(measure_sibling_joins(), 100ms);
}

}  // namespace
}  // namespace gyrefs::cluster
