#include "cluster_scenario.h"

namespace gyrefs::cluster {
namespace {

class ReportTest : public ClusterScenario {
 protected:
  // Partitions the two members. Each reports the other's present incarnation in send_reports.
  void break_link(MemberProcess& first, MemberProcess& second) {
    get_network().partition(first.get_host(), second.get_host());
    reports_.emplace_back(first.get_incarnation(), second.get_incarnation());
    reports_.emplace_back(second.get_incarnation(), first.get_incarnation());
  }

  void send_reports(Duration duration) {
    repeat_for(duration, [this] {
      for (const auto& [reporter, peer] : reports_) {
        if (MemberProcess* member = cluster_.find_member(reporter))
          member->get_membership().report_unreachable(peer);
      }
    });
  }

  void report_stall(Incarnation peer, Duration duration) {
    repeat_for(duration, [&] { get_follower().get_membership().report_stalled(peer); });
  }

  bool is_active(Incarnation incarnation) {
    return checker_.get_view().find_active_member(incarnation) != nullptr;
  }

  std::vector<std::pair<Incarnation, Incarnation>> reports_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ReportTest, kScenarioSeeds);

TEST_P(ReportTest, OnlyTheNodeWithoutPeersIsExpelled) {
  const Incarnation isolated = cluster_.get_node(1).get_incarnation();
  break_link(cluster_.get_node(1), cluster_.get_node(0));
  break_link(cluster_.get_node(1), cluster_.get_node(2));
  send_reports(20s);
  EXPECT_GE(checker_.get_view().get_state(isolated), MemberState::kFenced);
  send_reports(30s);
  EXPECT_EQ(get_expulsion_count(), 1);
}

TEST_P(ReportTest, OneBrokenLinkExpelsOneEnd) {
  break_link(cluster_.get_node(0), cluster_.get_node(1));
  send_reports(50s);
  EXPECT_NE(is_active(reports_[0].first), is_active(reports_[0].second));
  EXPECT_EQ(get_expulsion_count(), 1);
}

TEST_P(ReportTest, BrokenLinkToAFollowerExpelsTheFollower) {
  const Incarnation node = cluster_.get_node(0).get_incarnation();
  const Incarnation follower = get_follower().get_incarnation();
  break_link(cluster_.get_node(0), get_follower());
  send_reports(50s);
  EXPECT_TRUE(is_active(node));
  EXPECT_FALSE(is_active(follower));
  EXPECT_EQ(get_expulsion_count(), 1);
}

TEST_P(ReportTest, ShortPartitionAndReportsAboutAReachablePeerExpelNobody) {
  break_link(cluster_.get_node(0), cluster_.get_node(1));
  send_reports(6s);
  get_network().heal_all();
  send_reports(40s);
  EXPECT_EQ(get_expulsion_count(), 0);
}

TEST_P(ReportTest, LinkThatFailsOnlyOneSurveyExpelsNobody) {
  break_link(cluster_.get_node(0), cluster_.get_node(1));
  while (simulator_.get_counter_total("link_survey_count") == 0) send_reports(100ms);
  // The probes of the survey have timed out by then.
  send_reports(LeaseTiming(simulator_.get_config()).probe_timeout + 100ms);
  get_network().heal_all();
  send_reports(40s);
  EXPECT_EQ(get_expulsion_count(), 0);
}

TEST_P(ReportTest, PeerThatDiesDuringTheReportsIsLeftToItsLease) {
  const Incarnation reporter = cluster_.get_node(0).get_incarnation();
  break_link(cluster_.get_node(0), cluster_.get_node(1));
  send_reports(simulator_.get_random_duration(0s, 9s));
  cluster_.get_node(1).get_process().crash(CrashKind::kPowerLoss);
  send_reports(40s);
  EXPECT_TRUE(is_active(reporter));
  EXPECT_EQ(get_expulsion_count(), 1);
}

TEST_P(ReportTest, EndThatDiesJustBeforeTheDecisionIsLeftToItsLease) {
  // The tie would go against the later incarnation.
  MemberProcess* dying_node = &cluster_.get_node(0);
  MemberProcess* healthy_node = &cluster_.get_node(1);
  if (dying_node->get_incarnation() > healthy_node->get_incarnation()) std::swap(dying_node, healthy_node);
  const Incarnation healthy_incarnation = healthy_node->get_incarnation();
  break_link(*dying_node, *healthy_node);
  send_reports(9s);
  dying_node->get_process().crash(CrashKind::kPowerLoss);
  send_reports(40s);
  EXPECT_TRUE(is_active(healthy_incarnation));
  EXPECT_EQ(get_expulsion_count(), 1);
}

TEST_P(ReportTest, StalledMemberIsExpelledWithoutWaitingForItsLease) {
  const Incarnation node = cluster_.get_node(0).get_incarnation();
  report_stall(node, 2s);
  EXPECT_GE(checker_.get_view().get_state(node), MemberState::kFenced);
}

TEST_P(ReportTest, StallIsExcusedDuringAndAfterABlockServerOutage) {
  const Incarnation node = cluster_.get_node(0).get_incarnation();
  for (DiskId disk = 0; disk < kDiskCount; ++disk) {
    cluster_.get_block_server(disk).pause();
    cluster_.get_block_server((disk + 1) % kDiskCount).pause();
    checker_.run_for(4s);
    report_stall(node, 20s);
    cluster_.get_block_server(disk).resume();
    cluster_.get_block_server((disk + 1) % kDiskCount).resume();
    report_stall(node, 5s);
  }
  EXPECT_TRUE(is_active(node));
  report_stall(node, 10s);
  EXPECT_FALSE(is_active(node));
}

}  // namespace
}  // namespace gyrefs::cluster
