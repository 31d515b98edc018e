// The creation of a snapshot beside changes and faults.
#include "snapshot_fixture.h"

namespace gyrefs::fs {
namespace {

class SnapshotBarrierTest : public SnapshotFixture {
 protected:
  void TearDown() override { EXPECT_THAT(run_fsck(), testing::IsEmpty()); }

  Status send_round(proto::SnapshotRoundRequest::Action action, Epoch attempt) {
    proto::SnapshotRoundRequest request;
    request.set_action(action);
    request.set_attempt(attempt);
    request.set_gate_timeout(Duration(1s).count());
    cluster::Membership& membership = administrator_.get_instance().get_context().membership;
    return administrator_.get_process()
        .run(membership.call_member<proto::SnapshotRoundReply>(writer_.get_incarnation(), request))
        .status();
  }
  // Two nodes take turns. Each stores the next number in its own file, one by a write and one by a
  // truncation.
  void expect_ordered_snapshots(InodeId first_inode) {
    const InodeId second_file = reader_.create_file("second");
    ASSERT_OK(reader_.truncate_file(second_file, 0));
    const FileHandle first_file = writer_.get_handle(first_inode, OpenMode::kUnreadable);
    simulator_.enable_random_delays();
    uint64_t number = 0;
    for (int index = 0; index < 60; ++index) {
      const auto creation = start_creation(administrator_, "name");
      while (!creation->has_value()) {
        const Buffer byte = Buffer::copy_from("x");
        ASSERT_OK(writer_.run([&](FileSystem& fs) { return fs.write(first_file, number, byte); }));
        ASSERT_OK(reader_.truncate_file(second_file, ++number));
      }
      ASSERT_OK(creation->value());
      const size_t first_size = read_path(administrator_, ".snapshots/name/first").value().size();
      const size_t second_size = read_path(administrator_, ".snapshots/name/second").value().size();
      ASSERT_THAT(first_size, testing::AnyOf(second_size, second_size + 1));
      remove_snapshot("name");
    }
  }

  bool has_snapshot_in_state(cluster::SnapshotState state) const {
    return std::ranges::count(get_view().snapshots.entries, state, &cluster::Snapshot::state) > 0;
  }
};

TEST_F(SnapshotBarrierTest, SnapshotHasNoChangeWithoutTheOnesThatHadReturnedBeforeIt) {
  expect_ordered_snapshots(writer_.create_file("first"));
}

TEST_F(SnapshotBarrierTest, SnapshotHasTheBufferedWritesThatHadReturned) {
  ASSERT_OK(writer_.run([](FileSystem& fs) { return fs.set_attributes(kRootInode, {.is_buffered = true}); }));
  expect_ordered_snapshots(writer_.create_file("first"));
  EXPECT_GT(get_count("buffered_write_count"), 0);
}

TEST_F(SnapshotBarrierTest, GateOpensAtItsTimeoutAndReportsThat) {
  writer_.write(file_, 0, "old");
  ASSERT_OK(send_round(proto::SnapshotRoundRequest::CLOSE, 1));
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(writer_.read_file(file_), "old");
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  writer_.write(file_, 0, "new");
  EXPECT_GT(simulator_.get_time() - start_time, 900ms);
  EXPECT_ERROR(ETIMEDOUT, send_round(proto::SnapshotRoundRequest::OPEN, 1));
}

TEST_F(SnapshotBarrierTest, DelayedRequestDoesNotCloseTheGate) {
  EXPECT_ERROR(ETIMEDOUT, send_round(proto::SnapshotRoundRequest::OPEN, 2));
  EXPECT_ERROR(ETIMEDOUT, send_round(proto::SnapshotRoundRequest::CLOSE, 2));
  EXPECT_ERROR(ETIMEDOUT, send_round(proto::SnapshotRoundRequest::CLOSE, 1));
}

TEST_F(SnapshotBarrierTest, SnapshotHasTheDirtyWriteOfADeadNode) {
  reader_.write(file_, 0, old_data_);
  const Incarnation incarnation = reader_.get_incarnation();
  reader_.get_process().crash();
  wait_until([&] { return get_view().get_state(incarnation) != cluster::MemberState::kActive; });
  // The replay waits for this lock.
  auto inode = writer_.get_process().run(writer_.get_instance().get_owner().lock(file_));
  const auto creation = start_creation(administrator_, "first");
  simulator_.run_for(1s);
  inode = LockedInode();
  ASSERT_OK(wait_for_status(creation));
  EXPECT_EQ(read_path(writer_, ".snapshots/first/file").value(), old_data_);
}

TEST_F(SnapshotBarrierTest, AttemptIsRepeatedIfANodeJoins) {
  reader_.get_process().pause();
  const auto creation = start_creation(administrator_, "first");
  simulator_.run_for(100ms);
  TestNode& joined = nodes_.emplace_back(simulator_.add_process("joined"));
  reader_.get_process().resume();
  ASSERT_OK(wait_for_status(creation));
  EXPECT_EQ(get_count("failed_snapshot_attempt_count"), 1);
  EXPECT_OK(find_path(joined, ".snapshots/first/file"));
}

TEST_F(SnapshotBarrierTest, PausedNodeDelaysTheSnapshotAndNoCall) {
  writer_.write(file_, 0, "old");
  reader_.get_process().pause();
  const auto creation = start_creation(administrator_, "first");
  for (const TimePoint end_time = simulator_.get_time() + 2s; simulator_.get_time() < end_time;
       simulator_.run_for(50ms)) {
    const TimePoint start_time = simulator_.get_time();
    writer_.write(file_, 0, "new");
    EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  }
  EXPECT_FALSE(creation->has_value());
  reader_.get_process().resume();
  EXPECT_OK(wait_for_status(creation));
}

TEST_F(SnapshotBarrierTest, NewLeaderRepeatsACreationAndFinishesADeletion) {
  writer_.write(file_, 0, old_data_);
  const auto creation = start_creation(administrator_, "first");
  wait_until([&] { return has_snapshot_in_state(cluster::SnapshotState::kCreating); });
  SimulatedProcess& first_leader = get_leader();
  first_leader.crash();
  ASSERT_OK(wait_for_status(creation));
  first_leader.restart();
  ASSERT_OK(writer_.truncate_file(file_, 0));
  EXPECT_EQ(read_path(reader_, ".snapshots/first/file").value(), old_data_);
  wait_until([&] { return get_view().snapshots.entries.size() == 1; });
  const auto deletion = administrator_.start([](FileSystem& fs) { return delete_snapshot(fs, "first"); });
  wait_until([&] { return has_snapshot_in_state(cluster::SnapshotState::kDeleting); });
  get_leader().crash();
  EXPECT_OK(wait_for_status(deletion));
  wait_until([&] { return get_view().snapshots.entries.empty(); });
}

}  // namespace
}  // namespace gyrefs::fs
