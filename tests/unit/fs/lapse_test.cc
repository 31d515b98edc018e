// A node whose lease has ended resumes within expulsion_timeout, and is expelled after it.

#include <sys/stat.h>

#include "cluster/cluster_admin.h"
#include "cluster/damage_reporting.h"
#include "file_system_fixture.h"
#include "simulation/kernel_sizes.h"

namespace gyrefs::fs {
namespace {

// `node_` lapses. `metanode_` is the metanode of the root directory and of the file.
class LapseTest : public FileSystemFixture {
 protected:
  LapseTest() : FileSystemFixture(Config().expulsion_timeout) {
    for (const InodeId inode : {kRootInode, inode_})
      EXPECT_OK(metanode_.run([=](FileSystem& fs) { return fs.set_attributes(inode, {.mode = 0777}); }));
    EXPECT_OK(node_.run(make_append("first")));
    node_.get_process().run(
        node_.get_instance().get_context().request_leases.sample_clock(metanode_.get_incarnation()));
  }

  void TearDown() override {
    network_.heal_all();
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  std::function<Task<Result<uint64_t>>(FileSystem&)> make_append(const std::string& data) const {
    return [file = file_, data](FileSystem& fs) { return fs.append(file, Buffer::copy_from(data)); };
  }
  std::function<Task<Status>(FileSystem&)> make_write(uint64_t offset, const std::string& data) const {
    return [=, file = file_](FileSystem& fs) { return fs.write(file, offset, Buffer::copy_from(data)); };
  }
  static std::function<Task<Status>(FileSystem&)> make_lock(TestNode& node, InodeId inode,
                                                            token::TokenMode mode = token::TokenMode::kWrite,
                                                            Event* cancellation = nullptr) {
    return [=, file = node.get_handle(inode)](FileSystem& fs) {
      return fs.set_lock(file, {.family = token::LockFamily::kFcntl, .owner = 1, .mode = mode}, cancellation);
    };
  }

  // The requests of `node_` still arrive.
  void hold_replies() {
    for (const auto& process : simulator_.get_processes()) {
      if (process.get() != &node_.get_process())
        network_.partition_one_way(process->get_host(), node_.get_host());
    }
  }
  void wait_for_recovery() {
    wait_until([&] { return get_view().get_state(incarnation_) == cluster::MemberState::kRecovered; });
  }
  void begin_lapse() {
    network_.isolate(node_.get_host());
    wait_for_recovery();
    ASSERT_TRUE(get_view().is_lapsed(incarnation_));
  }
  void end_isolation() {
    network_.heal_all();
    wait_until([&] { return node_.get_node().get_incarnation() > incarnation_; });
  }
  template <typename Value>
  Value wait_for_result(const std::shared_ptr<std::optional<Value>>& result) {
    wait_until([&] { return result->has_value(); });
    return result->value();
  }
  void restart_managers() {
    for (SimulatedProcess* manager : cluster_.managers) manager->crash();
    for (SimulatedProcess* manager : cluster_.managers) manager->restart();
  }
  // Returns a file whose locks the standby manager serves.
  InodeId create_file_of_standby(std::string_view prefix = "locked") {
    for (int index = 0;; ++index) {
      const InodeId inode = metanode_.create_file(fmt::format("{}-{}", prefix, index));
      const auto& shards = get_view().token_shards;
      if (shards[token::get_shard_index(inode, shards.size())].server != get_view().leader) return inode;
    }
  }
  SimulatedProcess& get_standby() const {
    return *cluster_.managers[cluster_.managers[0] == &get_leader() ? 1 : 0];
  }
  const std::string& get_standby_host() const { return get_standby().get_host(); }
  uint64_t get_counter(std::string_view name) const {
    return node_.get_process().get_metrics().get_counter(name);
  }
  void expect_expulsion() {
    end_isolation();
    EXPECT_EQ(get_error_number(node_.run(make_write(0, "stale"))), EIO);
    EXPECT_EQ(get_counter("expulsion_count"), 1);
    EXPECT_EQ(observer_.read_file(inode_), "first");
  }

  SimulatedNetwork& network_ = simulator_.get_network();
  TestNode& observer_ = nodes_[0];
  TestNode& node_ = nodes_[1];
  TestNode& metanode_ = nodes_[2];
  const Incarnation incarnation_ = node_.get_incarnation();
  const InodeId inode_ = metanode_.create_file("file");
  const FileHandle file_ = node_.get_handle(inode_, OpenMode::kUnreadable);
  Event unset_cancellation_;
};

TEST_F(LapseTest, NodeThatLosesOnlyItsLinkToTheLeaderResumesUnderAnotherOne) {
  ASSERT_OK(node_.run(make_lock(node_, inode_)));
  network_.partition(node_.get_host(), get_leader().get_host());
  const TimePoint end_time = simulator_.get_time() + 3min;
  while (simulator_.get_time() < end_time) {
    const TimePoint start_time = simulator_.get_time();
    ASSERT_OK(node_.run(make_append("a")));
    ASSERT_LT(simulator_.get_time() - start_time, 10s);
    simulator_.run_for(1s);
  }
  EXPECT_EQ(get_counter("expulsion_count"), 0);
  EXPECT_EQ(simulator_.get_counter_total("committed_lapse_count"), 1);
  EXPECT_EQ(simulator_.get_counter_total("probe_leader_isolated"), 1);
}

TEST_F(LapseTest, CallsOutlastAnIsolationWhileOtherNodesContinue) {
  ASSERT_OK(node_.run(make_write(0, "F")));
  const TimePoint start_time = simulator_.get_time();
  network_.isolate(node_.get_host());
  const auto write = node_.start(make_write(1, "I"));
  const auto append = node_.start(make_append(std::string(100'000, 'a')));
  const auto creation =
      node_.start([](FileSystem& fs) { return fs.create(kRootInode, "new", {.mode = S_IFREG}); });
  observer_.write(inode_, 2, "R");
  EXPECT_LT(simulator_.get_time() - start_time, 5s);
  simulator_.run_for(start_time + 25s - simulator_.get_time());
  end_isolation();
  EXPECT_OK(wait_for_result(write));
  EXPECT_EQ(wait_for_result(append).value(), 5);
  EXPECT_OK(wait_for_result(creation));
  EXPECT_EQ(observer_.read_file(inode_), "FIRst" + std::string(100'000, 'a'));
  EXPECT_EQ(get_counter("resumption_count"), 1);
  EXPECT_EQ(get_counter("expulsion_count"), 0);
  wait_until([&] { return !get_view().members.contains(incarnation_); });
}

TEST_F(LapseTest, AppliedAppendIsNotRepeated) {
  hold_replies();
  const auto append = node_.start(make_append("second"));
  wait_for_recovery();
  // Each new sender removes the states of some recovered ones.
  std::string expected = "firstsecond";
  for (int index = 0; index < 6; ++index) {
    TestNode& sender = nodes_.emplace_back(simulator_.add_process(fmt::format("sender-{}", index)));
    const FileHandle file = sender.get_handle(inode_, OpenMode::kUnreadable);
    ASSERT_OK(sender.run([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("+")); }));
    expected += '+';
  }
  end_isolation();
  EXPECT_EQ(wait_for_result(append).value(), 5);
  EXPECT_EQ(observer_.read_file(inode_), expected);
}

TEST_F(LapseTest, AppendWhoseExtentsTheReplayHasFreedIsRepeated) {
  network_.partition_one_way(node_.get_host(), metanode_.get_host());
  const std::string data(100'000, 'a');
  const auto append = node_.start(make_append(data));
  simulator_.run_for(200ms);
  begin_lapse();
  ASSERT_EQ(simulator_.get_counter_total("probe_abandoned_append"), 1);
  end_isolation();
  EXPECT_EQ(wait_for_result(append).value(), 5);
  EXPECT_EQ(observer_.read_file(inode_), "first" + data);
}

TEST_F(LapseTest, ReplayedWriteDoesNotUndoALaterOne) {
  ASSERT_OK(node_.run(make_write(0, "early")));
  hold_replies();
  const auto write = node_.start(make_write(0, "older"));
  wait_for_recovery();
  ASSERT_EQ(observer_.read_file(inode_), "older");
  observer_.write(inode_, 0, "newer");
  end_isolation();
  EXPECT_OK(wait_for_result(write));
  EXPECT_EQ(observer_.read_file(inode_), "newer");
}

TEST_F(LapseTest, OutcomeIsReadOnlyAfterTheRecovery) {
  ASSERT_OK(node_.run(make_write(0, "early")));
  // The record of the write is delayed, and so is the fence, which a paused node does not acknowledge.
  for (SimulatedProcess* server : cluster_.block_servers)
    network_.partition_one_way(node_.get_host(), server->get_host());
  const auto write = node_.start(make_write(0, "later"));
  for (SimulatedProcess* manager : cluster_.managers)
    network_.partition(node_.get_host(), manager->get_host());
  simulator_.run_for(3s);
  observer_.get_process().pause();
  wait_until([&] { return get_view().is_lapsed(incarnation_); });
  network_.heal_all();
  simulator_.run_for(2s);
  ASSERT_EQ(get_view().get_state(incarnation_), cluster::MemberState::kExpelled);
  EXPECT_EQ(get_counter("lapse_count"), 1);
  EXPECT_EQ(get_counter("resumption_count"), 0);
  observer_.get_process().resume();
  EXPECT_OK(wait_for_result(write));
  EXPECT_EQ(metanode_.read_file(inode_), "later");
}

TEST_F(LapseTest, ReplayedTruncationDoesNotUndoALaterWrite) {
  ASSERT_OK(node_.truncate_file(inode_, 0));
  ASSERT_OK(node_.truncate_file(inode_, 5));
  hold_replies();
  const auto truncation = node_.start([&](FileSystem& fs) { return fs.set_attributes(inode_, {.size = 0}); });
  wait_for_recovery();
  ASSERT_EQ(observer_.read_file(inode_), "");
  observer_.write(inode_, 0, "newer");
  end_isolation();
  EXPECT_OK(wait_for_result(truncation));
  EXPECT_EQ(observer_.read_file(inode_), "newer");
}

TEST_F(LapseTest, AppliedCreationReturnsItsInode) {
  node_.create_file("earlier");
  hold_replies();
  const auto creation =
      node_.start([](FileSystem& fs) { return fs.create(kRootInode, "new", {.mode = S_IFREG}); });
  wait_for_recovery();
  const auto entry = observer_.run([](FileSystem& fs) { return fs.lookup(kRootInode, "new"); });
  ASSERT_OK(entry);
  end_isolation();
  EXPECT_EQ(wait_for_result(creation).value().inode, entry->inode);
}

TEST_F(LapseTest, ReplayedExtensionIsAnnouncedBeforeItReturns) {
  std::deque<KernelSizes> kernels;
  for (TestNode* watcher : {&observer_, &node_}) {
    watcher->get_node().set_kernel_cache_listener(&kernels.emplace_back(simulator_, watcher->get_process()));
    ASSERT_OK(watcher->run([&](FileSystem& fs) { return fs.open(inode_); }));
  }
  // The node keeps the write token of the range that it extends the file over.
  ASSERT_OK(node_.truncate_file(inode_, 4));
  ASSERT_OK(node_.truncate_file(inode_, 5));
  ASSERT_OK(metanode_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.mode = 0666}); }));
  ASSERT_OK(node_.run(make_write(5, "+")));
  hold_replies();
  network_.partition(node_.get_host(), metanode_.get_host());
  const auto write = node_.start(make_write(6, "second"));
  wait_for_recovery();
  end_isolation();
  EXPECT_OK(wait_for_result(write));
  EXPECT_EQ(get_counter("probe_change_applied_before_lapse"), 1);
  for (KernelSizes& kernel : kernels) EXPECT_EQ(kernel.get_version(inode_).size, 12);
  for (TestNode* watcher : {&observer_, &node_}) watcher->get_node().set_kernel_cache_listener(nullptr);
}

TEST_F(LapseTest, ReplayedWriteOfASlowClockAdvancesTheTimes) {
  const auto get_attributes = [&](FileSystem& fs) { return fs.get_attributes(inode_); };
  node_.get_process().set_wall_clock_offset(-800ms);
  ASSERT_OK(node_.run(make_write(0, "F")));
  ASSERT_OK(observer_.run(get_attributes));
  observer_.write(inode_, kMiB, "x");
  const Attributes previous = observer_.run(get_attributes).value();
  hold_replies();
  network_.partition(node_.get_host(), metanode_.get_host());
  const auto write = node_.start(make_write(0, "G"));
  wait_for_recovery();
  end_isolation();
  EXPECT_OK(wait_for_result(write));
  EXPECT_EQ(get_counter("probe_change_applied_before_lapse"), 1);
  EXPECT_GT(observer_.run(get_attributes).value().modification_time, previous.modification_time);
}

TEST_F(LapseTest, ReplayedWriteKeepsALaterExplicitTime) {
  ASSERT_OK(node_.run(make_write(0, "F")));
  hold_replies();
  const auto write = node_.start(make_write(0, "G"));
  wait_for_recovery();
  ASSERT_OK(
      observer_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.modification_time = 7}); }));
  end_isolation();
  EXPECT_OK(wait_for_result(write));
  EXPECT_EQ(get_counter("probe_change_applied_before_lapse"), 1);
  EXPECT_EQ(
      observer_.run([&](FileSystem& fs) { return fs.get_attributes(inode_); }).value().modification_time, 7);
}

