#include "cluster/lease_table.h"

#include <gtest/gtest.h>

#include "fixtures/cluster_fixture.h"

namespace gyrefs::cluster {
namespace {

// The table of a leader whose view has just expelled `expelled_`.
class LeaseTableTest : public testing::Test {
 protected:
  LeaseTableTest() {
    cluster_.start();
    cluster_.add_node();
    cluster_.add_node();
    cluster_.wait_until_ready();
    expelled_ = cluster_.get_node(0).get_incarnation();
    MemberProcess& leader = *cluster_.find_leader();
    view_ = leader.get_membership().get_view();
    previous_epoch_ = view_.epoch;
    table_.emplace(leader.get_process().get_environment(), view_);
    table_->request_expulsion(expelled_, "test", false);
    commit_view();
  }

  void commit_view() {
    ++view_.epoch;
    table_->update_view(view_);
    table_->record_commit(view_);
  }

  Simulator simulator_;
  ClusterFixture cluster_{simulator_, {.manager_count = 1}};
  Incarnation expelled_ = kNoIncarnation;
  ClusterView view_;
  Epoch previous_epoch_ = 0;
  std::optional<LeaseTable> table_;
};

// The requests of the node arrive, and the replies with the new view are lost.
TEST_F(LeaseTableTest, MemberThatNeverAppliesTheViewDoesNotBlockTheFence) {
  const Incarnation outdated = cluster_.get_node(1).get_incarnation();
  for (Duration elapsed{}; elapsed < 2 * simulator_.get_config().lease_duration; elapsed += 1s) {
    const TimePoint leader_lease_end = cluster_.find_leader()->get_process().get_time() + 3s;
    table_->renew_member(view_.leader, view_.epoch, leader_lease_end);
    table_->renew_member(outdated, previous_epoch_, leader_lease_end);
    simulator_.run_for(1s);
    table_->advance_renewal_ages(1s);
    commit_view();
  }
  EXPECT_EQ(view_.get_state(expelled_), MemberState::kFenced);
}

// Each renewal of the node acknowledges the view before the newest expulsion.
TEST_F(LeaseTableTest, MemberThatLagsOneExpulsionBehindKeepsItsLease) {
  const Incarnation lagging = cluster_.get_node(1).get_incarnation();
  const Member departing_member = view_.members.at(lagging);
  for (Duration elapsed{}; elapsed < 2 * simulator_.get_config().lease_duration; elapsed += 200ms) {
    const Incarnation departing = view_.next_incarnation++;
    view_.members[departing] = departing_member;
    commit_view();
    const Epoch applied_epoch = view_.epoch;
    table_->request_expulsion(departing, kLeaveReason, false);
    commit_view();
    const TimePoint leader_lease_end = cluster_.find_leader()->get_process().get_time() + 3s;
    table_->renew_member(view_.leader, view_.epoch, leader_lease_end);
    table_->renew_member(lagging, applied_epoch, leader_lease_end);
    simulator_.run_for(200ms);
    table_->advance_renewal_ages(200ms);
  }
  EXPECT_EQ(view_.get_state(lagging), MemberState::kActive);
}

TEST_F(LeaseTableTest, BlockServerGetsNoLeaseBeforeItHasAppliedTheFence) {
  const TimePoint leader_lease_end = cluster_.find_leader()->get_process().get_time() + 2s;
  EXPECT_EQ(table_->renew_disk(0, {.boot_id = 1}, previous_epoch_, leader_lease_end), 0s);
  EXPECT_GT(table_->renew_disk(0, {.boot_id = 1}, view_.epoch, leader_lease_end), 0s);
}

}  // namespace
}  // namespace gyrefs::cluster
