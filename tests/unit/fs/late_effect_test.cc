// A change whose call has failed has taken effect before that, or never does (I14).

#include <sys/stat.h>

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

// `metanode_` is the metanode of the root directory and of the file, and `sender_` has a sample of its clock.
class LateEffectTest : public FileSystemFixture {
 protected:
  static constexpr Duration kShortTimeout = 1s;

  LateEffectTest() {
    // A change of the mode moves the metanode role.
    for (const InodeId inode : {kRootInode, inode_})
      EXPECT_OK(metanode_.run([=](FileSystem& fs) { return fs.set_attributes(inode, {.mode = 0777}); }));
    EXPECT_OK(sender_.run(make_append(contents_)));
    sender_.get_process().run(
        sender_.get_instance().get_context().request_leases.sample_clock(metanode_.get_incarnation()));
  }

  void TearDown() override { EXPECT_THAT(run_fsck(), testing::IsEmpty()); }

  std::function<Task<Result<uint64_t>>(FileSystem&)> make_append(const std::string& data) const {
    return [file = file_, data](FileSystem& fs) { return fs.append(file, Buffer::copy_from(data)); };
  }

  template <typename Operation>
  void expect_timeout(Operation operation) {
    const Duration timeout = std::exchange(simulator_.get_config().operation_timeout, kShortTimeout);
    EXPECT_ERROR(EIO, sender_.run(std::move(operation)));
    simulator_.get_config().operation_timeout = timeout;
  }

  void hold_requests() {
    simulator_.get_network().partition_one_way(sender_.get_host(), metanode_.get_host());
  }

  void deliver_requests() {
    simulator_.get_network().heal_all();
    simulator_.run_for(2s);
  }

  Attributes get_attributes(TestNode& node) const {
    return node.run([&](FileSystem& fs) { return fs.get_attributes(inode_); }).value();
  }

  TestNode& observer_ = nodes_[0];
  TestNode& sender_ = nodes_[1];
  TestNode& metanode_ = nodes_[2];
  const InodeId inode_ = metanode_.create_file("log");
  // A change of the size would wait for an unreachable watcher.
  const FileHandle file_ = sender_.get_handle(inode_, OpenMode::kUnreadable);
  const std::string contents_ = "first record";
  // Needs an extent, which fsck reports if it leaks.
  const std::string large_data_ = std::string(100'000, 'a');
};

TEST_F(LateEffectTest, DelayedAppendDoesNotFollowALaterTruncation) {
  hold_requests();
  expect_timeout(make_append(large_data_));
  ASSERT_OK(metanode_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.size = 0}); }));
  deliver_requests();
  EXPECT_EQ(observer_.read_file(inode_), "");
  EXPECT_EQ(sender_.run(make_append("next")).value(), 0);
}

TEST_F(LateEffectTest, AppendThatTimesOutAtTheMetanodeDoesNotFollowALaterWrite) {
  observer_.write(inode_, contents_.size(), "+");
  observer_.get_process().pause();
  expect_timeout(make_append(large_data_));
  observer_.get_process().resume();
  simulator_.run_for(2s);
  EXPECT_EQ(observer_.read_file(inode_), contents_ + "+");
}

TEST_F(LateEffectTest, AppendThatOutlastsItsLeaseSucceedsAfterOneConfirmation) {
  observer_.write(inode_, contents_.size(), "+");
  const uint64_t confirmation_count = simulator_.get_counter_total("request_confirmation_count");
  observer_.get_process().pause();
  const auto offset = sender_.start(make_append("second"));
  simulator_.run_for(LeaseTiming(simulator_.get_config()).request + 100ms);
  observer_.get_process().resume();
  wait_until([&] { return offset->has_value(); });
  EXPECT_EQ((*offset)->value(), contents_.size() + 1);
  EXPECT_EQ(simulator_.get_counter_total("request_confirmation_count"), confirmation_count + 1);
}

TEST_F(LateEffectTest, WriteFromASlowerClockChangesNoTimeAfterItsTimeout) {
  metanode_.get_process().set_wall_clock_offset(1h);
  ASSERT_OK(metanode_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.mode = 0666}); }));
  const Duration timeout = std::exchange(simulator_.get_config().operation_timeout, kShortTimeout);
  const auto write =
      sender_.start([&](FileSystem& fs) { return fs.write(file_, 0, Buffer::copy_from("x")); });
  wait_until([&] { return simulator_.get_counter_total("probe_write_time_raised") > 0; });
  hold_requests();
  wait_until([&] { return write->has_value(); });
  EXPECT_ERROR(EIO, write->value());
  simulator_.get_config().operation_timeout = timeout;
  const auto stat = observer_.start([&](FileSystem& fs) { return fs.get_attributes(inode_); });
  simulator_.run_for(100ms);
  deliver_requests();
  EXPECT_EQ(get_attributes(observer_).modification_time, stat->value()->modification_time);
  EXPECT_EQ(get_attributes(observer_).change_time, stat->value()->change_time);
}