TEST_F(LapseTest, RepeatedRenameOfADirectoryNeedsANewPermit) {
  const auto directory =
      node_.run([](FileSystem& fs) { return fs.create(kRootInode, "old", {.mode = S_IFDIR}); });
  network_.isolate(node_.get_host());
  const Credentials caller{.movable_directories = std::set{directory.value().inode}};
  const auto rename = node_.start([&](FileSystem& fs) {
    return fs.rename(kRootInode, "old", kRootInode, "new", RenameMode::kReplace, caller);
  });
  wait_for_recovery();
  end_isolation();
  EXPECT_ERROR(ClusterError::kMissingMovePermit, wait_for_result(rename));
}

TEST_F(LapseTest, LockStaysHeldUntilTheUnlockAfterTheResumption) {
  ASSERT_OK(node_.run(make_lock(node_, inode_)));
  const auto waiter =
      observer_.start(make_lock(observer_, inode_, token::TokenMode::kWrite, &unset_cancellation_));
  begin_lapse();
  simulator_.run_for(15s);
  end_isolation();
  simulator_.run_for(5s);
  EXPECT_FALSE(waiter->has_value());
  ASSERT_OK(node_.run(make_lock(node_, inode_, token::TokenMode::kNone)));
  EXPECT_OK(wait_for_result(waiter));
}

