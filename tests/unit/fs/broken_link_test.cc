// Links that stay broken. An expected failure asserts the promise of an open bug. See docs/known-issues.md.

#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

class BrokenLinkTest : public FileSystemFixture {
 protected:
  BrokenLinkTest() : FileSystemFixture(Config().expulsion_timeout) {}

  // Starts an append each second.
  static Task<> run_appends(TestNode& node, FileHandle file) {
    const auto append = [file](FileSystem& fs) { return fs.append(file, Buffer::copy_from("a")); };
    while ((co_await node.get_node().run(append)).ok()) co_await node.get_process().sleep_for(1s);
  }
};

TEST_F(BrokenLinkTest, OnlyTwoUsersOfAFileOutlastTheLossOfTheirLink) {
  const InodeId inode = nodes_[0].create_file("log");
  for (TestNode* node : {&nodes_[0], &nodes_[1]})
    node->get_process().spawn(run_appends(*node, node->get_handle(inode, OpenMode::kUnreadable)));
  simulator_.run_for(2s);
  simulator_.get_network().partition(nodes_[0].get_host(), nodes_[1].get_host());
  simulator_.run_for(3min);
  EXPECT_EQ(simulator_.get_counter_total("expulsion_count"), 0);
  EXPECT_LE(simulator_.get_counter_total("lapse_count"), 2);
  EXPECT_GE(nodes_[2].read_file(inode).size(), 300);
}

TEST_F(BrokenLinkTest, RoleDoesNotReturnToAnEndOfTheLinkThatIsTheOnlyUser) {
  const InodeId inode = nodes_[0].create_file("log");
  const FileHandle file = nodes_[0].get_handle(inode, OpenMode::kUnreadable);
  nodes_[1].get_process().spawn(run_appends(nodes_[1], nodes_[1].get_handle(inode, OpenMode::kUnreadable)));
  simulator_.run_for(2s);
  simulator_.get_network().partition(nodes_[0].get_host(), nodes_[1].get_host());
  simulator_.run_for(2min);
  EXPECT_OK(nodes_[0].run([file](FileSystem& fs) { return fs.append(file, Buffer::copy_from("a")); }));
  EXPECT_LE(simulator_.get_counter_total("lapse_count"), 2);
}

TEST(ManagerLinkTest, NodeThatReachesOnlyOneOfThreeManagersIsNotExpelled) {
  Simulator simulator(1, {.fault_tolerance = 1});
  SimulatedCluster cluster(simulator, 3, 64 * kMiB, 3);
  simulator.get_config().expulsion_timeout = Config().expulsion_timeout;
  TestNode node(simulator.add_process("node"));
  const TestNode other_node(simulator.add_process("other-node"));
  const cluster::ClusterView& view = other_node.get_instance().get_context().membership.get_view();
  const std::string leader_name = view.get_member_name(view.leader);
  const SimulatedProcess* const reachable_manager =
      cluster.managers[cluster.managers.back()->get_host() == leader_name ? 1 : 2];
  for (const SimulatedProcess* manager : cluster.managers) {
    if (manager != reachable_manager) simulator.get_network().partition(node.get_host(), manager->get_host());
  }
  int failure_count = 0;
  for (int index = 0; index < 32 && failure_count == 0; ++index) {
    const auto create_file = [index](FileSystem& fs) {
      return fs.create(kRootInode, std::to_string(index), {.mode = S_IFREG});
    };
    if (!node.run(create_file).ok()) ++failure_count;
    simulator.run_for(1s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
  for (const auto& process : simulator.get_processes()) process->crash();
}

}  // namespace
}  // namespace gyrefs::fs
