// Equal calls by all ranks of a job cost a number of messages that is linear in the number of calls.

#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "file_system_fixture.h"
#include "simulation/kernel_sizes.h"

namespace gyrefs::fs {
namespace {

// Every node has the file open for reading and writing.
class CollectiveCallTest : public FileSystemFixture {
 protected:
  static constexpr uint64_t kNodeCount = 200;
  static constexpr uint64_t kRecordSize = 100;

  using RankCall = std::function<Task<Status>(FileSystem&, FileHandle, uint64_t rank)>;

  CollectiveCallTest() : FileSystemFixture(/*expulsion_timeout=*/10min) {
    while (nodes_.size() < kNodeCount)
      nodes_.emplace_back(simulator_.add_process(fmt::format("node-{}", nodes_.size())));
    for (TestNode& node : nodes_) {
      node.get_node().set_kernel_cache_listener(&kernels_.emplace_back(simulator_, node.get_process()));
      node.get_handle(inode_);
    }
    // A node calls only the members of its view.
    simulator_.run_for(2s);
  }
  void TearDown() override {
    for (TestNode& node : nodes_) node.get_process().crash();
  }

  static Task<Status> write_record(FileSystem& fs, FileHandle file, uint64_t rank) {
    return fs.write(file, rank * kRecordSize, Buffer::allocate_zeroed(kRecordSize));
  }
  static Task<Status> append_record(FileSystem& fs, FileHandle file, uint64_t) {
    co_return (co_await fs.append(file, Buffer::allocate_zeroed(kRecordSize))).status();
  }
  static Task<Status> report_stall(FileSystem& fs, FileHandle file, uint64_t) {
    return fs.report_stalled_change(file.inode);
  }

  static RankCall make_attribute_call(AttributeChanges changes) {
    return [changes](FileSystem& fs, FileHandle file, uint64_t) -> Task<Status> {
      co_return (co_await fs.set_attributes(file.inode, changes)).status();
    };
  }

  void start_call(uint64_t rank, const RankCall& call) {
    TestNode& node = nodes_[rank % kNodeCount];
    results_.push_back(node.start(
        [call, rank, file = node.get_handle(inode_)](FileSystem& fs) { return call(fs, file, rank); }));
  }
  void start_calls(uint64_t rank_count, const RankCall& call) {
    for (uint64_t rank = 0; rank < rank_count; ++rank) start_call(rank, call);
  }
  // Returns the frames of all processes, for each call, from now until every started call has succeeded and
  // no size is suspended.
  uint64_t measure_frames_per_call() {
    const uint64_t initial_count = network_.get_frame_count();
    for (const auto& result : results_) {
      wait_until([&] { return result->has_value(); });
      EXPECT_OK(result->value());
    }
    for (const KernelSizes& kernel : kernels_) wait_until([&] { return !kernel.is_suspended(inode_); });
    const uint64_t frame_count = network_.get_frame_count() - initial_count;
    RecordProperty("frames_per_call", std::to_string(frame_count / results_.size()));
    return frame_count / std::exchange(results_, {}).size();
  }
  // Starts the calls and their reports as the FUSE adapter does, while no node has a link.
  void start_calls_during_outage(uint64_t rank_count, const RankCall& call) {
    for (const TestNode& node : nodes_) network_.isolate(node.get_host());
    start_calls(rank_count, call);
    simulator_.run_for(28s);
    start_calls(kNodeCount, report_stall);
    simulator_.run_for(17s);
    network_.heal_all();
  }
  void partition_from_disks(const TestNode& node) {
    for (const SimulatedProcess* server : cluster_.block_servers)
      network_.partition_one_way(node.get_host(), server->get_host());
  }