TEST_F(LapseTest, UnlockThatTimesOutDuringALapseTakesEffect) {
  ASSERT_OK(node_.run(make_lock(node_, inode_)));
  // The node learns of the lapse, and cannot resume without the standby's lock server.
  const std::string standby = get_standby_host();
  begin_lapse();
  network_.heal_all();
  network_.partition(node_.get_host(), standby);
  wait_until([&] { return get_counter("lapse_count") == 1; });
  SimulatedProcess& process = node_.get_process();
  const token::FileLock unlock{.inode = inode_, .family = token::LockFamily::kFcntl, .owner = 1};
  EXPECT_ERROR(EIO, process.run(node_.get_node().release_lock(unlock, process.get_time() + 1s)));
  end_isolation();
  EXPECT_OK(observer_.run(make_lock(observer_, inode_, token::TokenMode::kWrite, &unset_cancellation_)));
  EXPECT_EQ(get_counter("expulsion_count"), 0);
}

TEST_F(LapseTest, NodeResumesBesideARepairThatWaitsForTheNodes) {
  begin_lapse();
  TestNode repair_member(simulator_.add_process(std::string(cluster::kRepairMemberName)));
  network_.heal_all();
  simulator_.run_for(10s);
  EXPECT_EQ(get_counter("resumption_count"), 1);
  repair_member.shut_down();
  repair_member.get_process().crash();
  EXPECT_OK(node_.run(make_append("second")));
}

