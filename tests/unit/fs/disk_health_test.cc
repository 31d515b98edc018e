// Hung, slow and restarting disks under the whole file system.

#include "base/timeouts.h"
#include "file_system_fixture.h"
#include "space/space_client.h"

namespace gyrefs::fs {
namespace {

// Block servers, three managers and three nodes.
class DiskHealthCluster {
 public:
  explicit DiskHealthCluster(size_t disk_count, uint64_t disk_size = 256 * kMiB, uint32_t fault_tolerance = 2)
      : simulator(1, {.fault_tolerance = fault_tolerance}), cluster(simulator, disk_count, disk_size, 3) {
    for (int index = 0; index < 3; ++index)
      nodes.emplace_back(simulator.add_process(fmt::format("node-{}", index)));
  }
  ~DiskHealthCluster() {
    for (const auto& process : simulator.get_processes()) {
      if (!process->is_crashed()) process->crash();
    }
  }

  void set_latency(DiskId disk, Duration latency) {
    cluster.disks[disk]->get_options() = {.minimum_latency = latency, .maximum_latency = latency};
  }
  // Returns once the regions of the file are closed.
  InodeId store_file(uint64_t size) {
    const InodeId inode = nodes[0].create_file("stored");
    for (uint64_t offset = 0; offset < size; offset += kMiB)
      nodes[0].write(inode, offset, std::string(kMiB, 'x'));
    simulator.run_for(20s);
    return inode;
  }
  // One node writes a file, and another reads each write. Returns the longest duration of such a round.
  Duration run_coherent_rounds(int round_count) {
    Duration longest_round{};
    for (int round = 0; round < round_count; ++round) {
      const TimePoint start_time = simulator.get_time();
      const std::string contents(round % 2 == 0 ? 8 * kKiB : 100 * kKiB, static_cast<char>('a' + round));
      nodes[0].write(shared_inode_, 0, contents);
      EXPECT_TRUE(nodes[1].read_file(shared_inode_).starts_with(contents));
      longest_round = std::max(longest_round, simulator.get_time() - start_time);
    }
    EXPECT_EQ(get_counter("forced_expulsion_count"), 0);
    return longest_round;
  }
  void create_shared_file() { shared_inode_ = nodes[0].create_file("shared"); }
  const cluster::ClusterView& get_view() const {
    return nodes[2].get_instance().get_context().membership.get_view();
  }
  const cluster::DiskState& get_state(DiskId disk) const { return get_view().disks[disk]; }
  bool wait_for_health(DiskId disk, DiskHealth health, Duration timeout) {
    return simulator.run_until([&] { return get_state(disk).health == health; }, timeout);
  }
  uint64_t get_counter(std::string_view name) const { return simulator.get_counter_total(name); }
  uint64_t get_used_bytes(DiskId disk) {
    const NodeContext& context = nodes[2].get_instance().get_context();
    space::SpaceClient client(nodes[2].get_process().get_environment(), context.membership);
    return nodes[2]
        .get_process()
        .run(client.call<proto::SpaceStatusReply>(proto::SpaceStatusRequest()))
        .disks(disk)
        .used_bytes();
  }

  Simulator simulator;
  SimulatedCluster cluster;
  std::deque<TestNode> nodes;

