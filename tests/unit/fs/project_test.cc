#include <sys/stat.h>

#include "file_system_fixture.h"
#include "simulation/quota_commands.h"

namespace gyrefs::fs {
namespace {

// `scanner_` runs the commands, and `user_` changes the tree. Each test ends with a clean fsck.
class ProjectTest : public FileSystemFixture {
 protected:
  void TearDown() override { EXPECT_THAT(run_fsck(), testing::IsEmpty()); }

  InodeId create(InodeId directory, const std::string& name, uint32_t type = S_IFREG) {
    return user_.run([=](FileSystem& fs) { return fs.create(directory, name, {.mode = type}); })
        .value()
        .inode;
  }
  Status link(InodeId inode, InodeId directory, const std::string& name) {
    return user_.run([=](FileSystem& fs) { return fs.link(inode, directory, name); }).status();
  }
  Status rename(InodeId source, const std::string& name, InodeId target, const std::string& new_name,
                RenameMode mode = RenameMode::kReplace) {
    return user_.run([=](FileSystem& fs) { return fs.rename(source, name, target, new_name, mode); });
  }
  static auto start_scan(TestNode& node, InodeId directory,
                         proto::QuotaCommand::Scan scan = proto::QuotaCommand::CREATE_PROJECT) {
    return node.start([=](FileSystem& fs) { return run_scan(fs, directory, scan); });
  }
  Status finish_scan(const std::shared_ptr<std::optional<Status>>& result) {
    wait_until([&] { return result->has_value(); });
    return result->value();
  }
  InodeId get_project(InodeId inode) {
    return user_.run([=](FileSystem& fs) { return fs.get_attributes(inode); }).value().project;
  }
  std::vector<DirectoryEntry> list_directory(InodeId directory) {
    return user_.run([=](FileSystem& fs) { return fs.read_directory(directory, kParentCookie, 10'000); })
        .value();
  }
  // Returns the projects of all inodes from `directory` down.
  std::map<InodeId, InodeId> list_projects(InodeId directory) {
    std::map<InodeId, InodeId> projects;
    for (std::vector directories{directory}; !directories.empty();) {
      directory = directories.back();
      directories.pop_back();
      projects[directory] = get_project(directory);
      for (const DirectoryEntry& entry : list_directory(directory)) {
        if (S_ISDIR(entry.type)) directories.push_back(entry.inode);
        projects[entry.inode] = get_project(entry.inode);
      }
    }
    return projects;
  }
  void expect_complete_project() {
    const std::map<InodeId, InodeId> projects = list_projects(root_);
    EXPECT_THAT(projects, testing::Each(testing::Pair(testing::_, root_)));
    const QuotaReport report =
        user_.run([&](FileSystem& fs) { return fs.get_quota_admin().report_accounts(root_, {}); }).value();
    EXPECT_EQ(report.entries.at(0).usage.inode_count, projects.size());
    EXPECT_EQ(report.entries.at(0).path, "/project");
    EXPECT_FALSE(report.entries.at(0).is_pending);
  }
  // Creates `count` files in the project's directory, and returns the first.
  InodeId create_files(int count) {
    const InodeId first = create(root_, "0");
    for (int index = 1; index < count; ++index) create(root_, std::to_string(index));
    return first;
  }
  void wait_for_assignment(InodeId inode) {
    for (int count = 0; count < 10'000 && get_project(inode) == 0; ++count) simulator_.run_for(1ms);
  }

  TestNode& scanner_ = nodes_[0];
  TestNode& user_ = nodes_[2];
  const InodeId root_ = create(kRootInode, "project", S_IFDIR);
  const InodeId outside_ = create(kRootInode, "outside", S_IFDIR);
};

TEST_F(ProjectTest, NoLinkOrRenameCrossesTheBoundary) {
  const InodeId subdirectory = create(root_, "directory", S_IFDIR);
  const InodeId file = create(subdirectory, "file");
  ASSERT_OK(link(file, root_, "link"));
  const InodeId other_file = create(outside_, "file");
  ASSERT_OK(finish_scan(start_scan(scanner_, root_)));
  create(subdirectory, "later");
  EXPECT_ERROR(EXDEV, link(file, outside_, "link"));
  EXPECT_ERROR(EXDEV, link(other_file, root_, "other"));
  EXPECT_ERROR(EXDEV, rename(root_, "directory", outside_, "directory"));
  EXPECT_ERROR(EXDEV, rename(outside_, "file", root_, "link", RenameMode::kExchange));
  EXPECT_OK(rename(subdirectory, "file", root_, "file"));
  EXPECT_OK(rename(kRootInode, "project", outside_, "moved"));
  EXPECT_OK(rename(outside_, "moved", kRootInode, "project"));
  expect_complete_project();

  ASSERT_OK(finish_scan(start_scan(scanner_, root_, proto::QuotaCommand::REMOVE_PROJECT)));
  EXPECT_THAT(list_projects(root_), testing::Each(testing::Pair(testing::_, 0)));
  EXPECT_OK(rename(root_, "directory", outside_, "directory"));
}

TEST_F(ProjectTest, RefusalChangesNothing) {
  const InodeId subdirectory = create(root_, "directory", S_IFDIR);
  ASSERT_OK(link(create(subdirectory, "file"), outside_, "link"));
  const Status status = finish_scan(start_scan(scanner_, root_));
  EXPECT_ERROR(EXDEV, status);
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("directory/file has a hard link outside"));
  EXPECT_THAT(list_projects(root_), testing::Each(testing::Pair(testing::_, 0)));

  ASSERT_OK(user_.run([&](FileSystem& fs) { return fs.unlink(outside_, "link"); }));
  ASSERT_OK(finish_scan(start_scan(scanner_, subdirectory)));
  EXPECT_ERROR(EEXIST, finish_scan(start_scan(scanner_, root_)));
  EXPECT_EQ(get_project(root_), 0);
  EXPECT_ERROR(EINVAL, finish_scan(start_scan(scanner_, kRootInode)));
}

TEST_F(ProjectTest, LinkThatLeavesTheTreeDuringTheScanIsRefused) {
  const InodeId first = create_files(200);
  const InodeId last = create(root_, "last");
  const auto result = start_scan(scanner_, root_);
  wait_for_assignment(first);
  ASSERT_OK(link(last, outside_, "link"));
  EXPECT_ERROR(EXDEV, finish_scan(result));
  ASSERT_OK(user_.run([&](FileSystem& fs) { return fs.unlink(outside_, "link"); }));
  ASSERT_OK(finish_scan(start_scan(scanner_, root_)));
  expect_complete_project();
}

TEST_F(ProjectTest, ScanFindsAFileThatReplacesAScannedName) {
  const InodeId first = create_files(200);
  const auto result = start_scan(scanner_, root_);
  wait_for_assignment(first);
  ASSERT_OK(rename(root_, "199", root_, "0"));
  ASSERT_OK(finish_scan(result));
  expect_complete_project();
}

TEST_F(ProjectTest, AnotherNodeCompletesAnInterruptedScan) {
  const InodeId first = create_files(200);
  start_scan(scanner_, root_);
  wait_for_assignment(first);
  scanner_.get_process().crash(CrashKind::kPowerLoss);
  ASSERT_OK(finish_scan(start_scan(nodes_[1], root_)));
  expect_complete_project();
}

TEST_F(ProjectTest, ScanIsCompleteUnderRandomRenames) {
  std::vector directories{root_};
  const auto pick_directory = [&] { return directories[simulator_.get_random_below(directories.size())]; };
  for (int index = 0; index < 150; ++index) {
    const InodeId inode = create(pick_directory(), std::to_string(index), index % 5 == 0 ? S_IFDIR : S_IFREG);
    if (index % 5 == 0) directories.push_back(inode);
  }
  for (int round = 0; round < 5; ++round) {
    const auto result = start_scan(scanner_, root_);
    for (int index = 0; !result->has_value(); ++index) {
      const InodeId source = pick_directory();
      const std::vector<DirectoryEntry> entries = list_directory(source);
      if (entries.empty()) continue;
      const Status status = rename(source, entries[simulator_.get_random_below(entries.size())].name,
                                   pick_directory(), fmt::format("{}.{}", round, index));
      EXPECT_THAT(get_error_number(status), testing::AnyOf(0, EXDEV, EINVAL));
    }
    ASSERT_OK(result->value());
    expect_complete_project();
    ASSERT_OK(finish_scan(start_scan(scanner_, root_, proto::QuotaCommand::REMOVE_PROJECT)));
  }
}

TEST_F(ProjectTest, LinkThatMovesDuringTheCountOfTheLinksIsRefused) {
  const InodeId first = create(root_, "first", S_IFDIR);
  const InodeId second = create(root_, "second", S_IFDIR);
  const InodeId last = create(root_, "last", S_IFDIR);
  const InodeId file = create(first, "file");
  const InodeId marker = create(second, "marker");
  for (int index = 0; index < 200; ++index) create(last, std::to_string(index));
  ASSERT_OK(link(file, second, "file"));
  ASSERT_OK(link(file, last, "file"));
  const auto result = start_scan(scanner_, root_);
  wait_for_assignment(marker);
  // The count waits for this lock, and holds no other meanwhile.
  auto directory = scanner_.get_process().run(scanner_.get_instance().get_owner().lock(second));
  simulator_.run_for(2s);
  ASSERT_OK(rename(first, "file", outside_, "file"));
  directory = LockedInode();
  EXPECT_ERROR(EXDEV, finish_scan(result));
  EXPECT_EQ(get_project(file), 0);
}

TEST_F(ProjectTest, ScanSucceedsWhileNewFilesAreLinkedWithinTheTree) {
  const InodeId published = create(root_, "published", S_IFDIR);
  for (int index = 0; index < 300; ++index) create(root_, std::to_string(index), S_IFDIR);
  const InodeId work = create(root_, "work", S_IFDIR);
  const auto result = start_scan(scanner_, root_);
  for (int index = 0; !result->has_value(); ++index) {
    const std::string name = std::to_string(index);
    // A file that the scan has not reached cannot enter an assigned directory.
    EXPECT_THAT(get_error_number(link(create(work, name), published, name)), testing::AnyOf(0, EXDEV));
  }
  ASSERT_OK(finish_scan(result));
  expect_complete_project();
}

TEST_F(ProjectTest, UnnamedFileFollowsTheDirectoryOfItsCreation) {
  const InodeId work = create(root_, "work", S_IFDIR);
  const auto create_unnamed_file = [&](InodeId directory) {
    const NewInode properties{.mode = S_IFREG | 0600, .is_unnamed = true};
    const InodeId inode =
        user_.run([=](FileSystem& fs) { return fs.create(directory, "", properties); })->inode;
    user_.get_handle(inode);
    return inode;
  };
  const InodeId inner_file = create_unnamed_file(work);
  const InodeId outer_file = create_unnamed_file(outside_);
  ASSERT_OK(finish_scan(start_scan(scanner_, root_)));
  EXPECT_ERROR(EXDEV, link(outer_file, root_, "outer"));
  ASSERT_OK(link(inner_file, root_, "inner"));
  expect_complete_project();

  const InodeId later_file = create_unnamed_file(work);
  EXPECT_ERROR(EXDEV, link(later_file, outside_, "later"));
  ASSERT_OK(finish_scan(start_scan(scanner_, root_, proto::QuotaCommand::REMOVE_PROJECT)));
  ASSERT_OK(link(later_file, work, "later"));
  EXPECT_EQ(get_project(later_file), 0);
}

}  // namespace
}  // namespace gyrefs::fs