TEST_F(LateEffectTest, PromptChangesNeedNoConfirmationAtAnyInterval) {
  const uint64_t confirmation_count = simulator_.get_counter_total("request_confirmation_count");
  for (const Duration interval : {0s, 3s, 5s, 100s}) {
    simulator_.run_for(interval);
    ASSERT_OK(sender_.run(make_append("record")));
    sender_.create_file(std::to_string(interval.count()));
  }
  EXPECT_EQ(simulator_.get_counter_total("request_confirmation_count"), confirmation_count);
}

// The kernel has aborted the call, so its outcome is unknown until the recovery.
TEST_F(LateEffectTest, QueuedAppendOfADeadNodeHasNoEffectAfterItsRecovery) {
  const Incarnation incarnation = sender_.get_incarnation();
  observer_.write(inode_, contents_.size(), "+");
  observer_.get_process().pause();
  sender_.start(make_append(large_data_));
  simulator_.run_for(100ms);
  sender_.get_process().crash();
  observer_.get_process().resume();
  wait_until([&] { return get_view().get_state(incarnation) == cluster::MemberState::kRecovered; });
  const std::string contents = observer_.read_file(inode_);
  EXPECT_THAT(contents, testing::AnyOf(contents_ + "+", contents_ + "+" + large_data_));
  simulator_.run_for(20s);
  EXPECT_EQ(observer_.read_file(inode_), contents);
}

TEST_F(LateEffectTest, UnreportedWriteOfAStoppedNodeDoesNotAppearAfterItsFailure) {
  get_attributes(metanode_);
  hold_requests();
  const auto status = sender_.start(
      [file = file_](FileSystem& fs) { return fs.write(file, 100, Buffer::copy_from("late")); });
  simulator_.run_for(100ms);
  // A block server that does not answer delays the fence, and so the replay.
  cluster_.block_servers[0]->pause();
  sender_.get_process().spawn(sender_.get_node().shut_down());
  wait_until([&] { return status->has_value(); });
  EXPECT_ERROR(EIO, status->value());
  EXPECT_EQ(get_attributes(metanode_).size, 104);
  cluster_.block_servers[0]->resume();
  sender_.get_process().crash();
  deliver_requests();
}

TEST_F(LateEffectTest, LateAppendIsRefusedByAMetanodeWithASlowerClock) {
  metanode_.get_process().set_clock_drift(-0.05);
  simulator_.run_for(8s);
  hold_requests();
  expect_timeout(make_append("late"));
  deliver_requests();
  EXPECT_EQ(observer_.read_file(inode_), contents_);
}

TEST_F(LateEffectTest, AppendInAPausedRelayHasNoEffect) {
  simulator_.get_config().append_group_size = 2;
  simulator_.get_config().append_relay_threshold = 1;
  ASSERT_OK(sender_.run(make_append("+")));
  observer_.get_process().pause();
  hold_requests();
  expect_timeout(make_append(large_data_));
  observer_.get_process().resume();
  simulator_.run_for(100ms);
  deliver_requests();
  EXPECT_EQ(simulator_.get_counter_total("probe_append_relay_failed"), 1);
  EXPECT_EQ(observer_.read_file(inode_), contents_ + "+");
}

TEST_F(LateEffectTest, RecoveryFreesTheExtentsOfARefusedAppend) {
  hold_requests();
  expect_timeout(make_append(large_data_));
  simulator_.get_network().heal_all();
  wait_until([&] { return simulator_.get_counter_total("probe_late_request_refused") == 1; });
  const Incarnation incarnation = sender_.get_incarnation();
  sender_.get_process().crash();
  wait_until([&] { return get_view().get_state(incarnation) == cluster::MemberState::kRecovered; });
  EXPECT_EQ(observer_.read_file(inode_), contents_);
}

