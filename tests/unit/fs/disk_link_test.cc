// A node loses its links to block servers, and keeps those to all other processes.

#include "base/timeouts.h"
#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

class DiskLinkTest : public FileSystemFixture {
 protected:
  static constexpr uint64_t kFileSize = kMiB;

  // The leader ignores reports at the start of its term.
  DiskLinkTest() { simulator_.run_for(20s); }

  void partition_first_node(std::initializer_list<DiskId> disks = {0, 1, 2}) {
    for (const DiskId disk : disks)
      simulator_.get_network().partition(nodes_[0].get_host(), cluster_.block_servers[disk]->get_host());
  }
  void start_write(FileHandle file) {
    nodes_[0].start([=](FileSystem& fs) { return fs.write(file, 0, Buffer::copy_from("data")); });
  }
  // Returns once node 0 has been expelled for a write that needs `disks`.
  void expel_first_node(std::initializer_list<DiskId> disks = {0, 1, 2}) {
    const FileHandle file = nodes_[0].get_handle(nodes_[0].create_file("file"));
    partition_first_node(disks);
    start_write(file);
    wait_until([&] { return count_expulsions() == 1; });
  }
  uint64_t count_expulsions() const { return simulator_.get_counter_total("expulsion_count"); }
  bool is_first_node_member() const { return nodes_[0].get_node().get_incarnation() != kNoIncarnation; }
};

TEST_F(DiskLinkTest, ReadThatWaitsForDisksDelaysNoWriter) {
  const InodeId inode = nodes_[1].create_file("file");
  ASSERT_OK(nodes_[1].truncate_file(inode, kFileSize));
  nodes_[1].write(inode, 0, std::string(kFileSize, 'a'));
  const FileHandle file = nodes_[0].get_handle(inode);
  simulator_.run_for(20s);
  partition_first_node();
  const auto data = nodes_[0].start([=](FileSystem& fs) { return fs.read(file, 0, kFileSize); });
  for (int round = 0; round < 4; ++round) {
    simulator_.run_for(10s);
    const TimePoint start_time = simulator_.get_time();
    nodes_[1].write(inode, 0, std::string(kFileSize, 'b'));
    EXPECT_LT(simulator_.get_time() - start_time, 4s);
    // The flush frees the previous extent.
    nodes_[2].read_file(inode);
  }
  EXPECT_GT(simulator_.get_counter_total("probe_read_of_freed_extent"), 1);
  simulator_.get_network().heal_all();
  wait_until([&] { return data->has_value(); });
  ASSERT_OK(**data);
  EXPECT_TRUE(concatenate_buffers(***data).get_view() == std::string(kFileSize, 'b'));
  EXPECT_EQ(count_expulsions(), 0);
}

TEST_F(DiskLinkTest, ExpelledNodeRejoinsOnlyWhenItReachesAMajority) {
  expel_first_node();
  EXPECT_FALSE(simulator_.run_until([&] { return is_first_node_member(); }, 1min));
  for (const DiskId disk : {0, 1})
    simulator_.get_network().heal(nodes_[0].get_host(), cluster_.block_servers[disk]->get_host());
  EXPECT_TRUE(simulator_.run_until([&] { return is_first_node_member(); }, 8s));
}

TEST_F(DiskLinkTest, ExpelledNodeDoesNotWaitForADiskThatIsDown) {
  cluster_.block_servers[0]->crash();
  expel_first_node({1});
  EXPECT_FALSE(simulator_.run_until([&] { return is_first_node_member(); }, 20s));
  simulator_.get_network().heal_all();
  EXPECT_TRUE(simulator_.run_until([&] { return is_first_node_member(); }, 2s));
}

TEST_F(DiskLinkTest, NodeThatBlocksARecoveryIsExpelledAtItsFirstReport) {
  const InodeId inode = nodes_[0].create_file("file");
  // The replay of the dirty write needs node 0, which is the metanode.
  ASSERT_OK(nodes_[0].truncate_file(inode, 1));
  nodes_[1].write(inode, 0, "data");
  partition_first_node();
  nodes_[1].get_process().crash();
  const TimePoint start_time = simulator_.get_time();
  simulator_.run_for(6s);
  EXPECT_EQ(nodes_[2].read_file(inode), "data");
  EXPECT_EQ(simulator_.get_counter_total("probe_expel_stalled_member"), 1);
  EXPECT_LT(simulator_.get_time() - start_time, 20s);
}

TEST_F(DiskLinkTest, OutageOfAllDisksExpelsNoNode) {
  const InodeId inode = nodes_[0].create_file("file");
  const FileHandle file = nodes_[0].get_handle(inode);
  for (SimulatedProcess* server : cluster_.block_servers) server->pause();
  start_write(file);
  simulator_.run_for(30s);
  for (SimulatedProcess* server : cluster_.block_servers) server->resume();
  simulator_.run_for(30s);
  EXPECT_EQ(nodes_[1].read_file(inode), "data");
  EXPECT_EQ(simulator_.get_counter_total("probe_expel_stalled_member"), 0);
}

}  // namespace
}  // namespace gyrefs::fs
