// The end of a lease on the holder's side: its listener, and machines whose clock has stood still.

#include "block/client/block_client.h"
#include "cluster/cluster_admin.h"
#include "cluster_scenario.h"
#include "simulator/assertions.h"

namespace gyrefs::cluster {
namespace {

struct RecordingLeaseListener : LeaseListener {
  void set_lease_end(TimePoint new_end) override { end = new_end; }
  Task<> end_lease() override {
    end = TimePoint::min();
    co_await may_return.wait();
  }

  TimePoint end;
  Event may_return;
};

class LeaseEndTest : public ClusterScenario {
 protected:
  LeaseEndTest() { node_.get_membership().set_lease_listener(&listener_); }
  ~LeaseEndTest() override { node_.get_process().crash(); }

  bool is_node_active() const { return checker_.get_view().find_active_member(incarnation_) != nullptr; }

  void start_release(LeaseHolder holder) {
    simulator_.get_driver().spawn(release_lease(simulator_.get_environment(), holder));
  }

  MemberProcess& node_ = cluster_.get_node(0);
  const Incarnation incarnation_ = node_.get_incarnation();
  const uint64_t join_id_ = node_.get_membership().get_join_id();
  RecordingLeaseListener listener_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LeaseEndTest, kScenarioSeeds);

TEST_P(LeaseEndTest, ListenerHasTheMarginBeforeTheExpulsion) {
  node_.get_process().pause();
  checker_.run_until([&] { return !is_node_active(); }, 60s);
  EXPECT_FALSE(is_node_active());
  EXPECT_GE(node_.get_process().get_time() - listener_.end,
            simulator_.get_config().lease_duration * 18 / 100);
}

TEST_P(LeaseEndTest, LeaseIsGivenUpOnlyAfterTheListenerHasReturned) {
  node_.get_membership().report_stalled(incarnation_);
  ASSERT_LT(checker_.run_until([&] { return listener_.end == TimePoint::min(); }, 60s), 5s);
  checker_.run_for(3s);
  EXPECT_TRUE(is_node_active());
  listener_.may_return.set();
  EXPECT_LT(checker_.run_until([&] { return !is_node_active(); }, 60s), 1s);
}

TEST_P(LeaseEndTest, ReleasedLeaseIsNotAwaited) {
  node_.get_process().crash();
  start_release({incarnation_, join_id_});
  EXPECT_LT(measure_time_to_fence(incarnation_), 300ms);
  EXPECT_EQ(get_expulsion_count(), 1);
}

TEST_P(LeaseEndTest, ReleaseReachesTheNextLeader) {
  get_leader().get_process().crash();
  node_.get_process().crash();
  start_release({incarnation_, join_id_});
  EXPECT_LT(measure_time_to_fence(incarnation_), simulator_.get_config().lease_duration);
}

TEST_P(LeaseEndTest, ReleaseAffectsNoOtherIncarnation) {
  node_.get_process().crash();
  node_.get_process().restart();
  ASSERT_LT(checker_.run_until([&] { return node_.is_joined(); }, 60s), 60s);
  const Incarnation successor = node_.get_incarnation();
  start_release({incarnation_, join_id_});
  start_release({successor, join_id_});
  checker_.run_for(30s);
  EXPECT_EQ(node_.get_incarnation(), successor);
  EXPECT_EQ(get_expulsion_count(), 1);
}

TEST_P(LeaseEndTest, ListenerLearnsOfAPauseWithoutAnyMessage) {
  SimulatedProcess& process = node_.get_process();
  for (size_t index = 0; index < kManagerCount; ++index)
    get_network().partition(node_.get_host(), cluster_.get_manager(index).get_host());
  process.pause_machine();
  checker_.run_for(40s);
  process.resume_machine(PauseVisibility::kWallClock);
  checker_.run_for(300ms);
  EXPECT_LT(listener_.end, process.get_time());
}

TEST_P(LeaseEndTest, PausedLeaderAndManagerHaveNoLease) {
  MemberProcess& leader = get_leader();
  leader.get_process().pause_machine();
  checker_.run_for(40s);
  leader.get_process().resume_machine(PauseVisibility::kWallClock);
  EXPECT_FALSE(leader.get_membership().has_lease());
  checker_.run_for(10s);
  EXPECT_NE(&get_leader(), &leader);
}

TEST_P(LeaseEndTest, PausedBlockServerRefusesANodeThatWasFencedMeanwhile) {
  SimulatedProcess& server = cluster_.get_block_server(kDiskCount - 1);
  for (size_t index = 0; index < kManagerCount; ++index)
    get_network().partition(server.get_host(), cluster_.get_manager(index).get_host());
  server.pause_machine();
  node_.get_process().crash();
  checker_.run_for(40s);
  ASSERT_GE(checker_.get_view().get_state(incarnation_), MemberState::kFenced);
  server.resume_machine(PauseVisibility::kWallClock);
  simulator_.run([&]() -> Task<> {
    rpc::RpcClient rpc(simulator_.get_environment(), incarnation_);
    block::BlockClient client(simulator_.get_environment(), rpc);
    EXPECT_ERROR(ClusterError::kUnavailable,
                 co_await client.write_rows(kDiskCount - 1, {}, 0, Buffer::allocate_zeroed(kSectorSize)));
  });
}

TEST_P(LeaseEndTest, StepsOfTheWallClockExpelNobody) {
  for (const Duration offset : {Duration(1h), Duration(-1h), Duration(-1h + 3s), Duration(-1h + 11s)}) {
    for (const auto& process : simulator_.get_processes()) {
      process->set_wall_clock_offset(offset);
      checker_.run_for(simulator_.get_random_duration(0s, 4s));
    }
  }
  for (const auto& process : simulator_.get_processes()) process->set_wall_clock_offset(24h);
  checker_.run_for(3s);
  for (const auto& member : cluster_.get_members()) EXPECT_TRUE(member->get_membership().has_lease());
  checker_.run_for(30s);
  EXPECT_EQ(get_expulsion_count(), 0);
}

}  // namespace
}  // namespace gyrefs::cluster
