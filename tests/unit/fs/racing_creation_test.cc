// The creation of a name that exists fails without a token, and without a stored result.

#include <sys/stat.h>

#include <ranges>

#include "file_system_fixture.h"
#include "fs/client/metanode_client.h"
#include "fs/credentials.h"

namespace gyrefs::fs {
namespace {

// `metanode_` is the metanode of the root directory.
class RacingCreationTest : public FileSystemFixture {
 protected:
  RacingCreationTest() {
    EXPECT_OK(metanode_.run([](FileSystem& fs) { return fs.set_attributes(kRootInode, {.mode = 0777}); }));
  }

  void TearDown() override {
    simulator_.get_network().heal_all();
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  static Task<Result<Attributes>> create_checkpoint(FileSystem& fs) {
    return fs.create(kRootInode, "checkpoint", {.mode = S_IFREG});
  }
  static Task<Result<Attributes>> look_up_checkpoint(FileSystem& fs) {
    return fs.lookup(kRootInode, "checkpoint");
  }

  // The changes of `metanode_` stay in its memory from now on.
  void partition_metanode_from_disks() {
    for (const SimulatedProcess* server : cluster_.block_servers)
      simulator_.get_network().partition(metanode_.get_host(), server->get_host());
  }

  // Sends one attempt of the first request of `sender_`, whose call stays in progress.
  proto::DirectoryChangeReply send_creation_attempt(bool is_retry) {
    const NodeContext& context = sender_.get_instance().get_context();
    const RequestLeases::Request call(context.request_leases, TimePoint::max());
    proto::DirectoryChangeRequest request;
    request.set_name("checkpoint");
    request.mutable_create()->set_mode(S_IFREG);
    *request.mutable_caller() = serialize_credentials({});
    request.set_sequence(1);
    request.set_is_retry(is_retry);
    request.mutable_lease()->set_request_id(call.get_id());
    const InodeReference directory = sender_.get_instance().get_inodes().get(kRootInode);
    return sender_.get_process()
        .run(call_metanode<proto::DirectoryChangeReply>(context, *directory, std::move(request)))
        .value();
  }

  TestNode& metanode_ = nodes_[0];
  TestNode& sender_ = nodes_[1];
  TestNode& observer_ = nodes_[2];
};

TEST_F(RacingCreationTest, OneOfManyNodesCreatesTheFileAndNoOtherIsAskedToConfirm) {
  while (nodes_.size() < 20)
    nodes_.emplace_back(simulator_.add_process(fmt::format("racer-{}", nodes_.size())));
  std::vector<std::shared_ptr<std::optional<Result<Attributes>>>> results;
  for (TestNode& node : nodes_ | std::views::drop(1)) results.push_back(node.start(create_checkpoint));
  wait_until(
      [&] { return std::ranges::all_of(results, [](const auto& result) { return result->has_value(); }); });
  EXPECT_EQ(std::ranges::count_if(results, [](const auto& result) { return (*result)->ok(); }), 1);
  EXPECT_EQ(std::ranges::count_if(results, [](const auto& result) { return has_error(**result, EEXIST); }),
            results.size() - 1);
  EXPECT_EQ(simulator_.get_counter_total("request_confirmation_count"), 0);
}

TEST_F(RacingCreationTest, LosersDoNotRevokeTheEntriesOfANodeThatKeepsLookingNamesUp) {
  while (nodes_.size() < 20)
    nodes_.emplace_back(simulator_.add_process(fmt::format("racer-{}", nodes_.size())));
  simulator_.run_for(5s);
  bool is_finished = false;
  const auto lookups = observer_.start([&](FileSystem& fs) -> Task<Status> {
    while (!is_finished) {
      (co_await fs.lookup(kRootInode, "absent")).IgnoreError();
      co_await observer_.get_process().sleep_for(10us);
    }
    co_return Status();
  });
  simulator_.run_for(10ms);
  const Metrics& metrics = metanode_.get_process().get_environment().metrics;
  const uint64_t initial_count = metrics.get_counters().at("token_request_count");
  std::vector<std::shared_ptr<std::optional<Result<Attributes>>>> results;
  for (TestNode& node : nodes_ | std::views::drop(3)) results.push_back(node.start(create_checkpoint));
  wait_until(
      [&] { return std::ranges::all_of(results, [](const auto& result) { return result->has_value(); }); });
  is_finished = true;
  wait_until([&] { return lookups->has_value(); });
  // The attribute token of the directory, and the metanode tokens of this inode and of a later one.
  EXPECT_EQ(metrics.get_counters().at("token_request_count") - initial_count, 3);
}

TEST_F(RacingCreationTest, ExistingNameRevokesNoCachedEntry) {
  ASSERT_OK(metanode_.run(create_checkpoint));
  simulator_.run_for(1s);
  for (int index = 0; index < 2; ++index) ASSERT_OK(observer_.run(look_up_checkpoint));
  const InodeReference directory = observer_.get_instance().get_inodes().get(kRootInode);
  ASSERT_EQ(directory->attributes.entries.size(), 1);
  EXPECT_ERROR(EEXIST, sender_.run(create_checkpoint));
  EXPECT_EQ(directory->attributes.entries.size(), 1);
}

TEST_F(RacingCreationTest, ExistingNameIsReportedOnlyIfItsEntrySurvivesTheMetanode) {
  metanode_.create_file("other");
  partition_metanode_from_disks();
  metanode_.start(create_checkpoint);
  simulator_.run_for(100ms);
  const auto creation = sender_.start(create_checkpoint);
  simulator_.run_for(100ms);
  metanode_.get_process().crash(CrashKind::kPowerLoss);
  wait_until([&] { return creation->has_value(); });
  ASSERT_OK(creation->value());
  EXPECT_EQ(observer_.run(look_up_checkpoint).value().inode, (*creation)->value().inode);
}

// A creation waits for an earlier creation of its name, but not for a rename.
TEST_F(RacingCreationTest, ExistingNameIsReportedOnlyIfItsRenameSurvivesTheMetanode) {
  metanode_.create_file("other");
  partition_metanode_from_disks();
  metanode_.start([](FileSystem& fs) {
    return fs.rename(kRootInode, "other", kRootInode, "checkpoint", RenameMode::kReplace);
  });
  simulator_.run_for(100ms);
  const auto creation = sender_.start(create_checkpoint);
  simulator_.run_for(100ms);
  metanode_.get_process().crash(CrashKind::kPowerLoss);
  wait_until([&] { return creation->has_value(); });
  ASSERT_OK(creation->value());
  EXPECT_EQ(observer_.run(look_up_checkpoint).value().inode, (*creation)->value().inode);
}

TEST_F(RacingCreationTest, RetryAfterAFailoverReturnsTheFileThatItsFirstAttemptCreated) {
  metanode_.create_file("other");
  // The change takes effect, and then its reply is lost.
  partition_metanode_from_disks();
  const auto creation = sender_.start(create_checkpoint);
  simulator_.run_for(100ms);
  simulator_.get_network().heal_all();
  simulator_.get_network().partition_one_way(metanode_.get_host(), sender_.get_host());
  const InodeId inode = observer_.run(look_up_checkpoint).value().inode;
  ASSERT_FALSE(creation->has_value());
  metanode_.get_process().crash(CrashKind::kPowerLoss);
  wait_until([&] { return creation->has_value(); });
  ASSERT_OK(creation->value());
  EXPECT_EQ((*creation)->value().inode, inode);
}

TEST_F(RacingCreationTest, DuplicateOfASuccessfulFirstAttemptGetsItsResult) {
  const proto::DirectoryChangeReply reply = send_creation_attempt(false);
  ASSERT_EQ(reply.error_code(), 0);
  const proto::DirectoryChangeReply duplicate_reply = send_creation_attempt(false);
  EXPECT_EQ(duplicate_reply.error_code(), 0);
  EXPECT_EQ(duplicate_reply.created_inode(), reply.created_inode());
}

TEST_F(RacingCreationTest, FailedRetryPreventsItsDelayedFirstAttempt) {
  ASSERT_OK(metanode_.run(create_checkpoint));
  ASSERT_EQ(send_creation_attempt(true).error_code(), EEXIST);
  ASSERT_OK(metanode_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "checkpoint"); }));
  EXPECT_EQ(send_creation_attempt(false).error_code(), EEXIST);
  EXPECT_ERROR(ENOENT, observer_.run(look_up_checkpoint));
}

}  // namespace
}  // namespace gyrefs::fs
