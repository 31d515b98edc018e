// One slow or flapping node among the ranks of a checkpoint, in simulated time.

#include "file_system_fixture.h"
#include "fs/metanode/watcher_delays.h"
#include "simulation/kernel_sizes.h"

namespace gyrefs::fs {
namespace {

// Each node extends one file that it has open for reading too. The metanode polls its size.
class SlowWatcherTest : public FileSystemFixture {
 protected:
  static constexpr size_t kRankCount = 12;
  static constexpr uint64_t kWriteSize = 100;
  static constexpr double kMinRateShare = 0.8;

  SlowWatcherTest() : FileSystemFixture(Config().expulsion_timeout) {
    while (nodes_.size() < kRankCount)
      nodes_.emplace_back(simulator_.add_process(fmt::format("rank-{}", nodes_.size())));
    EXPECT_OK(metanode_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.mode = 0666}); }));
    for (size_t rank = 0; rank < kRankCount; ++rank) {
      TestNode& node = nodes_[rank];
      node.get_node().set_kernel_cache_listener(&kernels_.emplace_back(simulator_, node.get_process()));
      node.get_handle(inode_);
    }
    for (size_t rank = 0; rank < kRankCount; ++rank) nodes_[rank].get_process().spawn(run_rank(rank));
    metanode_.get_process().spawn(run_monitor());
    simulator_.run_for(1s);
  }

  void TearDown() override {
    network_.heal_all();
    is_stopping_ = true;
    wait_until([&] { return stopped_count_ == kRankCount + 1; });
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  Task<> run_rank(size_t rank) {
    TestNode& node = nodes_[rank];
    const FileHandle file = node.get_handle(inode_);
    for (uint64_t offset = rank * kWriteSize; !is_stopping_; offset += kRankCount * kWriteSize) {
      const auto write = [=](FileSystem& fs) {
        return fs.write(file, offset, Buffer::allocate_zeroed(kWriteSize));
      };
      EXPECT_OK(co_await node.get_node().run(write));
      if (&node != &slow_node_) ++write_count_;
      co_await node.get_process().sleep_for(50ms);
    }
    ++stopped_count_;
  }

  Task<> run_monitor() {
    const auto get_attributes = [inode = inode_](FileSystem& fs) { return fs.get_attributes(inode); };
    while (!is_stopping_) {
      EXPECT_OK(co_await metanode_.get_node().run(get_attributes));
      co_await metanode_.get_process().sleep_for(10ms);
    }
    ++stopped_count_;
  }

  // Returns the rate of the other ranks during `run_fault`, divided by that before it.
  double measure_rate_share(const std::function<void()>& run_fault) {
    const auto measure_rate = [&](const std::function<void()>& run_simulation) {
      const TimePoint start_time = simulator_.get_time();
      write_count_ = 0;
      run_simulation();
      return write_count_ / std::chrono::duration<double>(simulator_.get_time() - start_time).count();
    };
    const double initial_rate = measure_rate([&] { simulator_.run_for(1s); });
    return measure_rate(run_fault) / initial_rate;
  }

  void flap_link(const TestNode& node, Duration interval, int count) {
    for (int index = 0; index < count; ++index) {
      network_.isolate(node.get_host());
      simulator_.run_for(interval);
      network_.heal_all();
      simulator_.run_for(interval);
    }
  }

  SimulatedNetwork& network_ = simulator_.get_network();
  TestNode& metanode_ = nodes_[0];
  TestNode& slow_node_ = nodes_[1];
  const InodeId inode_ = metanode_.create_file("checkpoint");
  std::deque<KernelSizes> kernels_;
  uint64_t write_count_ = 0;
  size_t stopped_count_ = 0;
  bool is_stopping_ = false;
};

TEST_F(SlowWatcherTest, FlappingLinkStallsTheOtherRanksOnlyAtFirst) {
  EXPECT_GE(measure_rate_share([&] { flap_link(slow_node_, 1s, 10); }), kMinRateShare);
}

TEST_F(SlowWatcherTest, RepeatedLapsesStallTheOtherRanksOnce) {
  EXPECT_GE(measure_rate_share([&] { flap_link(slow_node_, 5s, 3); }), kMinRateShare);
}

TEST_F(SlowWatcherTest, SlowLinkDelaysTheOtherRanksOnlyAtFirst) {
  const auto limit_link = [&] {
    network_.get_options().bytes_per_second_by_receiver[slow_node_.get_host()] = 4000;
    simulator_.run_for(20s);
    network_.get_options().bytes_per_second_by_receiver.clear();
  };
  EXPECT_GE(measure_rate_share(limit_link), kMinRateShare);
}

TEST(WatcherDelaysTest, NamesAWatcherAfterTwoSecondsOfSlowAnswers) {
  constexpr Duration kLatency = 200ms;
  const cluster::ClusterView view;
  WatcherDelays delays;
  for (TimePoint time; time < TimePoint(2s); time += kLatency) {
    EXPECT_THAT(delays.list_slow_watchers(view, 2), testing::IsEmpty());
    delays.record_announcement({{1, 1ms}, {2, kLatency}}, view, time, time + kLatency);
  }
  EXPECT_THAT(delays.list_slow_watchers(view, 2), testing::ElementsAre(2));
}

TEST_F(SlowWatcherTest, RoleLeavesAMetanodeWhoseLinkFlaps) {
  // The detection takes two outages, and the node then stalls the others for 2 s as a watcher.
  flap_link(metanode_, 1s, 5);
  EXPECT_GE(measure_rate_share([&] { flap_link(metanode_, 1s, 5); }), kMinRateShare);
  EXPECT_EQ(simulator_.get_counter_total("metanode_move_count"), 1);
}

TEST_F(SlowWatcherTest, RoleStaysBesideAFlappingLeader) {
  SimulatedProcess& leader = get_leader();
  for (int index = 0; index < 4; ++index) {
    network_.isolate(leader.get_host());
    simulator_.run_for(1s);
    network_.heal_all();
    simulator_.run_for(1s);
  }
  EXPECT_EQ(simulator_.get_counter_total("metanode_link_outage_count"), 0);
}

TEST_F(SlowWatcherTest, BrokenLinkToTheMetanodeFailsNoCall) {
  network_.partition(slow_node_.get_host(), metanode_.get_host());
  simulator_.run_for(70s);
  EXPECT_EQ(simulator_.get_counter_total("committed_lapse_count"), 2);
}

TEST_F(SlowWatcherTest, FlappingLinkOfTheMetanodeSuspendsNoSize) {
  flap_link(metanode_, 1s, 4);
  EXPECT_EQ(simulator_.get_counter_total("slow_watcher_marker_count"), 0);
}

}  // namespace
}  // namespace gyrefs::fs