TEST_F(LateEffectTest, AppendOfAnExpelledNodeHasNoEffectAtAMetanodeWithAnOldView) {
  hold_requests();
  for (const SimulatedProcess* manager : cluster_.managers)
    simulator_.get_network().partition_one_way(manager->get_host(), metanode_.get_host());
  const auto offset = sender_.start(make_append("late"));
  simulator_.run_for(10ms);
  const NodeContext& context = sender_.get_instance().get_context();
  context.tasks->spawn(context.membership.leave());
  wait_until([&] { return offset->has_value(); });
  EXPECT_ERROR(EIO, offset->value());
  EXPECT_EQ(get_attributes(metanode_).size, contents_.size());
  simulator_.get_network().heal(sender_.get_host(), metanode_.get_host());
  simulator_.run_for(500ms);
  deliver_requests();
  EXPECT_EQ(observer_.read_file(inode_), contents_);
}

TEST_F(LateEffectTest, UnreportedWriteOfAnExpelledNodeDoesNotAppearAfterItsFailure) {
  const Incarnation incarnation = sender_.get_incarnation();
  // Ends the request lease of the first append, for which a failure would wait.
  simulator_.run_for(5s);
  get_attributes(metanode_);
  hold_requests();
  const auto status = sender_.start(
      [file = file_](FileSystem& fs) { return fs.write(file, 100, Buffer::copy_from("late")); });
  simulator_.run_for(100ms);
  // A block server that does not answer delays the fence, and so the replay.
  cluster_.block_servers[0]->pause();
  const NodeContext& context = sender_.get_instance().get_context();
  context.tasks->spawn(context.membership.leave());
  wait_until([&] { return status->has_value(); });
  EXPECT_ERROR(EIO, status->value());
  simulator_.run_for(10ms);
  EXPECT_EQ(get_view().get_state(incarnation), cluster::MemberState::kRecovered);
  const uint64_t size = get_attributes(metanode_).size;
  cluster_.block_servers[0]->resume();
  deliver_requests();
  simulator_.run_for(10s);
  EXPECT_EQ(get_attributes(metanode_).size, size);
  EXPECT_EQ(size, 104);
}

// Checks a lease of `sender_` at `metanode_`, after its sender has stopped confirming it.
class RequestLeaseTest : public LateEffectTest {
 protected:
  // Returns once the sender could fail the call.
  void grant_and_revoke_lease() {
    RequestLeases::Request request(sender_.get_instance().get_context().request_leases, TimePoint::max());
    lease_ = request.grant_lease(metanode_.get_incarnation());
    sender_.get_process().run(request.revoke_lease());
    EXPECT_GT(lease_.duration(), 0);
  }
  Result<bool> check_lease() {
    RequestLeases& leases = metanode_.get_instance().get_context().request_leases;
    return metanode_.get_process().run(leases.check_lease(sender_.get_incarnation(), lease_));
  }

  proto::RequestLease lease_;
};

TEST_F(RequestLeaseTest, RevokedLeaseIsRefused) {
  grant_and_revoke_lease();
  EXPECT_ERROR(ClusterError::kRequestExpired, check_lease());
}

TEST_F(RequestLeaseTest, LeaseEndsInTimeOnASlowerClock) {
  metanode_.get_process().set_clock_drift(-0.05);
  simulator_.run_for(2s);
  grant_and_revoke_lease();
  EXPECT_ERROR(ClusterError::kRequestExpired, check_lease());
}

TEST_F(RequestLeaseTest, LeaseEndsDuringAPauseOfTheMachine) {
  metanode_.get_process().pause_machine();
  grant_and_revoke_lease();
  metanode_.get_process().resume_machine(PauseVisibility::kWallClock);
  EXPECT_ERROR(ClusterError::kRequestExpired, check_lease());
}

TEST_F(RequestLeaseTest, LeaseIsInvalidAtAnotherMetanode) {
  RequestLeases::Request request(sender_.get_instance().get_context().request_leases, TimePoint::max());
  const proto::RequestLease lease = request.grant_lease(metanode_.get_incarnation());
  EXPECT_TRUE(metanode_.get_instance().get_context().request_leases.is_unexpired(lease));
  EXPECT_FALSE(observer_.get_instance().get_context().request_leases.is_unexpired(lease));
}

