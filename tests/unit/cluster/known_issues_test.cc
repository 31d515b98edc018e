// Open bugs of the membership. Each test asserts the promise, as an expected failure.

#include <gtest/gtest-spi.h>

#include "cluster_scenario.h"

namespace gyrefs::cluster {
namespace {

class KnownMembershipIssueTest : public ClusterScenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownMembershipIssueTest, testing::Values(1));

TEST_P(KnownMembershipIssueTest, StalledNodeWithAnEndlessKernelWaitIsExpelled) {
  const Incarnation node = cluster_.get_node(0).get_incarnation();
  KernelWait wait;
  cluster_.get_node(0).get_membership().begin_kernel_wait(wait);
  checker_.run_for(5s);
  repeat_for(5min, [&] { get_follower().get_membership().report_stalled(node); });
  const bool is_node_active = checker_.get_view().find_active_member(node) != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_node_active), "is_node_active");
}

}  // namespace
}  // namespace gyrefs::cluster
