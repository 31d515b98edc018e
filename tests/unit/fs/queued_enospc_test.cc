// The kernel sends the extending writes of a file one at a time, so their waits for ENOSPC add up.
#include "capacity_cluster.h"

namespace gyrefs::fs {
namespace {

class QueuedEnospcTest : public testing::Test {
 protected:
  static constexpr uint64_t kWriteSize = 256 * kKiB;

  ~QueuedEnospcTest() override { is_obsolete_->set(); }

  Status prepare_write(uint64_t index) {
    return node_.run(
        [&](FileSystem& fs) { return fs.prepare_write(handle_, index * kWriteSize, data_, is_obsolete_); });
  }
  Status run_write(uint64_t index) {
    return node_.run([&](FileSystem& fs) { return fs.write(handle_, index * kWriteSize, data_); });
  }
  uint64_t get_round_count() { return simulator_.get_counter_total("probe_space_reclamation"); }

  CapacityCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  TestNode& node_ = cluster_.get_node();
  const FileHandle handle_ = node_.get_handle(cluster_.create_file().inode);
  const Buffer data_ = Buffer::allocate_zeroed(kWriteSize);
  const std::shared_ptr<Event> is_obsolete_ = std::make_shared<Event>();
};

TEST_F(QueuedEnospcTest, QueuedWritesShareOneReclamation) {
  constexpr uint64_t kRankCount = 32;
  cluster_.fill_free_space();
  for (uint64_t rank = 0; rank < kRankCount; ++rank) EXPECT_ERROR(ENOSPC, prepare_write(rank));
  const uint64_t initial_count = get_round_count();
  EXPECT_ERROR(ENOSPC, run_write(0));
  const uint64_t round_count = get_round_count();
  EXPECT_GT(round_count, initial_count);
  for (uint64_t rank = 1; rank < kRankCount; ++rank) EXPECT_ERROR(ENOSPC, run_write(rank));
  EXPECT_EQ(get_round_count(), round_count);
  // The repetition of a write is another call.
  EXPECT_ERROR(ENOSPC, run_write(1));
  EXPECT_GT(get_round_count(), round_count);
}

TEST_F(QueuedEnospcTest, WriteAfterATruncationGetsItsSpace) {
  TestNode& other_node = cluster_.get_node(1);
  const InodeId inode = other_node.create_file("removed");
  other_node.write(inode, 0, std::string(4 * kMiB, 'r'));
  cluster_.fill_free_space();
  EXPECT_ERROR(ENOSPC, run_write(0));
  ASSERT_OK(other_node.truncate_file(inode, 0));
  EXPECT_ERROR(ENOSPC, prepare_write(0));
  EXPECT_OK(run_write(0));
}

TEST_F(QueuedEnospcTest, ReclamationRepeatsNoReleaseOfAPreparedPayload) {
  constexpr uint64_t kPreparedCount = 32;
  for (uint64_t rank = 0; rank < kPreparedCount; ++rank) ASSERT_OK(prepare_write(rank));
  cluster_.fill_free_space();
  const auto count_frames = [&] {
    const uint64_t initial_count = simulator_.get_network().get_frame_count();
    EXPECT_ERROR(ENOSPC, run_write(kPreparedCount));
    return simulator_.get_network().get_frame_count() - initial_count;
  };
  simulator_.run_until([] { return false; }, 10s);
  const uint64_t frame_count = count_frames();
  for (uint64_t rank = 0; rank < kPreparedCount; ++rank) ASSERT_OK(run_write(rank));
  count_frames();
  simulator_.run_until([] { return false; }, 10s);
  EXPECT_LE(frame_count, count_frames() + 4);
}

}  // namespace
}  // namespace gyrefs::fs
