// The time that the leader grants a node for emptying its kernel's caches.

#include "base/timeouts.h"
#include "block/client/block_client.h"
#include "cluster_scenario.h"

namespace gyrefs::cluster {
namespace {

struct RequestingLeaseListener : LeaseListener {
  void set_lease_end(TimePoint new_end) override { end = new_end; }
  Task<> end_lease() override {
    end = TimePoint::min();
    co_return;
  }
  Task<Duration> wait_for_invalidation_time(Duration previous_time) override {
    while (requested_time == previous_time) co_await request_changed.wait();
    co_return requested_time;
  }
  void set_granted_invalidation_time(Duration time) override { granted_time = time; }

  void request_time(Duration time) {
    requested_time = time;
    request_changed.notify_all();
  }

  TimePoint end;
  Duration requested_time{};
  Duration granted_time{};
  Condition request_changed;
};

class InvalidationTimeTest : public ClusterScenario {
 protected:
  InvalidationTimeTest() { node_.get_membership().set_lease_listener(&listener_); }
  ~InvalidationTimeTest() override { node_.get_process().crash(); }

  bool is_node_active() const { return checker_.get_view().find_active_member(incarnation_) != nullptr; }

  void obtain_time(Duration time) {
    listener_.request_time(time);
    ASSERT_LT(checker_.run_until([&] { return listener_.granted_time == time; }, 60s), 100ms);
  }

  void expect_expulsion_after_granted_time() {
    checker_.run_until([&] { return !is_node_active(); }, 60s);
    ASSERT_FALSE(is_node_active());
    EXPECT_GE(node_.get_process().get_time(),
              listener_.end + LeaseTiming(simulator_.get_config()).cache_margin + listener_.granted_time);
  }

  MemberProcess& node_ = cluster_.get_node(0);
  const Incarnation incarnation_ = node_.get_incarnation();
  RequestingLeaseListener listener_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, InvalidationTimeTest, kScenarioSeeds);

TEST_P(InvalidationTimeTest, LeaderWaitsForTheGrantedTime) {
  obtain_time(10s);
  node_.get_process().pause();
  expect_expulsion_after_granted_time();
}

TEST_P(InvalidationTimeTest, NextLeaderWaitsForTheGrantedTime) {
  obtain_time(10s);
  get_leader().get_process().crash();
  node_.get_process().pause();
  expect_expulsion_after_granted_time();
}

TEST_P(InvalidationTimeTest, NextLeadersWaitOnlyForTheRestOfTheGrantedTime) {
  obtain_time(kMaxInvalidationTime);
  node_.get_process().pause();
  const TimePoint start_time = simulator_.get_time();
  for (int count = 0; count < 2; ++count) {
    checker_.run_for(simulator_.get_random_duration(7s, 9s));
    SimulatedProcess& leader = get_leader().get_process();
    leader.crash();
    leader.restart();
  }
  expect_expulsion_after_granted_time();
  // The lease and the granted time take 21.3 s. Each failover adds an election and a commit interval.
  EXPECT_LT(simulator_.get_time() - start_time, 30s);
}

TEST_P(InvalidationTimeTest, SilentNodeDelaysNoFenceOfAnotherMember) {
  obtain_time(kMaxInvalidationTime);
  const Incarnation other = cluster_.get_node(1).get_incarnation();
  node_.get_process().pause();
  checker_.run_for(5s);
  cluster_.get_node(1).get_membership().report_stalled(other);
  EXPECT_LT(measure_time_to_fence(other), 2s);
  // The silent node has not acknowledged that fence, so it must not store a request of `other`.
  rpc::RpcClient rpc(simulator_.get_environment(), incarnation_);
  block::BlockClient client(simulator_.get_environment(), rpc, block::TrafficClass::kBackground);
  for (DiskId disk = 0; disk < kDiskCount; ++disk) {
    const Status status =
        simulator_.run(client.write_rows(disk, {}, 0, Buffer::allocate_zeroed(kSectorSize)));
    EXPECT_TRUE(has_error(status, EACCES)) << status;
  }
  ASSERT_TRUE(is_node_active());
  expect_expulsion_after_granted_time();
}

TEST_P(InvalidationTimeTest, RequestThatReachesNoLeaderIsNotGranted) {
  get_network().isolate(node_.get_host());
  listener_.request_time(10s);
  EXPECT_LT(measure_time_to_fence(incarnation_), 5s);
  EXPECT_EQ(listener_.granted_time, 0s);
}

TEST_P(InvalidationTimeTest, ReturnedTimeIsNotAwaited) {
  obtain_time(10s);
  obtain_time(0s);
  checker_.run_for(1s);
  node_.get_process().pause();
  EXPECT_LT(measure_time_to_fence(incarnation_), 5s);
}

TEST_P(InvalidationTimeTest, NodeThatHasEmptiedItsCachesIsNotAwaited) {
  obtain_time(10s);
  node_.get_membership().report_stalled(incarnation_);
  EXPECT_LT(measure_time_to_fence(incarnation_), 2s);
}

TEST_P(InvalidationTimeTest, NodeThatReturnsEndsTheWaitByEmptyingItsCaches) {
  obtain_time(10s);
  node_.get_process().pause();
  checker_.run_for(8s);
  ASSERT_TRUE(is_node_active());
  node_.get_process().resume();
  EXPECT_LT(measure_time_to_fence(incarnation_), 2s);
  EXPECT_EQ(listener_.end, TimePoint::min());
}

TEST_P(InvalidationTimeTest, MemberThatWaitsForTheSilentNodeIsNotExpelled) {
  obtain_time(kMaxInvalidationTime);
  node_.get_process().pause();
  checker_.run_for(LeaseTiming(simulator_.get_config()).watcher_timeout);
  const Incarnation waiter = cluster_.get_node(1).get_incarnation();
  repeat_for(10s, [&] { get_follower().get_membership().report_stalled(waiter); });
  EXPECT_EQ(get_expulsion_count(), 0);
}

TEST_P(InvalidationTimeTest, GrantedTimeIsAwaitedAfterRandomRequestsAndFaults) {
  get_network().get_options() = {.long_delay_probability = 0.02, .reset_probability = 0.01};
  for (uint64_t step = simulator_.get_random_below(40); step > 0 && is_node_active(); --step) {
    listener_.request_time(simulator_.get_random_below(3) * kMaxInvalidationTime / 2);
    if (MemberProcess* leader = cluster_.find_leader();
        leader != nullptr && simulator_.get_random_bool(0.05)) {
      leader->get_process().crash();
      leader->get_process().restart();
    }
    checker_.run_until([&] { return !is_node_active(); },
                       simulator_.get_random_duration(0s, simulator_.get_random_bool(0.5) ? 2ms : 600ms));
  }
  node_.get_process().pause();
  checker_.run_until([&] { return !is_node_active(); }, simulator_.get_random_duration(0s, 20s));
  if (MemberProcess* leader = cluster_.find_leader(); leader != nullptr && is_node_active()) {
    leader->get_process().crash();
    leader->get_process().restart();
  }
  expect_expulsion_after_granted_time();
}

}  // namespace
}  // namespace gyrefs::cluster
