// The serial round trips of an append, with and without nodes that tail the file.

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

// Only messages take virtual time, so a latency divided by kRoundTrip counts serial round trips.
class AppendPipelineTest : public FileSystemFixture {
 protected:
  static constexpr Duration kRoundTrip = 3ms;
  static constexpr uint64_t kRecordSize = 64;
  static constexpr size_t kAppenderCount = 12;

  AppendPipelineTest() {
    // A change of the mode moves the metanode role.
    EXPECT_OK(metanode_.run([&](FileSystem& fs) { return fs.set_attributes(log_, {.mode = 0600}); }));
    metanode_.get_handle(log_, OpenMode::kUnreadable);
    auto& options = simulator_.get_network().get_options();
    options.minimum_latency = options.maximum_latency = kRoundTrip / 2;
    for (SimulatedDisk* disk : cluster_.disks)
      disk->get_options().minimum_latency = disk->get_options().maximum_latency = 1us;
  }

  void TearDown() override {
    is_stopping_ = true;
    wait_until([&] { return loop_count_ == 0; });
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  Task<> run_appends(TestNode& node, FileHandle file) {
    Runtime& runtime = node.get_process();
    while (!is_stopping_) {
      co_await runtime.sleep_for(simulator_.get_random_duration({}, max_pause_));
      const TimePoint start_time = runtime.get_time();
      EXPECT_OK(co_await node.get_node().run([file](FileSystem& fs) {
        return fs.append(file, Buffer::copy_from(std::string(kRecordSize, 'r')));
      }));
      total_latency_ += runtime.get_time() - start_time;
      ++append_count_;
    }
    --loop_count_;
  }

  // With `reads_beyond_end`, it reads as tail does. Otherwise it reads up to the size from a stat.
  Task<> run_monitor(TestNode& node, FileHandle file, bool reads_beyond_end) {
    for (uint64_t offset = 0; !is_stopping_; co_await node.get_process().sleep_for(10ms)) {
      const auto attributes =
          co_await node.get_node().run([&](FileSystem& fs) { return fs.get_attributes(log_); });
      const uint64_t size = reads_beyond_end ? kMiB : attributes.value().size - offset;
      const auto data =
          co_await node.get_node().run([&](FileSystem& fs) { return fs.read(file, offset, size); });
      offset += get_total_size(data.value());
      EXPECT_GE(offset, attributes->size);
      EXPECT_EQ(offset % kRecordSize, 0);
    }
    --loop_count_;
  }

  void start_appenders() {
    for (size_t index = 0; index < kAppenderCount; ++index) {
      TestNode& node = nodes_.emplace_back(simulator_.add_process(fmt::format("appender-{}", index)));
      ++loop_count_;
      node.get_process().spawn(run_appends(node, node.get_handle(log_, OpenMode::kUnreadable)));
    }
  }

  void start_monitor(TestNode& node, bool reads_beyond_end) {
    ++loop_count_;
    node.get_process().spawn(run_monitor(node, node.get_handle(log_), reads_beyond_end));
  }

  // Returns the mean for an append in the steady state.
  double measure_round_trips() {
    simulator_.run_for(2s);
    total_latency_ = {};
    append_count_ = 0;
    simulator_.run_for(1s);
    const double round_trip_count = 1.0 * total_latency_ / kRoundTrip / static_cast<double>(append_count_);
    RecordProperty("round_trip_count", std::to_string(round_trip_count));
    return round_trip_count;
  }

  TestNode& metanode_ = nodes_[0];
  TestNode& first_node_ = nodes_[1];
  TestNode& second_node_ = nodes_[2];
  const InodeId log_ = metanode_.create_file("log");
  Duration max_pause_ = 20ms;
  Duration total_latency_{};
  uint64_t append_count_ = 0;
  uint64_t loop_count_ = 0;
  bool is_stopping_ = false;
};

TEST_F(AppendPipelineTest, AppendDoesNotWaitForTheCommitOfAnotherNode) {
  start_appenders();
  EXPECT_LT(measure_round_trips(), 2.2);
}

TEST_F(AppendPipelineTest, RelaysNeedAHighRateBesidesALargeBatch) {
  simulator_.get_config().append_relay_threshold = 4;
  max_pause_ = 4s;
  start_appenders();
  const auto count_relayed_appends_after_stall = [&] {
    metanode_.get_process().pause();
    simulator_.run_for(2s);
    metanode_.get_process().resume();
    simulator_.run_for(2s);
    return simulator_.get_counter_total("relayed_append_count");
  };
  EXPECT_EQ(count_relayed_appends_after_stall(), 0);
  max_pause_ = 20ms;
  simulator_.run_for(4s);
  count_relayed_appends_after_stall();
  EXPECT_GT(simulator_.get_counter_total("relayed_append_count"), 0);
}

TEST_F(AppendPipelineTest, SaturatedMetanodeUsesRelaysAlsoAfterTheyHaveRemovedItsLoad) {
  simulator_.get_config().append_relay_threshold = 6;
  max_pause_ = 200ms;
  start_appenders();
  const auto measure_relayed_fraction = [&](double utilization) {
    for (TestNode& node : nodes_) node.get_process().set_external_cpu_load({.utilization = utilization});
    simulator_.run_for(2500ms);
    const uint64_t relayed_count = simulator_.get_counter_total("relayed_append_count");
    append_count_ = 0;
    simulator_.run_for(1s);
    return static_cast<double>(simulator_.get_counter_total("relayed_append_count") - relayed_count) /
           static_cast<double>(append_count_);
  };
  EXPECT_EQ(measure_relayed_fraction(0), 0);
  EXPECT_GT(measure_relayed_fraction(0.8), 0.9);
  EXPECT_GT(measure_relayed_fraction(0), 0.9);
  max_pause_ = 800ms;
  simulator_.run_for(1s);
  EXPECT_EQ(measure_relayed_fraction(0), 0);
}

// All nodes form one group, whose relay is metanode_.
TEST_F(AppendPipelineTest, RelayOfASmallClusterWaitsBrieflyForItsNextBatch) {
  simulator_.get_config().append_relay_threshold = 1;
  EXPECT_OK(first_node_.run([&](FileSystem& fs) { return fs.set_attributes(log_, {.mode = 0644}); }));
  first_node_.get_handle(log_, OpenMode::kUnreadable);
  start_appenders();
  EXPECT_LT(measure_round_trips(), 3.4);
  EXPECT_GT(simulator_.get_counter_total("relayed_append_count"), append_count_);
}

// All nodes form one group, whose first node is metanode_.
TEST_F(AppendPipelineTest, OverloadedRelayIsReplacedByTheMostIdleSenderWithoutStolenTime) {
  simulator_.get_config().append_relay_threshold = 1;
  EXPECT_OK(first_node_.run([&](FileSystem& fs) { return fs.set_attributes(log_, {.mode = 0644}); }));
  first_node_.get_handle(log_, OpenMode::kUnreadable);
  max_pause_ = 200ms;
  start_appenders();
  const auto list_relays = [&] {
    const auto count_batches = [](TestNode& node) {
      return node.get_process().get_metrics().get_histogram("append_forwarding_latency").get_count();
    };
    simulator_.run_for(12s);
    std::vector<uint64_t> counts;
    counts.reserve(nodes_.size());
    for (TestNode& node : nodes_) counts.push_back(count_batches(node));
    simulator_.run_for(200ms);
    std::vector<size_t> indexes;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (count_batches(nodes_[index]) > counts[index]) indexes.push_back(index);
    }
    return indexes;
  };
  const CpuLoad stolen_load{.core_count = 16, .utilization = 0.3, .stolen_fraction = 0.3};
  nodes_[5].get_process().set_external_cpu_load(stolen_load);
  nodes_[6].get_process().set_external_cpu_load({.core_count = 4});
  nodes_[7].get_process().set_external_cpu_load({.core_count = 2});
  EXPECT_THAT(list_relays(), testing::ElementsAre(0));
  nodes_[0].get_process().set_external_cpu_load({.utilization = 1, .stolen_fraction = 0.5});
  simulator_.run_for(1s);
  nodes_[0].get_process().set_external_cpu_load({});
  EXPECT_THAT(list_relays(), testing::ElementsAre(0));
  nodes_[0].get_process().set_external_cpu_load(stolen_load);
  EXPECT_THAT(list_relays(), testing::ElementsAre(6));
  nodes_[6].get_process().set_external_cpu_load({.core_count = 4, .utilization = 1});
  EXPECT_THAT(list_relays(), testing::ElementsAre(7));
  nodes_[7].get_process().set_external_cpu_load({.core_count = 2, .utilization = 0.5});
  EXPECT_THAT(list_relays(), testing::ElementsAre(7));
  EXPECT_EQ(simulator_.get_counter_total("append_relay_move_count"), 2);
}