 private:
  InodeId shared_inode_ = 0;
};

TEST(DiskHealthTest, IdleDiskThatHangsIsRebuiltElsewhereAndReturnsToService) {
  DiskHealthCluster test(8);
  const InodeId inode = test.store_file(24 * kMiB);
  ASSERT_GT(test.get_used_bytes(0), 0);
  test.cluster.disks[0]->set_hung(true);
  EXPECT_TRUE(test.wait_for_health(0, DiskHealth::kHung, 8s));
  test.simulator.run_for(kDiskRebuildDelay + 10s);
  EXPECT_EQ(test.get_used_bytes(0), 0);
  const FileHandle file = test.nodes[1].get_handle(inode);
  const Result<BufferList> contents =
      test.nodes[1].run([=](FileSystem& fs) { return fs.read(file, 0, 24 * kMiB); });
  EXPECT_TRUE(concatenate_buffers(contents.value()).get_view() == std::string(24 * kMiB, 'x'));

  test.cluster.disks[0]->set_hung(false);
  EXPECT_TRUE(test.wait_for_health(0, DiskHealth::kHealthy, 10s));
  EXPECT_FALSE(test.get_state(0).needs_rebuild);
}

TEST(DiskHealthTest, LeaderWithARebuiltDiskAndOneBrokenLinkKeepsItsRole) {
  DiskHealthCluster test(6, 64 * kMiB, /*fault_tolerance=*/1);
  const InodeId inode = test.store_file(8 * kMiB);
  ASSERT_GT(test.get_used_bytes(5), 0);
  test.cluster.block_servers[5]->crash();
  ASSERT_TRUE(
      test.simulator.run_until([&] { return test.get_view().disk_table.count_replicas(5) == 0; }, 90s));
  const std::string leader_name = test.get_view().members.at(test.get_view().leader).name;
  const auto get_term_id = [&] { return test.get_view().stamp.get_id().term_id; };
  const uint64_t initial_term_id = get_term_id();
  DiskId unreachable_disk = 3;
  for (SimulatedProcess* manager : test.cluster.managers) {
    if (manager->get_host() == leader_name) {
      manager->crash();
    } else {
      test.simulator.get_network().partition(manager->get_host(),
                                             test.cluster.block_servers[unreachable_disk++]->get_host());
    }
  }
  ASSERT_TRUE(test.simulator.run_until([&] { return get_term_id() != initial_term_id; }, 30s));
  const uint64_t term_id = get_term_id();
  // A manager gives up its role at most once in 80 s.
  test.simulator.run_for(3min);
  EXPECT_EQ(test.get_view().list_unavailable_disks().size(), 2);
  EXPECT_EQ(test.get_counter("probe_leader_isolated"), 0);
  EXPECT_EQ(get_term_id(), term_id);
  EXPECT_TRUE(test.nodes[1].read_file(inode) == std::string(8 * kMiB, 'x'));
}

TEST(DiskHealthTest, DiskWithoutAReadableSectorIsHung) {
  DiskHealthCluster test(6);
  test.cluster.disks[0]->get_options().read_error_probability = 1;
  EXPECT_TRUE(test.wait_for_health(0, DiskHealth::kHung, 8s));
}

TEST(DiskHealthTest, DiskStaysHungWhileItDelaysAFence) {
  DiskHealthCluster test(6);
  test.cluster.disks[0]->set_hung(true);
  ASSERT_TRUE(test.wait_for_health(0, DiskHealth::kHung, 8s));
  test.nodes[0].shut_down();
  EXPECT_FALSE(test.wait_for_health(0, DiskHealth::kDown, 30s));
}

TEST(DiskHealthTest, PauseOfABlockServerDoesNotCountAsLatency) {
  DiskHealthCluster test(6);
  test.set_latency(0, 400ms);
  for (int pause = 0; pause < 5; ++pause) {
    test.simulator.run_for(1300ms);
    test.cluster.block_servers[0]->pause();
    test.simulator.run_for(6s);
    test.cluster.block_servers[0]->resume();
    EXPECT_TRUE(test.wait_for_health(0, DiskHealth::kHealthy, 2s));
  }
  EXPECT_EQ(test.get_counter("probe_disk_hung"), 0);
}

TEST(DiskHealthTest, BlockServerInACrashLoopIsRebuiltElsewhere) {
  for (const auto& [uptime, downtime] :
       std::initializer_list<std::pair<Duration, Duration>>{{1s, 1s}, {2s, 20s}, {20s, 5s}}) {
    SCOPED_TRACE(uptime / 1s);
    DiskHealthCluster test(8);
    test.store_file(8 * kMiB);
    ASSERT_GT(test.get_used_bytes(0), 0);
    for (Duration elapsed{}; elapsed < 2min; elapsed += uptime + downtime) {
      test.cluster.block_servers[0]->crash();
      test.simulator.run_for(downtime);
      test.cluster.block_servers[0]->restart();
      test.simulator.run_for(uptime);
    }
    test.nodes[1].write(test.nodes[1].create_file("new"), 0, std::string(8 * kMiB, 'y'));
    EXPECT_EQ(test.get_used_bytes(0), 0);
    test.simulator.run_for(kStableDiskUptime + 1s);
    EXPECT_FALSE(test.get_state(0).needs_rebuild);
  }
}

TEST(DiskHealthTest, SlowOrHungDiskDoesNotDelayTheRebuildOfAnother) {
  for (const Duration latency : std::initializer_list<Duration>{2s, 1h}) {
    DiskHealthCluster test(8);
    test.store_file(48 * kMiB);
    ASSERT_GT(test.get_used_bytes(1), 4 * kMiB);
    test.set_latency(0, latency);
    test.cluster.block_servers[1]->crash();
    ASSERT_TRUE(test.simulator.run_until([&] { return test.get_state(1).needs_rebuild; }, 2min));
    test.simulator.run_for(3s);
    EXPECT_EQ(test.get_used_bytes(1), 0) << "latency " << latency / 1s << " s";
  }
}

// The parameter is the latency in seconds.
class SlowDiskTest : public testing::TestWithParam<int> {
 protected:
  const Duration latency_ = GetParam() * 1s;
};

INSTANTIATE_TEST_SUITE_P(Latencies, SlowDiskTest, testing::Values(2, 4, 6, 12, 19, 3600));

TEST_P(SlowDiskTest, TwoDisksExpelNoNodeAndAreAvoided) {
  DiskHealthCluster test(6);
  test.create_shared_file();
  test.run_coherent_rounds(2);
  for (const DiskId disk : {0, 1}) test.set_latency(disk, latency_);
  EXPECT_LT(test.run_coherent_rounds(10), 20s);
  test.simulator.run_for(10s);
  for (const DiskId disk : {0, 1})
    EXPECT_EQ(test.get_state(disk).health,
              latency_ < kHungDiskLatency ? DiskHealth::kSlow : DiskHealth::kHung);
  EXPECT_LT(test.run_coherent_rounds(10), 1s);
}

// Too little space is left to write around a slow disk.
TEST_P(SlowDiskTest, OneDiskExpelsNoNodeOnAMostlyFullFileSystem) {
  DiskHealthCluster test(6, 16 * kMiB);
  test.store_file(38 * kMiB);
  test.create_shared_file();
  test.set_latency(0, latency_);
  test.run_coherent_rounds(10);
}

// The queue of a slow disk can delay a flush, and so a revoke, without a limit.
TEST(DiskHealthTest, StalledNodeIsExpelledOnlyWhileNoWriteWaitsForASlowDisk) {
  DiskHealthCluster test(6, 16 * kMiB);
  test.store_file(38 * kMiB);
  const InodeId inode = test.nodes[0].create_file("file");
  test.set_latency(0, 4s);
  const auto report_stall = [&] {
    test.nodes[1].get_instance().get_context().membership.report_stalled(test.nodes[0].get_incarnation());
    test.simulator.run_for(3s);
  };
  for (int round = 0; round < 3; ++round) {
    test.nodes[0].write(inode, 0, std::string(100 * kKiB, 'a'));
    report_stall();
  }
  EXPECT_EQ(test.get_counter("forced_expulsion_count"), 0);
  test.simulator.run_for(20s);
  report_stall();
  EXPECT_EQ(test.get_counter("probe_expel_stalled_member"), 1);
}

TEST(DiskHealthTest, DisksBeyondTheFaultToleranceStayInServiceWhileTheyMakeProgress) {
  DiskHealthCluster test(6);
  for (const DiskId disk : {0, 1, 2}) test.set_latency(disk, 6s);
  test.simulator.run_for(1min);
  for (const DiskId disk : {0, 1, 2}) EXPECT_EQ(test.get_state(disk).health, DiskHealth::kSlow);
}

}  // namespace
}  // namespace gyrefs::fs