TEST_F(LapseTest, NewLockServerWaitsForALapsedNode) {
  ASSERT_OK(node_.run(make_lock(node_, inode_)));
  const auto request = make_lock(observer_, inode_);
  begin_lapse();
  restart_managers();
  const auto attempt = observer_.start(request);
  simulator_.run_for(12s);
  end_isolation();
  EXPECT_ERROR(EAGAIN, wait_for_result(attempt));
}

TEST_F(LapseTest, NewLockServerDefersOnlyTheRequestsThatMayConflictWithALapsedNode) {
  using token::TokenMode;
  const InodeId shared = create_file_of_standby("shared");
  const InodeId exclusive = create_file_of_standby("exclusive");
  const InodeId unlocked = create_file_of_standby("unlocked");
  ASSERT_OK(node_.run(make_lock(node_, shared, TokenMode::kRead)));
  ASSERT_OK(node_.run(make_lock(node_, exclusive)));
  ASSERT_OK(node_.run(make_lock(node_, unlocked)));
  ASSERT_OK(node_.run(make_lock(node_, unlocked, TokenMode::kNone)));
  simulator_.run_for(3s);
  get_standby().crash();
  begin_lapse();
  const auto shared_write = metanode_.start(make_lock(metanode_, shared));
  const auto exclusive_read = observer_.start(make_lock(observer_, exclusive, TokenMode::kRead));
  EXPECT_OK(observer_.run(make_lock(observer_, shared, TokenMode::kRead)));
  EXPECT_OK(observer_.run(make_lock(observer_, shared, TokenMode::kNone)));
  EXPECT_OK(observer_.run(make_lock(observer_, unlocked)));
  EXPECT_TRUE(get_view().is_lapsed(incarnation_));
  end_isolation();
  EXPECT_ERROR(EAGAIN, wait_for_result(shared_write));
  EXPECT_ERROR(EAGAIN, wait_for_result(exclusive_read));
  get_standby().restart();
}