TEST_F(AppendPipelineTest, OneMonitorAddsNoRoundTrip) {
  start_appenders();
  start_monitor(first_node_, false);
  EXPECT_LT(measure_round_trips(), 2.2);
}

TEST_F(AppendPipelineTest, OneMonitorThatReadsBeyondTheEndAddsNoRoundTrip) {
  start_appenders();
  start_monitor(first_node_, true);
  EXPECT_LT(measure_round_trips(), 2.2);
}

TEST_F(AppendPipelineTest, RoleStaysWithTwoMonitors) {
  start_appenders();
  start_monitor(first_node_, false);
  start_monitor(second_node_, true);
  EXPECT_LT(measure_round_trips(), 5);
  EXPECT_EQ(simulator_.get_counter_total("metanode_move_count"), 0);
}

TEST_F(AppendPipelineTest, RoleMovesToTheMonitorIfEveryNodeIsSaturated) {
  start_appenders();
  for (TestNode& node : nodes_) node.get_process().set_external_cpu_load({.utilization = 1});
  start_monitor(first_node_, false);
  EXPECT_LT(measure_round_trips(), 2.2);
  simulator_.run_for(5s);
  EXPECT_EQ(simulator_.get_counter_total("metanode_move_count"), 1);
}

TEST_F(AppendPipelineTest, RoleGoesToTheMonitorAndStaysThereAlthoughTheAppendersAreLessBusy) {
  max_pause_ = 200ms;
  start_appenders();
  for (TestNode& node : nodes_) node.get_process().set_external_cpu_load({.utilization = 0.1});
  metanode_.get_process().set_external_cpu_load({.utilization = 0.5});
  first_node_.get_process().set_external_cpu_load({.utilization = 0.7});
  start_monitor(first_node_, false);
  simulator_.run_for(kRoleHoldDuration + 20s);
  EXPECT_LT(measure_round_trips(), 2.2);
  EXPECT_EQ(simulator_.get_counter_total("metanode_move_count"), 1);
}