TEST_F(LateEffectTest, DelayedDirectoryChangesHaveNoEffect) {
  const auto expect_no_effect = [&](auto operation) {
    hold_requests();
    expect_timeout(operation);
    deliver_requests();
    const auto entries = observer_.run([](FileSystem& fs) { return fs.read_directory(kRootInode, 0, 10); });
    ASSERT_EQ(entries.value().size(), 3);
    EXPECT_EQ(entries->back().name, "log");
  };
  EXPECT_ERROR(ENOENT, sender_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "absent"); }));
  expect_no_effect([](FileSystem& fs) { return fs.create(kRootInode, "new", {.mode = S_IFDIR}); });
  expect_no_effect([&](FileSystem& fs) { return fs.link(inode_, kRootInode, "link"); });
  expect_no_effect([](FileSystem& fs) {
    return fs.rename(kRootInode, "log", kRootInode, "renamed", RenameMode::kReplace);
  });
  expect_no_effect([](FileSystem& fs) { return fs.unlink(kRootInode, "log"); });
}

TEST_F(LateEffectTest, RetriedRemovalGetsItsResultAfterTheRemovalOfTheDirectory) {
  const InodeId directory =
      metanode_.run([](FileSystem& fs) { return fs.create(kRootInode, "parent", {.mode = S_IFDIR}); })->inode;
  ASSERT_OK(metanode_.run([=](FileSystem& fs) { return fs.create(directory, "child", {.mode = S_IFREG}); }));
  SimulatedNetwork& network = simulator_.get_network();
  // The change takes effect, and then its reply is lost.
  for (const SimulatedProcess* server : cluster_.block_servers)
    network.partition_one_way(metanode_.get_host(), server->get_host());
  const auto removal = sender_.start([=](FileSystem& fs) { return fs.unlink(directory, "child"); });
  simulator_.run_for(100ms);
  network.heal_all();
  network.partition_one_way(metanode_.get_host(), sender_.get_host());
  ASSERT_OK(observer_.run([](FileSystem& fs) { return fs.remove_directory(kRootInode, "parent"); }));
  wait_until([&] { return simulator_.get_counter_total("probe_metanode_call_in_doubt") > 0; });
  network.heal_all();
  wait_until([&] { return removal->has_value(); });
  EXPECT_OK(removal->value());
}

TEST_F(LateEffectTest, ChangesThatTimeOutWhileTheyWaitForATokenHaveNoEffect) {
  const Attributes expected = get_attributes(metanode_);
  const auto expect_no_effect = [&](auto operation) {
    ASSERT_OK(metanode_.run([&](FileSystem& fs) {
      return fs.set_attributes(inode_, {.modification_time = expected.modification_time});
    }));
    metanode_.get_process().pause();
    expect_timeout(operation);
    metanode_.get_process().resume();
    simulator_.run_for(2s);
    EXPECT_EQ(observer_.read_file(inode_), contents_);
    EXPECT_EQ(get_attributes(observer_).mode, expected.mode);
    EXPECT_EQ(get_attributes(observer_).modification_time, expected.modification_time);
    EXPECT_ERROR(ENODATA,
                 observer_.run([&](FileSystem& fs) { return fs.get_extended_attribute(inode_, "user.a"); }));
  };
  expect_no_effect([&](FileSystem& fs) { return fs.write(file_, 0, Buffer::copy_from(large_data_)); });
  expect_no_effect([&](FileSystem& fs) { return fs.allocate(file_, {0, 4}, true, true); });
  expect_no_effect([&](FileSystem& fs) { return fs.allocate(file_, {0, 400}, false, false); });
  expect_no_effect([&](FileSystem& fs) { return fs.set_attributes(inode_, {.size = 1}); });
  expect_no_effect([&](FileSystem& fs) { return fs.set_attributes(inode_, {.mode = 0600}); });
  expect_no_effect([&](FileSystem& fs) { return fs.set_attributes(inode_, {.modification_time = 1}); });
  expect_no_effect([&](FileSystem& fs) {
    return fs.set_extended_attribute(inode_, "user.a", "value", ExtendedAttributeMode::kCreate);
  });
}

TEST_F(LateEffectTest, StatWaitsForAWriteThatTimedOutInTheLog) {
  sender_.write(inode_, contents_.size(), "+");
  for (const SimulatedProcess* block_server : cluster_.block_servers)
    simulator_.get_network().partition_one_way(sender_.get_host(), block_server->get_host());
  expect_timeout(
      [&](FileSystem& fs) { return fs.write(file_, contents_.size() + 1, Buffer::copy_from("+")); });
  const auto first_attributes = observer_.start([&](FileSystem& fs) { return fs.get_attributes(inode_); });
  simulator_.run_for(500ms);
  deliver_requests();
  ASSERT_TRUE(first_attributes->has_value());
  EXPECT_EQ((*first_attributes)->value().size, get_attributes(observer_).size);
}

}  // namespace
}  // namespace gyrefs::fs