TEST_F(LapseTest, ManagerThatJoinsDuringALapseDefersOnlyTheLockedFiles) {
  const InodeId unlocked = metanode_.create_file("unlocked");
  ASSERT_OK(node_.run(make_lock(node_, inode_)));
  const auto conflicting_request = make_lock(observer_, inode_);
  const auto unrelated_request = make_lock(metanode_, unlocked);
  begin_lapse();
  restart_managers();
  const auto conflicting_attempt = observer_.start(conflicting_request);
  const auto unrelated_attempt = metanode_.start(unrelated_request);
  simulator_.run_for(12s);
  EXPECT_EQ(*unrelated_attempt, Status());
  EXPECT_FALSE(conflicting_attempt->has_value());
  end_isolation();
  EXPECT_ERROR(EAGAIN, wait_for_result(conflicting_attempt));
}

TEST_F(LapseTest, LockWaitsUntilTheNextServerHasItsIntent) {
  const InodeId locked = create_file_of_standby();
  const auto request = make_lock(node_, locked);
  const auto remote_request = make_lock(observer_, locked);
  network_.partition_one_way(node_.get_host(), get_leader().get_host());
  const auto attempt = node_.start(request);
  simulator_.run_for(500ms);
  get_standby().crash();
  begin_lapse();
  const auto remote_attempt = observer_.start(remote_request);
  simulator_.run_for(3s);
  end_isolation();
  EXPECT_NE(wait_for_result(attempt).ok(), wait_for_result(remote_attempt).ok());
  get_standby().restart();
}

TEST_F(LapseTest, LapseEndsOnlyAfterTheLockServerHasTheLocksOfTheSuccessor) {
  const InodeId locked = create_file_of_standby();
  ASSERT_OK(node_.run(make_lock(node_, locked)));
  const auto waiter =
      observer_.start(make_lock(observer_, locked, token::TokenMode::kWrite, &unset_cancellation_));
  // The handle of a file with that server would delay the resumption too.
  ASSERT_OK(node_.run([file = node_.get_handle(locked)](FileSystem& fs) { return fs.close(file); }));
  ASSERT_OK(node_.run([&](FileSystem& fs) { return fs.close(file_); }));
  const std::string standby = get_standby_host();
  begin_lapse();
  network_.heal_all();
  network_.partition(node_.get_host(), standby);
  simulator_.run_for(3s);
  end_isolation();
  EXPECT_FALSE(waiter->has_value());
}