  SimulatedNetwork& network_ = simulator_.get_network();
  const InodeId inode_ = nodes_[0].create_file("file");
  std::deque<KernelSizes> kernels_;
  std::vector<std::shared_ptr<std::optional<Status>>> results_;
};

TEST_F(CollectiveCallTest, WritesAcrossAnOutageCostLinearMessages) {
  start_calls_during_outage(2 * kNodeCount, write_record);
  EXPECT_LE(measure_frames_per_call(), 200);
}

TEST_F(CollectiveCallTest, AppendsAcrossAnOutageCostLinearMessages) {
  start_calls_during_outage(2 * kNodeCount, append_record);
  EXPECT_LE(measure_frames_per_call(), 200);
}

TEST_F(CollectiveCallTest, StallReportsThatStartInTurnShareTheirNotices) {
  for (uint64_t rank = 0; rank < kNodeCount; ++rank) {
    start_call(rank, report_stall);
    simulator_.run_for(5ms);
  }
  measure_frames_per_call();
  EXPECT_LE(simulator_.get_counter_total("stall_broadcast_count"), 1s / ReportBatcher::kMinInterval + 2);
}

TEST_F(CollectiveCallTest, TruncationsToOneSizeCostLinearMessages) {
  for (const uint64_t size : {kMiB, kMiB, uint64_t{0}, uint64_t{0}}) {
    start_calls(2 * kNodeCount, make_attribute_call({.size = size}));
    EXPECT_LE(measure_frames_per_call(), 50) << size;
    for (KernelSizes& kernel : kernels_) EXPECT_EQ(kernel.get_version(inode_).size, size);
  }
}

TEST_F(CollectiveCallTest, TruncationsAcrossAnOutageCostLinearMessages) {
  start_calls_during_outage(2 * kNodeCount, make_attribute_call({.size = kMiB}));
  EXPECT_LE(measure_frames_per_call(), 200);
}

TEST_F(CollectiveCallTest, UpdatesOfTheTimesCostLinearMessages) {
  start_calls(2 * kNodeCount, make_attribute_call({.access_time = AttributeChanges::kCurrentTime,
                                                   .modification_time = AttributeChanges::kCurrentTime}));
  EXPECT_LE(measure_frames_per_call(), 50);
}

// An expected failure: each call moves the metanode role, and notifies all holders of the open token.
TEST_F(CollectiveCallTest, ChangesOfTheOwnerCostLinearMessages) {
  start_calls(kNodeCount / 4, make_attribute_call({.user_id = 7}));
  const uint64_t frame_count = measure_frames_per_call();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(frame_count, 100), "frame_count");
}

TEST_F(CollectiveCallTest, RenamesOntoOneNameTakeLinearAttempts) {
  for (const bool has_directory_for_each_rank : {false, true}) {
    std::vector<InodeId> directories(kNodeCount, kRootInode);
    for (uint64_t rank = 0; rank < kNodeCount; ++rank) {
      const std::string name = std::to_string(rank);
      const auto create_inode = [&](uint32_t mode) {
        return nodes_[rank].run(
            [&](FileSystem& fs) { return fs.create(directories[rank], name, {.mode = mode}); });
      };
      if (has_directory_for_each_rank) directories[rank] = create_inode(S_IFDIR).value().inode;
      ASSERT_OK(create_inode(S_IFREG));
    }
    const uint64_t initial_count = simulator_.get_counter_total("directory_attempt_count");
    start_calls(kNodeCount, [directories](FileSystem& fs, FileHandle, uint64_t rank) {
      return fs.rename(directories[rank], std::to_string(rank), kRootInode, "latest", RenameMode::kReplace);
    });
    EXPECT_LE(measure_frames_per_call(), 200);
    EXPECT_LE(simulator_.get_counter_total("directory_attempt_count") - initial_count, 5 * kNodeCount);
  }
}

// The first node is the coordinator of the reports.
class StallReportTest : public CollectiveCallTest {
 protected:
  // Starts a write that cannot become durable, and its report.
  void report_stalled_write() {
    writer_.write(inode_, 0, "x");
    partition_from_disks(writer_);
    writer_.start([file = writer_.get_handle(inode_)](FileSystem& fs) { return write_record(fs, file, 1); });
    simulator_.run_for(100ms);
    start_call(kNodeCount - 1, report_stall);
  }
  size_t count_suspended_kernels() const {
    return std::ranges::count_if(kernels_,
                                 [&](const KernelSizes& kernel) { return kernel.is_suspended(inode_); });
  }

  TestNode& writer_ = nodes_.back();
};

TEST_F(StallReportTest, ReturnsOnlyAfterEveryHolderHasSuspendedItsSize) {
  report_stalled_write();
  wait_until([&] { return results_[0]->has_value(); });
  EXPECT_EQ(count_suspended_kernels(), kNodeCount);
}

TEST_F(StallReportTest, ReachesTheHoldersIfTheCoordinatorIsPaused) {
  report_stalled_write();
  nodes_[0].get_process().pause();
  simulator_.run_for(2500ms);
  EXPECT_EQ(count_suspended_kernels(), kNodeCount - 1);
  EXPECT_FALSE(results_[0]->has_value());
}

TEST_F(StallReportTest, PassesManySilentCoordinatorsBeforeTheirLeasesEnd) {
  constexpr size_t kPausedCount = 6;
  // The delay of the failover is 1/16 of this.
  simulator_.get_config().operation_timeout = 8s;
  report_stalled_write();
  for (size_t index = 0; index < kPausedCount; ++index) nodes_[index].get_process().pause();
  simulator_.run_for(2800ms);
  EXPECT_EQ(count_suspended_kernels(), kNodeCount - kPausedCount);
}

TEST_F(StallReportTest, IsNotDelayedByAnEarlierReportThatWaitsForASilentHolder) {
  writer_.write(inode_, 0, "x");
  nodes_[kNodeCount - 2].get_process().pause();
  start_call(1, report_stall);
  simulator_.run_for(200ms);
  const uint64_t initial_count = simulator_.get_counter_total("stall_broadcast_count");
  start_call(2, report_stall);
  simulator_.run_for(100ms);
  EXPECT_EQ(simulator_.get_counter_total("stall_broadcast_count"), initial_count + 1);
  EXPECT_FALSE(results_[0]->has_value());
}

}  // namespace
}  // namespace gyrefs::fs