TEST_F(AppendPipelineTest, RoleDoesNotMoveToADistantMonitor) {
  start_appenders();
  start_monitor(first_node_, false);
  // The monitor's messages leave only every 20 ms.
  for (int count = 0; count < 150; ++count) {
    simulator_.get_network().partition_one_way(first_node_.get_host(), metanode_.get_host());
    simulator_.run_for(20ms);
    simulator_.get_network().heal_all();
    simulator_.run_for(kRoundTrip * 2 / 3);
  }
  EXPECT_GT(simulator_.get_counter_total("metanode_load_query_count"), 0);
  EXPECT_EQ(simulator_.get_counter_total("metanode_move_count"), 0);
  wait_until([&] { return simulator_.get_counter_total("metanode_move_count") == 1; });
}

TEST_F(AppendPipelineTest, RoleDoesNotMoveToABusyMonitor) {
  first_node_.get_process().set_external_cpu_load({.utilization = 0.9});
  start_appenders();
  start_monitor(first_node_, false);
  simulator_.run_for(3s);
  EXPECT_GT(simulator_.get_counter_total("metanode_load_query_count"), 0);
  EXPECT_EQ(simulator_.get_counter_total("metanode_move_count"), 0);
}

}  // namespace
}  // namespace gyrefs::fs