TEST_F(LapseTest, RepeatedLockRequestDoesNotConflictWithThePredecessor) {
  const InodeId locked = create_file_of_standby();
  ASSERT_OK(node_.run(make_lock(node_, locked, token::TokenMode::kRead)));
  const auto request = make_lock(node_, locked);
  const std::string standby = get_standby_host();
  const std::string leader = get_leader().get_host();
  begin_lapse();
  const auto upgrade = node_.start(request);
  network_.heal_all();
  wait_until([&] { return get_counter("lapse_count") == 1; });
  // The lock server learns late that the lapse has ended.
  network_.partition_one_way(leader, standby);
  simulator_.run_for(500ms);
  end_isolation();
  EXPECT_OK(wait_for_result(upgrade));
}

TEST_F(LapseTest, UnlinkedFileOutlastsALapse) {
  ASSERT_OK(node_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "file"); }));
  begin_lapse();
  simulator_.run_for(10s);
  end_isolation();
  EXPECT_EQ(node_.read_file(inode_), "first");
}

TEST_F(LapseTest, UnlinkedFileOutlastsALapseAndItsTokenServer) {
  ASSERT_OK(node_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "file"); }));
  begin_lapse();
  restart_managers();
  simulator_.run_for(15s);
  end_isolation();
  EXPECT_EQ(node_.read_file(inode_), "first");
}

TEST_F(LapseTest, ResumptionRenewsAClaim) {
  const auto claim = node_.run([&](FileSystem& fs) { return fs.claim_file(inode_, FileUse::kWrite); });
  begin_lapse();
  end_isolation();
  EXPECT_ERROR(ETXTBSY,
               observer_.run([&](FileSystem& fs) { return fs.claim_file(inode_, FileUse::kExecute); }));
  EXPECT_OK(node_.run(make_write(0, "F")));
}

TEST_F(LapseTest, HandleExpiresIfAnotherNodeHasBegunToExecuteItsFile) {
  const InodeId other_inode = node_.create_file("other");
  node_.write(other_inode, 0, "1");
  const auto claim = node_.run([&](FileSystem& fs) { return fs.claim_file(inode_, FileUse::kWrite); });
  begin_lapse();
  const auto write = node_.start(make_write(0, "stale"));
  const auto execution =
      observer_.run([&](FileSystem& fs) { return fs.claim_file(inode_, FileUse::kExecute); });
  ASSERT_OK(execution);
  end_isolation();
  EXPECT_ERROR(EIO, wait_for_result(write));
  EXPECT_EQ(get_error_number(node_.run(make_write(0, "stale"))), EIO);
  EXPECT_EQ(observer_.read_file(inode_), "first");
  node_.write(other_inode, 1, "2");
}

TEST_F(LapseTest, ReleaseOfALockOutlastsTheLossOfAClaim) {
  const InodeId locked = metanode_.create_file("locked");
  ASSERT_OK(node_.run(make_lock(node_, locked)));
  const auto claim = node_.run([&](FileSystem& fs) { return fs.claim_file(inode_, FileUse::kWrite); });
  begin_lapse();
  const auto execution =
      observer_.run([&](FileSystem& fs) { return fs.claim_file(inode_, FileUse::kExecute); });
  ASSERT_OK(execution);
  network_.heal_all();
  wait_until([&] { return get_counter("lapse_count") == 1; });
  const token::FileLock unlock{.inode = locked, .family = token::LockFamily::kFcntl, .owner = 1};
  EXPECT_ERROR(EIO, node_.get_process().run(node_.get_node().release_lock(unlock, simulator_.get_time())));
  end_isolation();
  simulator_.run_for(1s);
  EXPECT_OK(observer_.run(make_lock(observer_, locked)));
}

