#include <sys/stat.h>

#include "file_system_fixture.h"
#include "fuse/entries/directory_tracker.h"
#include "simulation/kernel_sizes.h"

namespace gyrefs::fs {
namespace {

// A kernel whose directory updates last until `update` is set.
class BlockedKernel final : public KernelSizes {
 public:
  using KernelSizes::KernelSizes;

  std::shared_ptr<Event> start_directory_update(InodeId, std::vector<std::string>) override {
    ++update_count;
    return update;
  }
  void start_directory_check() override { ++check_count; }

  std::shared_ptr<Event> update = std::make_shared<Event>();
  int update_count = 0;
  int check_count = 0;
};

class DirectoryWatchTest : public FileSystemFixture {
 protected:
  DirectoryWatchTest() {
    watcher_.get_node().set_kernel_cache_listener(&kernel_);
    // The token of the new directory is prefetched.
    simulator_.run_for(1s);
  }

  InodeId create_directory(const std::string& name) {
    return renamer_.run([=](FileSystem& fs) { return fs.create(kRootInode, name, {.mode = S_IFDIR | 0755}); })
        .value()
        .inode;
  }
  auto start_watch() {
    return watcher_.start([inode = directory_](FileSystem& fs) { return fs.watch_directory(inode); });
  }
  auto start_rename(Credentials caller = {}) {
    return renamer_.start([=](FileSystem& fs) {
      return fs.rename(kRootInode, "old", kRootInode, "new", RenameMode::kReplace, caller);
    });
  }
  std::shared_ptr<MovePermit> acquire_permit() {
    return renamer_.run([inode = directory_](FileSystem& fs) { return fs.try_to_get_move_permit({{inode}}); })
        .value();
  }
  // Returns the value of the result of TestNode::start.
  template <typename Value>
  Value wait_for_result(const std::shared_ptr<std::optional<Value>>& result) {
    wait_until([&] { return result->has_value(); });
    return std::move(**result);
  }
  bool is_watcher_listed() {
    token::TokenClient& tokens = nodes_[2].get_instance().get_context().tokens;
    return nodes_[2]
        .get_process()
        .run(tokens.list_holders({directory_, token::TokenKind::kLocation}, token::TokenMode::kRead))
        .contains(watcher_.get_incarnation());
  }

