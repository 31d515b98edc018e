// A command for a snapshot or a quota limit takes effect at most once (I8), and not after its failure (I14).

#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "fs/snapshot/snapshot_admin.h"
#include "simulation/quota_commands.h"
#include "snapshot_fixture.h"

namespace gyrefs::fs {
namespace {

class LeaderCommandTest : public SnapshotFixture {
 protected:
  static constexpr Account kAccount{AccountKind::kUser, 7};

  static auto make_limit_change(uint64_t inode_limit, uint64_t request_id) {
    proto::SetQuotaRequest request;
    serialize_usage(kAccount, {}, *request.mutable_account());
    request.mutable_limits()->mutable_inodes()->set_hard(inode_limit);
    request.set_request_id(request_id);
    return [request](FileSystem& fs) { return fs.get_quota_admin().set_quota(request); };
  }
  uint64_t get_inode_limit() {
    const auto report = administrator_.run(
        [](FileSystem& fs) { return fs.get_quota_admin().report_accounts(kRootInode, {kAccount}); });
    return report.value().entries.at(0).limits.inodes().hard();
  }
  std::vector<cluster::Snapshot> fetch_snapshots() {
    return administrator_.run([](FileSystem& fs) { return fs.get_snapshot_admin().fetch_snapshots(); })
        .value();
  }
  void expect_timeout(const std::function<Task<Status>(FileSystem&)>& command, Duration timeout = 200ms) {
    SimulatedProcess& process = administrator_.get_process();
    EXPECT_TRUE(
        has_error(process.run(administrator_.get_node().run(command, process.get_time() + timeout)), EIO));
  }
  // The leader receives `command` after its timeout.
  void expect_timeout_at_paused_leader(const std::function<Task<Status>(FileSystem&)>& command) {
    SimulatedProcess& leader = get_leader();
    leader.pause();
    expect_timeout(command);
    leader.resume();
    simulator_.run_for(10s);
  }
  void restart_managers() {
    for (SimulatedProcess* manager : cluster_.managers) manager->crash();
    for (SimulatedProcess* manager : cluster_.managers) manager->restart();
    simulator_.run_for(20s);
  }
};

TEST_F(LeaderCommandTest, FailedCreationHasNoLaterEffect) {
  // Lets the leader get the view with all nodes.
  simulator_.run_for(1s);
  reader_.get_process().pause();
  expect_timeout([](FileSystem& fs) { return create_snapshot(fs, kRootInode, "s"); });
  EXPECT_THAT(fetch_snapshots(), testing::IsEmpty());
  reader_.get_process().resume();
  simulator_.run_for(10s);
  EXPECT_THAT(fetch_snapshots(), testing::IsEmpty());
}

TEST_F(LeaderCommandTest, EntryThatIsAddedDuringACreationHidesNoSnapshot) {
  simulator_.run_for(1s);
  reader_.get_process().pause();
  const auto creation = start_creation(administrator_, "s");
  simulator_.run_for(200ms);
  create_inode(writer_, kRootInode, ".snapshots", S_IFDIR);
  reader_.get_process().resume();
  EXPECT_TRUE(has_error(wait_for_status(creation), ENOTEMPTY));
}

TEST_F(LeaderCommandTest, FailedDeletionHasNoLaterEffect) {
  ASSERT_OK(take_snapshot("s"));
  expect_timeout_at_paused_leader([](FileSystem& fs) { return delete_snapshot(fs, "s"); });
  EXPECT_OK(find_path(reader_, ".snapshots/s"));
}

TEST_F(LeaderCommandTest, FailedLimitChangeHasNoLaterEffect) {
  ASSERT_OK(administrator_.run(make_limit_change(10, /*request_id=*/1)));
  expect_timeout_at_paused_leader(make_limit_change(20, /*request_id=*/2));
  EXPECT_EQ(get_inode_limit(), 10);
}

TEST_F(LeaderCommandTest, ListWaitsForAdmittedCommand) {
  ASSERT_OK(take_snapshot("s"));
  for (SimulatedProcess* server : cluster_.block_servers) server->pause();
  expect_timeout([](FileSystem& fs) { return delete_snapshot(fs, "s"); });
  const auto snapshots =
      administrator_.start([](FileSystem& fs) { return fs.get_snapshot_admin().fetch_snapshots(); });
  simulator_.run_for(100ms);
  for (SimulatedProcess* server : cluster_.block_servers) server->resume();
  wait_until([&] { return snapshots->has_value(); });
  EXPECT_TRUE(std::ranges::none_of(snapshots->value().value(), &cluster::Snapshot::is_ready));
}

TEST_F(LeaderCommandTest, RepeatedLimitChangeDoesNotUndoALaterOne) {
  ASSERT_OK(administrator_.run(make_limit_change(10, /*request_id=*/1)));
  ASSERT_OK(writer_.run(make_limit_change(20, /*request_id=*/2)));
  restart_managers();
  EXPECT_OK(administrator_.run(make_limit_change(10, /*request_id=*/1)));
  EXPECT_EQ(get_inode_limit(), 20);
}

// An open bug: the catalog stores the ids of only 256 commands.
TEST_F(LeaderCommandTest, RepeatedLimitChangeDoesNotUndoManyLaterOnes) {
  ASSERT_OK(administrator_.run(make_limit_change(10, /*request_id=*/1)));
  for (uint64_t request_id = 2; request_id < 300; ++request_id)
    ASSERT_OK(writer_.run(make_limit_change(1000 + request_id, request_id)));
  EXPECT_OK(administrator_.run(make_limit_change(10, /*request_id=*/1)));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_inode_limit(), 1299), "get_inode_limit");
}

TEST_F(LeaderCommandTest, RepeatedCreationDoesNotUndoADeletion) {
  const auto create = [](FileSystem& fs) { return create_snapshot(fs, kRootInode, "s"); };
  ASSERT_OK(administrator_.run(create));
  remove_snapshot("s");
  restart_managers();
  EXPECT_OK(administrator_.run(create));
  EXPECT_THAT(fetch_snapshots(), testing::IsEmpty());
}

}  // namespace
}  // namespace gyrefs::fs