// The first lapse follows the record of the hole, and the second that of the repeated reservations.
TEST_F(LapseTest, ZeroingOfARangeOutlastsTwoLapses) {
  const ChangeOutcome* outcome = nullptr;
  const auto zeroing = node_.start([&outcome, file = file_](FileSystem& fs) -> Task<Status> {
    outcome = co_await GetChangeOutcome();
    co_return co_await fs.zero_range(file, {1, 3}, /*keep_size=*/true, {});
  });
  const auto run_until = [&](auto condition) {
    while (!condition() && !zeroing->has_value()) simulator_.run_for(10us);
    ASSERT_FALSE(zeroing->has_value());
  };
  run_until([&] { return outcome != nullptr && outcome->state != ChangeOutcome::State::kWithoutEffect; });
  hold_replies();
  wait_for_recovery();
  network_.heal_all();
  run_until([&] { return get_counter("resumption_count") == 1; });
  ASSERT_EQ(get_counter("probe_change_applied_before_lapse"), 1);
  run_until([&] { return !node_.get_instance().get_inodes().get(inode_)->dirty.is_empty(); });
  const Incarnation successor = node_.get_incarnation();
  network_.isolate(node_.get_host());
  wait_until([&] { return get_view().is_lapsed(successor); });
  network_.heal_all();
  EXPECT_OK(wait_for_result(zeroing));
  EXPECT_EQ(get_counter("resumption_count"), 2);
  EXPECT_EQ(observer_.read_file(inode_), std::string("f\0\0st", 5));
}

TEST_F(LapseTest, ReplayedZeroingKeepsTheLaterChangesOfAnotherNode) {
  const ChangeOutcome* outcome = nullptr;
  const auto zeroing = node_.start([&outcome, file = file_](FileSystem& fs) -> Task<Status> {
    outcome = co_await GetChangeOutcome();
    co_return co_await fs.zero_range(file, {0, kMiB}, /*keep_size=*/false, S_IFREG | 0777);
  });
  while (outcome == nullptr || outcome->state == ChangeOutcome::State::kWithoutEffect)
    simulator_.run_for(10us);
  hold_replies();
  wait_for_recovery();
  ASSERT_OK(observer_.truncate_file(inode_, 0));
  observer_.write(inode_, 0, "later");
  const Result<Attributes> expected = observer_.run([&](FileSystem& fs) {
    return fs.set_attributes(inode_, {.mode = S_ISGID | 0755, .modification_time = 7});
  });
  ASSERT_OK(expected);
  end_isolation();
  EXPECT_OK(wait_for_result(zeroing));
  EXPECT_EQ(get_counter("probe_change_applied_before_lapse"), 1);
  EXPECT_EQ(observer_.read_file(inode_), "later");
  const Attributes current = observer_.run([&](FileSystem& fs) { return fs.get_attributes(inode_); }).value();
  EXPECT_EQ(current.modification_time, 7);
  EXPECT_EQ(current.allocated_bytes, expected->allocated_bytes);
}

TEST_F(LapseTest, JoinDelayAfterRepeatedPausesExpelsNoNode) {
  constexpr uint64_t kPauseCount = 8;
  for (uint64_t index = 0; index < kPauseCount; ++index) {
    node_.get_process().pause();
    simulator_.run_for(5s);
    node_.get_process().resume();
    ASSERT_OK(node_.run(make_append("a")));
    simulator_.run_for(5s);
  }
  EXPECT_EQ(get_counter("resumption_count"), kPauseCount);
  EXPECT_EQ(get_leader().get_metrics().get_counter("delayed_join_count"), kPauseCount - 1);
}

TEST_F(LapseTest, IsolationOf40SecondsIsAnExpulsion) {
  ASSERT_OK(node_.run(make_lock(node_, inode_)));
  const auto request = make_lock(observer_, inode_, token::TokenMode::kWrite, &unset_cancellation_);
  const TimePoint start_time = simulator_.get_time();
  network_.isolate(node_.get_host());
  const auto write = node_.start(make_write(0, "stale"));
  ASSERT_OK(observer_.run(request));
  EXPECT_THAT(simulator_.get_time() - start_time, testing::AllOf(testing::Gt(29s), testing::Lt(31s)));
  simulator_.run_for(10s);
  expect_expulsion();
  EXPECT_ERROR(EIO, wait_for_result(write));
}

TEST_F(LapseTest, ChangeOfTheLeaderDoesNotRestartTheTimeout) {
  begin_lapse();
  simulator_.run_for(17s);
  SimulatedProcess& leader = get_leader();
  leader.crash(CrashKind::kPowerLoss);
  leader.restart();
  simulator_.run_for(18s);
  expect_expulsion();
}

TEST_F(LapseTest, PauseOf40SecondsIsAnExpulsionEvenWithoutALeader) {
  node_.get_process().pause();
  wait_for_recovery();
  for (SimulatedProcess* manager : cluster_.managers) manager->crash();
  simulator_.run_for(35s);
  for (SimulatedProcess* manager : cluster_.managers) manager->restart();
  node_.get_process().resume();
  expect_expulsion();
}

