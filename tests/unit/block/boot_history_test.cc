#include "block/server/boot_history.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace gyrefs::block {
namespace {

// `source` has slot 0, and `peer` has slot 1 and a record of its first boot.
class PredecessorHistoryTest : public testing::Test {
 protected:
  static constexpr uint64_t kTimeoutTime = 100;

  PredecessorHistoryTest() {
    source.mutable_boot_numbers()->Resize(3, 0);
    peer = successor = source;
    peer.set_slot(1);
    successor.set_term(1);
    successor.set_integrity(proto::ReplicaState::INCOMING);
    start_boot(successor, uint64_t{1} << kTermShift | 1);
    start_boot(source, 1);
    store_peer_record(peer, source);
  }

  static void start_boot(proto::ReplicaState& state, uint64_t boot_number) {
    state.set_boot_numbers(0, boot_number);
    append_boot_record(state);
  }
  proto::BootRecord& get_last_record() { return *source.mutable_boot_history()->rbegin(); }
  void copy_after_timeout() {
    start_boot(source, 2);
    get_last_record().set_last_timeout_time(kTimeoutTime);
    ASSERT_TRUE(inherit_boot_history(successor, source));
  }
  bool is_loss_proved() const { return proves_predecessor_loss(successor, peer.peer_records(0)); }

  proto::ReplicaState source;
  proto::ReplicaState peer;
  proto::ReplicaState successor;
};

TEST_F(PredecessorHistoryTest, HistoryWithoutATimeoutIsNotStored) {
  EXPECT_FALSE(inherit_boot_history(successor, source));
  EXPECT_FALSE(is_loss_proved());
}

TEST_F(PredecessorHistoryTest, RecordsFromBeforeAndAfterTheCopyProveNothing) {
  copy_after_timeout();
  EXPECT_FALSE(is_loss_proved());
  get_last_record().set_change_count(1);
  ASSERT_TRUE(store_peer_record(peer, source));
  EXPECT_FALSE(is_loss_proved());
  start_boot(source, 3);
  ASSERT_TRUE(store_peer_record(peer, source));
  EXPECT_FALSE(is_loss_proved());
}

TEST_F(PredecessorHistoryTest, SourceThatIsZeroedAfterTheCopyProvesNothing) {
  copy_after_timeout();
  source.clear_boot_history();
  source.set_integrity(proto::ReplicaState::EMPTY);
  start_boot(source, 3);
  ASSERT_TRUE(store_peer_record(peer, source));
  EXPECT_FALSE(is_loss_proved());
}

// An open bug: the restored source has a last_timeout_time of 0, so its record seems older than the copy.
TEST_F(PredecessorHistoryTest, SourceThatIsRestoredAfterTheCopyProvesNothing) {
  const proto::ReplicaState snapshot = source;
  copy_after_timeout();
  source = snapshot;
  start_boot(source, 3);
  ASSERT_TRUE(store_peer_record(peer, source));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_loss_proved()), "is_loss_proved");
}

TEST_F(PredecessorHistoryTest, RestoreBeforeTheCopyLeavesTheSameStatesAsOneAfterIt) {
  const auto initial_states = std::tuple(source, peer, successor);
  const auto run_boots = [&](bool is_copy_first) {
    std::tie(source, peer, successor) = initial_states;
    for (const bool is_copy : {is_copy_first, !is_copy_first}) {
      source = std::get<0>(initial_states);
      if (is_copy) {
        copy_after_timeout();
      } else {
        start_boot(source, 3);
        store_peer_record(peer, source);
      }
    }
    return std::pair(peer.SerializeAsString(), successor.SerializeAsString());
  };
  EXPECT_EQ(run_boots(/*is_copy_first=*/true), run_boots(/*is_copy_first=*/false));
  // In the second order, the restore has undone a boot, which may have acknowledged writes.
  EXPECT_TRUE(is_loss_proved());
}

TEST_F(PredecessorHistoryTest, PeerKeepsItsProofUntilTheSuccessorHasReportedTheLoss) {
  peer.mutable_peer_records(0)->set_change_count(1);
  copy_after_timeout();
  EXPECT_FALSE(store_peer_record(peer, successor));
  EXPECT_TRUE(is_loss_proved());
  successor.clear_predecessor_history();
  EXPECT_TRUE(store_peer_record(peer, successor));
}

}  // namespace
}  // namespace gyrefs::block
