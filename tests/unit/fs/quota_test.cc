#include <sys/stat.h>

#include "file_system_fixture.h"
#include "manager/quota/quota_ledger.h"
#include "simulation/quota_commands.h"
#include "simulation/snapshot_commands.h"

namespace gyrefs::fs {
namespace {

constexpr Account kQuotaUser{AccountKind::kUser, 1000};
constexpr Account kQuotaGroup{AccountKind::kGroup, 2000};
constexpr int64_t kQuotaLimit = 600'000;

// `metanode_` creates a file of kQuotaUser, and `observer_` never fails. Each test ends with a clean fsck.
class QuotaTest : public FileSystemFixture {
 protected:
  void TearDown() override {
    network_.heal_all();
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  static Result<Attributes> create_as_user(TestNode& node, const std::string& name) {
    const Credentials caller{.user_id = kQuotaUser.id, .group_id = kQuotaGroup.id};
    return node.run(
        [=](FileSystem& fs) { return fs.create(kRootInode, name, {.mode = S_IFREG | 0644}, caller); });
  }

  void set_limits(Account account, Usage limits) {
    ASSERT_OK(observer_.run([=](FileSystem& fs) { return set_hard_limits(fs, account, limits); }));
  }

  void set_soft_limit(std::optional<uint64_t> byte_count, std::optional<Duration> grace_period) {
    proto::SetQuotaRequest request;
    serialize_usage(kQuotaUser, {}, *request.mutable_account());
    if (byte_count) request.mutable_limits()->mutable_bytes()->set_soft(*byte_count);
    if (grace_period) request.mutable_limits()->set_grace_period(grace_period->count());
    ASSERT_OK(observer_.run([=](FileSystem& fs) { return fs.get_quota_admin().set_quota(request); }));
  }

  Usage get_usage(Account account = kQuotaUser) {
    const auto fetch_report = [=](FileSystem& fs) {
      return fs.get_quota_admin().report_accounts(kRootInode, {account});
    };
    return observer_.run(fetch_report).value().entries.at(0).usage;
  }

  auto start_write(TestNode& node, uint64_t offset, uint64_t size) {
    const FileHandle file = node.get_handle(inode_, OpenMode::kUnreadable);
    return node.start(
        [=](FileSystem& fs) { return fs.write(file, offset, Buffer::copy_from(std::string(size, 'q'))); });
  }

  Status write(TestNode& node, uint64_t offset, uint64_t size) {
    const auto result = start_write(node, offset, size);
    wait_until([&] { return result->has_value(); });
    return result->value();
  }

  // Writes from `offset` on until the first failure, which must be EDQUOT.
  void fill_quota(TestNode& node, uint64_t offset) {
    constexpr uint64_t kWriteSize = 20'000;
    Status status;
    for (const uint64_t end = offset + 2 * kQuotaLimit; status.ok() && offset < end; offset += kWriteSize)
      status = write(node, offset, kWriteSize);
    EXPECT_ERROR(EDQUOT, status);
  }

  SimulatedNetwork& network_ = simulator_.get_network();
  TestNode& metanode_ = nodes_[0];
  TestNode& writer_ = nodes_[1];
  TestNode& observer_ = nodes_[2];
  const InodeId inode_ = create_as_user(metanode_, "file").value().inode;
};

TEST_F(QuotaTest, UsageSurvivesCheckpointsAndCrashes) {
  ASSERT_OK(write(writer_, 0, 100'000));
  EXPECT_EQ(get_usage(), (Usage{100'000, 1}));
  metanode_.get_process().run(metanode_.get_instance().get_objects().checkpoint_all());
  ASSERT_OK(write(writer_, 50'000, 100'000));
  for (SimulatedProcess* process : {&metanode_.get_process(), &writer_.get_process(), &get_leader()})
    process->crash(CrashKind::kPowerLoss);
  EXPECT_EQ(get_usage(), (Usage{150'000, 1}));
  EXPECT_EQ(get_usage(kQuotaGroup), (Usage{150'000, 1}));
  ASSERT_OK(observer_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "file"); }));
  EXPECT_EQ(get_usage(), Usage());
}

TEST_F(QuotaTest, SuccessorDoesNotRetireAMemberTwice) {
  const Incarnation incarnation = metanode_.get_incarnation();
  metanode_.get_process().crash();
  wait_until([&] { return simulator_.get_counter_total("catalog_commit_count") > 0; });
  ASSERT_TRUE(get_view().members.contains(incarnation));
  get_leader().crash();
  EXPECT_EQ(get_usage(), (Usage{0, 1}));
}

TEST_F(QuotaTest, WritesSendNoRequestWithoutALimitOrFarBelowIt) {
  ASSERT_OK(write(writer_, 0, 1000));
  EXPECT_EQ(simulator_.get_counter_total("quota_credit_request_count"), 0);
  set_limits(kQuotaUser, {.byte_count = kGiB});
  const uint64_t poll_count = simulator_.get_counter_total("quota_poll_count");
  for (uint64_t index = 0; index < 100; ++index) ASSERT_OK(write(writer_, index * 20'000, 20'000));
  EXPECT_EQ(simulator_.get_counter_total("quota_credit_request_count"), 1);
  EXPECT_EQ(simulator_.get_counter_total("quota_poll_count"), poll_count);
}

TEST_F(QuotaTest, LimitIsExactWhileOtherNodesHoldCredit) {
  set_limits(kQuotaGroup, {.byte_count = kQuotaLimit});
  ASSERT_OK(write(metanode_, 0, 1));
  ASSERT_OK(write(writer_, 1, kQuotaLimit - 2));
  EXPECT_ERROR(EDQUOT, write(observer_, kQuotaLimit, 2));
  ASSERT_OK(write(observer_, kQuotaLimit, 1));
  EXPECT_EQ(get_usage().byte_count, kQuotaLimit);
}

TEST_F(QuotaTest, OverwritesAndPreallocatedWritesWorkAtTheLimit) {
  set_limits(kQuotaUser, {.byte_count = kQuotaLimit});
  const FileHandle file = writer_.get_handle(inode_);
  const auto allocate = [&](Range range, bool punches_hole = false) {
    return writer_.run([=](FileSystem& fs) { return fs.allocate(file, range, punches_hole, false); });
  };
  EXPECT_ERROR(EDQUOT, allocate({0, kQuotaLimit + 1}));
  EXPECT_ERROR(EDQUOT, allocate({0, kMaxFileSize}));
  ASSERT_OK(allocate({0, kQuotaLimit}));
  ASSERT_OK(allocate({0, kQuotaLimit}));
  ASSERT_OK(write(metanode_, 0, 100'000));
  ASSERT_OK(write(writer_, 50'000, 100'000));
  EXPECT_ERROR(EDQUOT, write(writer_, kQuotaLimit - 1, 2));
  EXPECT_ERROR(EDQUOT, writer_.run([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("a")); }));
  ASSERT_OK(allocate({0, 200'000}, /*punches_hole=*/true));
  ASSERT_OK(write(metanode_, kQuotaLimit, 200'000));
}

TEST_F(QuotaTest, NewLimitEndsUnlimitedCredit) {
  set_limits({AccountKind::kUser, 1}, {.byte_count = 1});
  ASSERT_OK(write(writer_, 0, 20'000));
  set_limits(kQuotaUser, {.byte_count = kQuotaLimit});
  fill_quota(writer_, 20'000);
  EXPECT_EQ(get_usage().byte_count, kQuotaLimit);
  set_limits(kQuotaUser, {});
  EXPECT_OK(write(writer_, kQuotaLimit, 20'000));
}

TEST_F(QuotaTest, CreditOfADeadWriterCountsUntilItsReplay) {
  set_limits(kQuotaUser, {.byte_count = kQuotaLimit});
  ASSERT_OK(write(writer_, 0, kQuotaLimit / 2));
  const InodeId other_inode = create_as_user(observer_, "other").value().inode;
  const FileHandle file = observer_.get_handle(other_inode);
  writer_.get_process().crash(CrashKind::kPowerLoss);
  EXPECT_ERROR(EDQUOT, observer_.run([=](FileSystem& fs) {
    return fs.allocate(file, {0, kQuotaLimit}, false, false);
  }));
}

TEST_F(QuotaTest, NewLeaderCollectsTheCreditBeforeItGrants) {
  set_limits(kQuotaUser, {.byte_count = kQuotaLimit});
  ASSERT_OK(write(writer_, 0, kQuotaLimit / 2));
  get_leader().crash();
  EXPECT_ERROR(EDQUOT, write(metanode_, kQuotaLimit, kQuotaLimit / 2 + 1));
}

TEST_F(QuotaTest, SpentCreditCountsAfterAPollThatRecallsAnotherAccount) {
  set_limits(kQuotaUser, {.byte_count = kQuotaLimit});
  ASSERT_OK(write(writer_, 0, kQuotaLimit / 2));
  const uint64_t poll_count = simulator_.get_counter_total("quota_poll_count");
  wait_until([&] { return simulator_.get_counter_total("quota_poll_count") > poll_count; });
  EXPECT_ERROR(EDQUOT, write(metanode_, kQuotaLimit, kQuotaLimit / 2 + 1));
}

TEST_F(QuotaTest, GrantThatAPollHasOvertakenIsNotUsed) {
  set_limits(kQuotaUser, {.byte_count = kQuotaLimit});
  const NodeContext& context = observer_.get_instance().get_context();
  SimulatedProcess& process = observer_.get_process();
  proto::PollCreditRequest poll;
  *poll.mutable_poll() =
      process.run(call_leader_service<proto::CreditReply>(context, proto::CreditRequest())).value().poll();
  poll.mutable_poll()->set_index(poll.poll().index() + 1);
  ASSERT_OK(process.run(context.membership.call_member<proto::PollReply>(writer_.get_incarnation(), poll)));
  const auto result = start_write(writer_, 0, 1);
  wait_until(
      [&] { return result->has_value() || simulator_.get_counter_total("probe_quota_grant_discarded") > 0; });
  EXPECT_FALSE(result->has_value());
  get_usage();
  wait_until([&] { return result->has_value(); });
  EXPECT_OK(result->value());
}

TEST(QuotaLedgerTest, GrantDuringAPollStaysOutstanding) {
  manager::LimitTable limits;
  limits[kQuotaUser].mutable_bytes()->set_hard(100);
  manager::QuotaLedger ledger(limits);
  proto::CreditRequest request;
  serialize_usage(kQuotaUser, {.byte_count = 60}, *request.add_entries()->mutable_required());
  ledger.start_poll();
  ASSERT_OK(ledger.grant_credit(request, /*member_count=*/1, /*now=*/0));
  ledger.finish_poll({});
  EXPECT_ERROR(ClusterError::kConflict, ledger.grant_credit(request, 1, 0));
  ledger.start_poll();
  ledger.finish_poll({});
  EXPECT_OK(ledger.grant_credit(request, 1, 0));
}

TEST_F(QuotaTest, InodeLimitFollowsEexistAndEndsWithAnUnlink) {
  set_limits(kQuotaUser, {.inode_count = 2});
  ASSERT_OK(create_as_user(writer_, "second"));
  EXPECT_ERROR(EDQUOT, create_as_user(observer_, "third"));
  EXPECT_ERROR(EEXIST, create_as_user(observer_, "second"));
  ASSERT_OK(writer_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "second"); }));
  EXPECT_OK(create_as_user(observer_, "third"));
}

TEST_F(QuotaTest, ChownMovesTheChargeAndTheCreditOfOpenFiles) {
  constexpr Account kNewUser{AccountKind::kUser, 1001};
  const auto change_owner = [&] {
    return observer_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.user_id = kNewUser.id}); });
  };
  set_limits(kNewUser, {.byte_count = 10'000});
  ASSERT_OK(write(writer_, 0, 20'000));
  EXPECT_ERROR(EDQUOT, change_owner());
  set_limits(kNewUser, {.byte_count = kQuotaLimit});
  ASSERT_OK(change_owner());
  fill_quota(writer_, 20'000);
  EXPECT_EQ(get_usage(), Usage());
  EXPECT_EQ(get_usage(kNewUser), (Usage{kQuotaLimit, 1}));
}

TEST_F(QuotaTest, SoftLimitIsEnforcedAfterTheGracePeriodAlsoByANewLeader) {
  set_soft_limit(50'000, 100s);
  ASSERT_OK(write(writer_, 0, 60'000));
  simulator_.run_for(50s);
  get_leader().crash();
  simulator_.run_for(40s);
  ASSERT_OK(write(writer_, 60'000, 1));
  simulator_.run_for(15s);
  EXPECT_ERROR(EDQUOT, write(writer_, 70'000, 1));
  ASSERT_OK(writer_.truncate_file(inode_, 0));
  EXPECT_OK(write(writer_, 0, 60'000));
}

TEST_F(QuotaTest, GracePeriodCanBeSetBeforeTheSoftLimit) {
  set_soft_limit(std::nullopt, 10s);
  set_soft_limit(50'000, std::nullopt);
  ASSERT_OK(write(writer_, 0, 60'000));
  simulator_.run_for(15s);
  EXPECT_ERROR(EDQUOT, write(writer_, 60'000, 1));
}

TEST_F(QuotaTest, GracePeriodRestartsAfterTheUsageWasWithinTheSoftLimit) {
  set_soft_limit(50'000, 20s);
  ASSERT_OK(write(writer_, 0, 60'000));
  simulator_.run_for(5s);
  ASSERT_OK(writer_.truncate_file(inode_, 0));
  simulator_.run_for(10s);
  ASSERT_OK(write(writer_, 0, 60'000));
  simulator_.run_for(15s);
  EXPECT_OK(write(writer_, 60'000, 1));
  simulator_.run_for(10s);
  EXPECT_ERROR(EDQUOT, write(writer_, 70'000, 1));
}

TEST_F(QuotaTest, WritersInAGracePeriodCauseOnePollEachSecond) {
  set_soft_limit(50'000, 1h);
  ASSERT_OK(write(writer_, 0, 60'000));
  simulator_.run_for(5s);
  const uint64_t poll_count = simulator_.get_counter_total("quota_poll_count");
  const TimePoint end_time = simulator_.get_time() + 5s;
  std::vector<std::shared_ptr<std::optional<Status>>> results(nodes_.size());
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const FileHandle file = nodes_[index].get_handle(inode_, OpenMode::kUnreadable);
    results[index] = nodes_[index].start([=, this](FileSystem& fs) -> Task<Status> {
      while (simulator_.get_time() < end_time)
        CO_RETURN_IF_ERROR(co_await fs.write(file, index << 20, Buffer::copy_from("data")));
      co_return Status();
    });
  }
  for (const auto& result : results) {
    wait_until([&] { return result->has_value(); });
    EXPECT_OK(result->value());
  }
  EXPECT_LE(simulator_.get_counter_total("quota_poll_count") - poll_count, 7);
}

TEST_F(QuotaTest, OverwritesDoNotTakeTurnsIfTheRemainderFitsOneWrite) {
  constexpr int64_t kWriteCount = 100;
  constexpr int64_t kWriteSize = 8192;
  ASSERT_OK(write(writer_, 0, kWriteCount * kWriteSize));
  set_limits(kQuotaUser, {.byte_count = kWriteCount * kWriteSize + kWriteSize * 3 / 2});
  std::vector<std::shared_ptr<std::optional<Status>>> results(kWriteCount);
  for (int64_t index = 0; index < kWriteCount; ++index)
    results[index] = start_write(nodes_[index % 2], index * kWriteSize, kWriteSize);
  wait_until(
      [&] { return std::ranges::all_of(results, [](const auto& result) { return result->has_value(); }); });
  for (const auto& result : results) EXPECT_OK(result->value());
  EXPECT_LT(simulator_.get_counter_total("quota_poll_count"), 10);
}

TEST_F(QuotaTest, UserAtTheInodeLimitFailsNoAttemptOfASnapshot) {
  set_limits(kQuotaUser, {.byte_count = int64_t{1} << 30, .inode_count = 1});
  const FileHandle file = writer_.get_handle(inode_, OpenMode::kUnreadable);
  bool is_finished = false;
  const auto appends = writer_.start([&](FileSystem& fs) -> Task<Status> {
    while (!is_finished) CO_RETURN_IF_ERROR((co_await fs.append(file, Buffer::copy_from("line"))).status());
    co_return Status();
  });
  for (int index = 0; index < 5; ++index) {
    const auto creation = observer_.start(
        [=](FileSystem& fs) { return create_snapshot(fs, kRootInode, std::to_string(index), 0); });
    while (!creation->has_value()) EXPECT_ERROR(EDQUOT, create_as_user(metanode_, "other"));
    EXPECT_OK(creation->value());
  }
  is_finished = true;
  wait_until([&] { return appends->has_value(); });
  EXPECT_OK(appends->value());
  EXPECT_EQ(simulator_.get_counter_total("failed_snapshot_attempt_count"), 0);
}

TEST_F(QuotaTest, RepairCorrectsTheUsageAfterTheLossOfTheCatalog) {
  ASSERT_OK(write(metanode_, 0, 100'000));
  const Incarnation incarnation = metanode_.get_incarnation();
  metanode_.shut_down();
  wait_until([&] { return !get_view().members.contains(incarnation); });
  simulator_.run_for(20s);
  observer_.exchange_root_block(kCatalogObject, "malformed");
  get_leader().crash();
  wait_until([&] { return get_view().damage.damaged_objects.contains(kCatalogObject); });
  EXPECT_THAT(
      run_fsck(),
      testing::Contains(
          "user 1000: the usage is 0 bytes and 0 inodes, but its files have 100000 bytes and 1 inodes"));
  EXPECT_THAT(run_checker(simulator_, /*repairs=*/true).problems, testing::IsEmpty());
}

}  // namespace
}  // namespace gyrefs::fs