TEST_F(LapseTest, PausedMachineCountsTheTimeThatOnlyItsWallClockShows) {
  node_.get_process().pause_machine();
  wait_for_recovery();
  for (SimulatedProcess* manager : cluster_.managers) manager->crash();
  simulator_.run_for(35s);
  for (SimulatedProcess* manager : cluster_.managers) manager->restart();
  node_.get_process().resume_machine(PauseVisibility::kWallClock);
  expect_expulsion();
}

TEST_F(LapseTest, OutageOfAllNodesFor45SecondsFailsNoCall) {
  for (const TestNode& node : nodes_) network_.isolate(node.get_host());
  const auto append = node_.start(make_append("second"));
  simulator_.run_for(45s);
  end_isolation();
  EXPECT_EQ(wait_for_result(append).value(), 5);
  EXPECT_EQ(observer_.read_file(inode_), "firstsecond");
  for (const TestNode& node : nodes_)
    EXPECT_EQ(node.get_process().get_metrics().get_counter("expulsion_count"), 0);
}

TEST_F(LapseTest, OutageOfAllNodesIsExcusedOnlyForOperationTimeout) {
  for (const TestNode& node : nodes_) network_.isolate(node.get_host());
  simulator_.run_for(100s);
  rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
  const auto view = simulator_.run(cluster::fetch_cluster_view(simulator_.get_environment(), rpc));
  EXPECT_FALSE(view.value().members.contains(incarnation_));
  network_.heal_all();
  wait_until([&] { return observer_.get_node().get_incarnation() > incarnation_; });
  expect_expulsion();
}

TEST_F(LapseTest, AdministratorExpelsAnActiveNodeWithoutALapse) {
  rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
  ASSERT_OK(simulator_.run(cluster::expel_member(simulator_.get_environment(), rpc, incarnation_)));
  expect_expulsion();
  EXPECT_EQ(get_counter("lapse_count"), 0);
}

TEST_F(LapseTest, AdministratorEndsALapse) {
  begin_lapse();
  rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
  ASSERT_OK(simulator_.run(cluster::expel_member(simulator_.get_environment(), rpc, incarnation_, 1s)));
  expect_expulsion();
}

TEST_F(LapseTest, SupervisorOfADeadDaemonEndsALapse) {
  const cluster::LeaseHolder holder{incarnation_, node_.get_node().get_join_id()};
  begin_lapse();
  node_.get_process().crash();
  simulator_.run(cluster::release_lease(simulator_.get_environment(), holder));
  simulator_.run_for(1s);
  EXPECT_FALSE(get_view().members.contains(incarnation_));
}

TEST_F(LapseTest, JoinWhoseReplyIsLostLeavesNoLapse) {
  node_.shut_down();
  simulator_.run_for(1s);
  const Incarnation unused_incarnation = get_view().next_incarnation;
  // The leader commits the join only after its replies have stopped.
  for (SimulatedProcess* server : cluster_.block_servers) server->pause();
  node_.get_process().restart();
  simulator_.run_for(500ms);
  hold_replies();
  for (SimulatedProcess* server : cluster_.block_servers) server->resume();
  wait_until([&] { return get_view().is_lapsed(unused_incarnation); });
  simulator_.run_for(2s);
  network_.heal_all();
  simulator_.run_for(10s);
  EXPECT_GT(node_.get_incarnation(), unused_incarnation);
  EXPECT_FALSE(get_view().is_lapsed(unused_incarnation));
}

TEST_F(LapseTest, RestartedMachineLeavesNoLapse) {
  ASSERT_OK(node_.run(make_lock(node_, inode_)));
  const auto request = make_lock(observer_, inode_, token::TokenMode::kWrite, &unset_cancellation_);
  const TimePoint start_time = simulator_.get_time();
  node_.get_process().crash(CrashKind::kPowerLoss);
  simulator_.run_for(1s);
  node_.get_process().restart();
  ASSERT_OK(observer_.run(request));
  EXPECT_LT(simulator_.get_time() - start_time, 5s);
}

}  // namespace
}  // namespace gyrefs::fs