  TestNode& renamer_ = nodes_[0];
  TestNode& watcher_ = nodes_[1];
  BlockedKernel kernel_{simulator_, watcher_.get_process()};
  const InodeId directory_ = create_directory("old");
};

TEST_F(DirectoryWatchTest, WatchThatTimesOutReleasesItsToken) {
  std::shared_ptr<MovePermit> permit = acquire_permit();
  const TimePoint deadline = watcher_.get_process().get_time() + 1s;
  EXPECT_ERROR(EIO, watcher_.get_process().run(
                        watcher_.get_node().call(deadline, &FileSystem::watch_directory, directory_)));
  permit.reset();
  simulator_.run_for(1s);
  EXPECT_FALSE(is_watcher_listed());

  Result<DirectoryWatch> watch = wait_for_result(start_watch());
  simulator_.run_for(1s);
  EXPECT_TRUE(is_watcher_listed());
  watch->reset();
  simulator_.run_for(1s);
  EXPECT_FALSE(is_watcher_listed());
}

TEST_F(DirectoryWatchTest, LookupIsRepeatedIfNoticeArrivesDuringItsCheck) {
  SimulatedProcess& process = watcher_.get_process();
  fuse::NodeTable table(process.get_metrics());
  fuse::AgentLauncher unused_launcher(process.get_environment().runtime, {}, {}, {});
  fuse::DirectoryTracker tracker(
      process.get_environment(), watcher_.get_node(), table, [](fuse::KernelNode&) -> Task<> { co_return; },
      unused_launcher);
  const auto rename_during_check = [&](const Attributes&) -> Task<Status> {
    const auto result = start_rename();
    while (kernel_.update_count == 0) co_await process.sleep_for(1ms);
    co_await tracker.start_update(directory_, {"new"})->wait();
    kernel_.update->set();
    co_return Status();
  };
  const fuse::Request request{.arguments = "old", .inode = kRootInode};
  EXPECT_ERROR(ENOENT, process.run(tracker.look_up_entry(request, rename_during_check)));
  simulator_.run_for(1s);
  EXPECT_FALSE(is_watcher_listed());
}

TEST_F(DirectoryWatchTest, PermitForUnwatchedDirectoryDelaysNewWatch) {
  std::shared_ptr<MovePermit> permit = acquire_permit();
  EXPECT_EQ(permit->directories, std::set{directory_});
  const auto watch = start_watch();
  simulator_.run_for(1s);
  EXPECT_FALSE(watch->has_value());
  permit.reset();
  wait_until([&] { return watch->has_value(); });
  EXPECT_EQ(acquire_permit()->directories, std::nullopt);
}

TEST_F(DirectoryWatchTest, RenameOfDirectoryOutsideItsPermitHasNoEffect) {
  EXPECT_ERROR(ClusterError::kMissingMovePermit,
               wait_for_result(start_rename({.movable_directories = {{directory_ + 1}}})));
  EXPECT_OK(wait_for_result(start_rename({.movable_directories = {{directory_}}})));
}

TEST_F(DirectoryWatchTest, WaitUnderKernelLocksFailsOnceThePermitHolderNeedsThem) {
  const Result<DirectoryWatch> watch = wait_for_result(start_watch());
  const std::shared_ptr<MovePermit> permit = acquire_permit();
  const auto wait = watcher_.start([](FileSystem& fs) { return fs.get_move_permit(KernelLocks::kHeld); });
  simulator_.run_for(1s);
  EXPECT_FALSE(wait->has_value());
  const auto rename = start_rename();
  EXPECT_ERROR(ClusterError::kConflict, wait_for_result(wait));
  simulator_.run_for(1s);
  EXPECT_FALSE(rename->has_value());
  kernel_.update->set();
  EXPECT_OK(wait_for_result(rename));
}

TEST_F(DirectoryWatchTest, WaitWithoutKnownKernelLocksFailsOnceANoticeHasStalled) {
  const Result<DirectoryWatch> watch = wait_for_result(start_watch());
  const std::shared_ptr<MovePermit> permit = acquire_permit();
  const auto wait = watcher_.start([](FileSystem& fs) { return fs.get_move_permit(KernelLocks::kFree); });
  const auto rename = start_rename();
  simulator_.run_for(1s);
  EXPECT_FALSE(wait->has_value());
  EXPECT_ERROR(ClusterError::kConflict, wait_for_result(wait));
  kernel_.update->set();
  EXPECT_OK(wait_for_result(rename));
}

TEST_F(DirectoryWatchTest, WaitUnderKernelLocksSharesThePermitOfALocalHolder) {
  const auto get_permit = [&](KernelLocks locks) {
    return watcher_.run([locks](FileSystem& fs) { return fs.get_move_permit(locks); }).value();
  };
  const std::shared_ptr<MovePermit> permit = get_permit(KernelLocks::kFree);
  EXPECT_EQ(get_permit(KernelLocks::kHeld), permit);
  ++permit->reservation_count;
  simulator_.run_for(10s);
  EXPECT_EQ(get_permit(KernelLocks::kHeld), permit);
  --permit->reservation_count;
  const auto wait = watcher_.start([](FileSystem& fs) { return fs.get_move_permit(KernelLocks::kHeld); });
  simulator_.run_for(10s);
  EXPECT_FALSE(wait->has_value());
  EXPECT_TRUE(permit->is_held);
}

TEST_F(DirectoryWatchTest, RemovalAndRenameOfAWatchedDirectoryExcludeEachOther) {
  const InodeId other_directory = create_directory("other");
  const Result<DirectoryWatch> watch = wait_for_result(start_watch());
  const auto get_removal_permit = [&](InodeId inode) {
    return watcher_.run([inode](FileSystem& fs) { return fs.try_to_get_removal_permit(inode); });
  };
  std::shared_ptr<MovePermit> removal_permit = get_removal_permit(directory_).value();
  const std::shared_ptr<MovePermit> rename_permit = acquire_permit();
  const auto wait =
      renamer_.start([inode = directory_](FileSystem& fs) { return fs.delay_removal({inode}); });
  simulator_.run_for(1s);
  EXPECT_FALSE(wait->has_value());
  removal_permit.reset();
  std::shared_ptr<MovePermit> removal_delay = wait_for_result(wait).value();
  EXPECT_ERROR(ClusterError::kConflict, get_removal_permit(directory_));
  EXPECT_OK(get_removal_permit(other_directory));
  removal_delay.reset();
  simulator_.run_for(1s);
  EXPECT_OK(get_removal_permit(directory_));
}

TEST_F(DirectoryWatchTest, RemovalOfDirectoryOutsideItsPermitHasNoEffect) {
  const auto remove_directory = [&](InodeId permitted_inode) {
    return renamer_.run([=](FileSystem& fs) {
      return fs.remove_directory(kRootInode, "old", {.movable_directories = {{permitted_inode}}});
    });
  };
  EXPECT_ERROR(ClusterError::kMissingMovePermit, remove_directory(directory_ + 1));
  EXPECT_OK(remove_directory(directory_));
}

TEST_F(DirectoryWatchTest, WatcherChecksItsDirectoriesIfRenamerDiesBeforeItsNotice) {
  const Result<DirectoryWatch> watch = wait_for_result(start_watch());
  start_rename();
  wait_until([&] { return renamer_.get_process().get_metrics().get_counter("watcher_listing_count") > 0; });
  renamer_.get_process().crash();
  wait_until([&] { return kernel_.check_count > 0; });
  EXPECT_EQ(kernel_.update_count, 0);
  EXPECT_OK(watcher_.run([](FileSystem& fs) { return fs.lookup(kRootInode, "new"); }));
}

}  // namespace
}  // namespace gyrefs::fs
