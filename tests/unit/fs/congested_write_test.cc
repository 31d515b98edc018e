// Many ranks write small records to one file while their reservations congest the metadata areas.

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

class CongestedWriteTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 16;
  static constexpr size_t kRanksPerNode = 24;
  static constexpr size_t kStepCount = 4;
  static constexpr size_t kRecordSize = 4096;
  static constexpr size_t kWriteCount = kNodeCount * kRanksPerNode * kStepCount;

  CongestedWriteTest() {
    for (size_t index = 0; index < kNodeCount; ++index)
      nodes_.emplace_back(simulator_.add_process(fmt::format("node-{}", index)));
  }
  ~CongestedWriteTest() override {
    for (const auto& process : simulator_.get_processes()) process->crash();
  }

  static std::string make_record(size_t index) { return std::string(kRecordSize, static_cast<char>(index)); }

  static Task<Status> run_rank(FileSystem& fs, InodeId checkpoint_id, InodeId log_id, size_t rank) {
    CO_ASSIGN_OR_RETURN(const FileHandle checkpoint, co_await fs.open(checkpoint_id));
    CO_ASSIGN_OR_RETURN(const FileHandle log, co_await fs.open(log_id, OpenMode::kUnreadable));
    for (size_t index = rank; index < kWriteCount; index += kNodeCount * kRanksPerNode) {
      CO_RETURN_IF_ERROR(
          co_await fs.write(checkpoint, index * kRecordSize, Buffer::copy_from(make_record(index))));
      CO_RETURN_IF_ERROR(co_await fs.append(log, Buffer::allocate_zeroed(64)));
    }
    co_return Status();
  }

  Simulator simulator_{1, {.fault_tolerance = 2}};
  SimulatedCluster cluster_{simulator_, 6, 128 * kMiB, 1};
  std::deque<TestNode> nodes_;
};

TEST_F(CongestedWriteTest, WritesArePackedByTheirNodesAndFewReservationsAreRefused) {
  const InodeId checkpoint = nodes_[0].create_file("checkpoint");
  const InodeId log = nodes_[0].create_file("log");
  simulator_.get_network().get_options().maximum_latency = 10ms;
  std::vector<std::shared_ptr<std::optional<Status>>> results;
  results.reserve(kNodeCount * kRanksPerNode);
  for (size_t rank = 0; rank < kNodeCount * kRanksPerNode; ++rank) {
    results.push_back(nodes_[rank / kRanksPerNode].start(
        [=](FileSystem& fs) { return run_rank(fs, checkpoint, log, rank); }));
  }
  const block::VersionedStore& blocks = nodes_[0].get_instance().get_context().blocks;
  ASSERT_TRUE(simulator_.run_until([&] { return blocks.is_congested(); }, 60s));
  for (const auto& result : results) {
    ASSERT_TRUE(simulator_.run_until([&] { return result->has_value(); }, 60s));
    ASSERT_OK(**result);
  }
  EXPECT_LT(simulator_.get_counter_total("metadata_reservation_count"), kWriteCount);
  EXPECT_LT(simulator_.get_counter_total("metadata_reservation_refusal_count"), kWriteCount / 20);
  EXPECT_LT(simulator_.get_counter_total("flush_count"), kWriteCount / 4);
  // A page of the block map would hold only three inline records.
  EXPECT_LT(simulator_.get_counter_total("page_write_count"), kWriteCount / 4);
  std::string expected;
  for (size_t index = 0; index < kWriteCount; ++index) expected += make_record(index);
  EXPECT_TRUE(nodes_[1].try_to_read(checkpoint, {0, expected.size() + 1}).value() == expected);
}

}  // namespace
}  // namespace gyrefs::fs
