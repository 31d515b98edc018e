// The contents, scope and space of snapshots. snapshot_barrier_test.cc has their creation under faults.
#include <sys/stat.h>

#include "fs/leader_command.h"
#include "manager/snapshot_manager.h"
#include "simulation/quota_commands.h"
#include "simulation/tree_change.h"
#include "snapshot_fixture.h"

namespace gyrefs::fs {
namespace {

// Each test ends with a clean fsck.
class SnapshotTest : public SnapshotFixture {
 protected:
  void TearDown() override { EXPECT_THAT(run_fsck(), testing::IsEmpty()); }

  static TreeState read_state(TestNode& node, InodeId directory) {
    return node.run([=](FileSystem& fs) { return read_tree_state(fs, directory); }).value();
  }
  Status scan_project(InodeId directory, proto::QuotaCommand::Scan scan) {
    return writer_.run([=](FileSystem& fs) { return run_scan(fs, directory, scan); });
  }
  InodeId create_project() {
    const InodeId project = create_inode(writer_, kRootInode, "project", S_IFDIR);
    EXPECT_OK(scan_project(project, proto::QuotaCommand::CREATE_PROJECT));
    return project;
  }
  bool has_versions() {
    InodeOwner& owner = writer_.get_instance().get_owner();
    return writer_.get_process().run(owner.acquire_role(file_)).value().record.has_versions();
  }
  // Of a file system without files.
  void expect_no_live_byte() {
    simulator_.run_for(5s);
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
    EXPECT_EQ(run_checker(simulator_, false).region_count, 0);
    TestNode& node = nodes_.emplace_back(simulator_.add_process("last"));
    block::VersionedStore& blocks = node.get_instance().get_context().blocks;
    for (const block::BlockKey& key : node.get_process().run(blocks.list_keys(block::KeySpace::kObject))) {
      if (key.owner > kCatalogObject)
        EXPECT_FALSE(node.get_process().run(blocks.read(key)).value) << key.owner;
    }
  }
};

TEST_F(SnapshotTest, EachSnapshotKeepsItsTreeThroughRandomChangesAndDeletions) {
  simulator_.get_config().page_size = 512;
  const InodeId tree = create_inode(writer_, kRootInode, "tree", S_IFDIR);
  std::map<std::string, TreeState> expected_states;
  for (int step = 0; step < 1500; ++step) {
    TestNode& node = nodes_[simulator_.get_random_below(2)];
    const TreeChange change(simulator_, read_state(node, tree));
    node.run([&](FileSystem& fs) { return change.apply(fs, tree); }).IgnoreError();
    if (simulator_.get_random_below(20) != 0) continue;
    ASSERT_OK(take_snapshot(std::to_string(step)));
    expected_states[std::to_string(step)] = read_state(node, tree);
    if (expected_states.size() > 5) {
      const auto entry = std::next(expected_states.begin(), static_cast<int>(simulator_.get_random_below(6)));
      remove_snapshot(expected_states.extract(entry).key());
    }
    // A node that has read a snapshot answers from its cache.
    node.get_process().run(node.get_instance().get_inodes().evict_all());
    for (const auto& [name, state] : expected_states)
      ASSERT_EQ(read_state(node, find_path(node, ".snapshots/" + name + "/tree").value()), state) << name;
  }
}

TEST_F(SnapshotTest, DeletionOfEveryFileAndSnapshotLeavesNothing) {
  ASSERT_OK(write_once(writer_, file_, 0, old_data_));
  ASSERT_OK(take_snapshot("first"));
  ASSERT_OK(write_once(writer_, file_, 50'000, new_data_));
  ASSERT_OK(take_snapshot("second"));
  ASSERT_OK(unlink_name(reader_, "file"));
  simulator_.run_for(5s);
  EXPECT_ERROR(ESTALE, reader_.try_to_read(file_));
  remove_snapshot("second");
  EXPECT_EQ(read_path(reader_, ".snapshots/first/file").value(), old_data_);
  remove_snapshot("first");
  expect_no_live_byte();
}

TEST_F(SnapshotTest, FileThatWasUnlinkedBeforeTheSnapshotIsNotRetained) {
  ASSERT_OK(write_once(writer_, file_, 0, old_data_));
  const FileHandle file = reader_.get_handle(file_);
  ASSERT_OK(unlink_name(writer_, "file"));
  ASSERT_OK(take_snapshot("first"));
  ASSERT_OK(reader_.run([=](FileSystem& fs) { return fs.close(file); }));
  expect_no_live_byte();
}

TEST_F(SnapshotTest, AdjacentInlineDataKeepsItsBirth) {
  writer_.write(file_, 0, "old data");
  ASSERT_OK(take_snapshot("first"));
  writer_.write(file_, 0, "new");
  EXPECT_EQ(reader_.read_file(file_), "new data");
  EXPECT_EQ(read_path(reader_, ".snapshots/first/file").value(), "old data");
}

TEST_F(SnapshotTest, TruncationInManyStepsPreservesEveryMapping) {
  std::string expected;
  for (int index = 0; index < 700; ++index) {
    expected.resize(expected.size() + 3);
    writer_.write(file_, expected.size(), std::to_string(index));
    expected += std::to_string(index);
  }
  ASSERT_OK(take_snapshot("first"));
  ASSERT_OK(reader_.truncate_file(file_, 10));
  EXPECT_EQ(read_path(administrator_, ".snapshots/first/file").value(), expected);
  remove_snapshot("first");
}

TEST_F(SnapshotTest, ChangesOfASnapshotFail) {
  ASSERT_OK(take_snapshot("first"));
  const InodeId root = find_path(writer_, ".snapshots/first").value();
  const InodeId file = find_path(writer_, ".snapshots/first/file").value();
  EXPECT_ERROR(EROFS, write_once(writer_, file, 0, "new"));
  EXPECT_ERROR(EROFS, writer_.truncate_file(file, 1));
  EXPECT_ERROR(EROFS, writer_.run([=](FileSystem& fs) { return fs.unlink(root, "file"); }));
  EXPECT_ERROR(EROFS, writer_.run([=](FileSystem& fs) { return fs.claim_file(file, FileUse::kWrite); }));
  EXPECT_ERROR(EXDEV, writer_.run([=](FileSystem& fs) { return fs.link(file, kRootInode, "link"); }));
  EXPECT_ERROR(EROFS, writer_.run([=](FileSystem& fs) {
    return fs.rename(kRootInode, "file", root, "moved", RenameMode::kReplace);
  }));
}

TEST_F(SnapshotTest, OpenFileOfADeletedSnapshotNeverShowsALaterOne) {
  writer_.write(file_, 0, "old");
  ASSERT_OK(take_snapshot("name"));
  const FileHandle file = reader_.get_handle(find_path(reader_, ".snapshots/name/file").value());
  const auto read_file = [=](FileSystem& fs) { return fs.read(file, 0, 10); };
  EXPECT_OK(reader_.run(read_file));
  remove_snapshot("name");
  EXPECT_ERROR(ENOENT, find_path(reader_, ".snapshots"));
  writer_.write(file_, 0, "new");
  ASSERT_OK(take_snapshot("name"));
  EXPECT_EQ(read_path(reader_, ".snapshots/name/file").value(), "new");
  EXPECT_ERROR(ESTALE, reader_.run(read_file));
}

TEST_F(SnapshotTest, ReplayOfAnAppliedWriteKeepsTheExtentsOfADeletedFile) {
  ASSERT_OK(write_once(reader_, file_, 0, old_data_));
  ASSERT_OK(take_snapshot("first"));
  ASSERT_OK(unlink_name(administrator_, "file"));
  simulator_.run_for(800ms);
  EXPECT_ERROR(ESTALE, administrator_.try_to_read(file_));
  const Incarnation incarnation = reader_.get_incarnation();
  reader_.get_process().crash();
  wait_until([&] { return get_view().get_state(incarnation) == cluster::MemberState::kRecovered; });
  EXPECT_GT(get_count("probe_replayed_write_batch"), 0);
  EXPECT_EQ(read_path(writer_, ".snapshots/first/file").value(), old_data_);
}

TEST_F(SnapshotTest, RegistrationAfterTheDeletionLeaksNothing) {
  ASSERT_OK(write_once(writer_, file_, 0, old_data_));
  create_inode(administrator_, kRootInode, "other", S_IFREG);
  ASSERT_OK(take_snapshot("first"));
  administrator_.get_process()
      .run(administrator_.get_instance().get_owner().acquire_role(kRootInode))
      .IgnoreError();
  ASSERT_OK(writer_.truncate_file(file_, 0));
  simulator_.get_network().partition(writer_.get_host(), administrator_.get_host());
  simulator_.run_for(200ms);
  remove_snapshot("first");
  simulator_.get_network().heal_all();
  simulator_.run_for(1s);
  EXPECT_FALSE(has_versions());
}

TEST_F(SnapshotTest, PurgeWaitsForAMetanodeWithAnOlderView) {
  for (int count = 0; count < 8; ++count) {
    ASSERT_OK(write_once(writer_, file_, 0, old_data_));
    ASSERT_OK(take_snapshot("first"));
    ASSERT_OK(writer_.truncate_file(file_, 0));
    simulator_.run_for(200ms);
    simulator_.get_network().partition_one_way(get_leader().get_host(), writer_.get_host());
    const auto deletion = administrator_.start([](FileSystem& fs) { return delete_snapshot(fs, "first"); });
    simulator_.run_for(200ms);
    simulator_.get_network().heal_all();
    ASSERT_OK(wait_for_status(deletion));
    wait_until([&] { return get_view().snapshots.entries.empty(); });
    ASSERT_FALSE(has_versions());
  }
}

TEST_F(SnapshotTest, MetanodeWaitsForTheViewOfItsPredecessor) {
  InodeOwner& owner = writer_.get_instance().get_owner();
  ASSERT_OK(writer_.run([&](FileSystem&) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner.take_over_live(file_));
    inode.record.set_purge_epoch(get_view().epoch + 1);
    InodeChange change;
    change.update(inode);
    co_return co_await owner.commit(std::move(change), inode);
  }));
  const auto result = writer_.start([&](FileSystem& fs) { return fs.set_attributes(file_, {.mode = 0}); });
  simulator_.run_for(100ms);
  EXPECT_FALSE(result->has_value());
  nodes_.emplace_back(simulator_.add_process("joining"));
  wait_until([&] { return result->has_value(); });
}

TEST_F(SnapshotTest, ProjectSnapshotPreservesOnlyItsProject) {
  const InodeId project = create_project();
  const InodeId inner_file = create_inode(writer_, project, "inner", S_IFREG);
  writer_.write(inner_file, 0, old_data_);
  writer_.write(file_, 0, old_data_);
  ASSERT_OK(take_snapshot("first", project));
  writer_.write(file_, 0, new_data_);
  EXPECT_EQ(reader_.read_file(file_), new_data_);
  EXPECT_EQ(get_count("stored_version_count"), 0);
  ASSERT_OK(writer_.truncate_file(inner_file, 0));
  EXPECT_EQ(read_path(reader_, "project/.snapshots/first/inner").value(), old_data_);
  EXPECT_ERROR(ENOENT, find_path(reader_, ".snapshots"));
  remove_snapshot("first");
}

TEST_F(SnapshotTest, ProjectWithASnapshotCannotBeRemoved) {
  const InodeId project = create_project();
  ASSERT_OK(take_snapshot("first", project));
  const auto remove_directory = [](FileSystem& fs) { return fs.remove_directory(kRootInode, "project"); };
  EXPECT_ERROR(ENOTEMPTY, reader_.run(remove_directory));
  EXPECT_ERROR(EBUSY, scan_project(project, proto::QuotaCommand::REMOVE_PROJECT));
  remove_snapshot("first");
  EXPECT_OK(reader_.run(remove_directory));
}

TEST_F(SnapshotTest, LeaderRefusesADirectoryThatIsNoProjectAtTheInstant) {
  proto::CreateSnapshotRequest request;
  request.set_name("first");
  request.set_directory(create_inode(writer_, kRootInode, "directory", S_IFDIR));
  EXPECT_ERROR(ENOTDIR, writer_.run([&](FileSystem&) {
    return send_leader_command<proto::SnapshotCommandReply>(writer_.get_instance().get_context(), request);
  }));
}

TEST_F(SnapshotTest, NumberOfSnapshotsIsLimited) {
  for (size_t index = 0; index < manager::SnapshotManager::kMaxSnapshotCount; ++index) {
    writer_.write(file_, 0, std::to_string(index));
    ASSERT_OK(take_snapshot(std::to_string(index)));
  }
  EXPECT_ERROR(EMLINK, take_snapshot("last"));
  EXPECT_EQ(read_path(reader_, ".snapshots/123/file").value(), "123");
}

TEST_F(SnapshotTest, UnnamedFileIsOnlyInTheSnapshotsAfterItsFirstLink) {
  const NewInode properties{.mode = S_IFREG | 0600, .is_unnamed = true};
  const auto create_unnamed_file = [&](FileSystem& fs) { return fs.create(kRootInode, "", properties); };
  const InodeId discarded = writer_.run(create_unnamed_file)->inode;
  const FileHandle handle = writer_.get_handle(discarded);
  writer_.write(discarded, 0, old_data_);
  const InodeId linked = writer_.run(create_unnamed_file)->inode;
  writer_.write(linked, 0, old_data_ + old_data_);
  ASSERT_OK(take_snapshot("before"));
  ASSERT_OK(writer_.run([=](FileSystem& fs) { return fs.link(linked, kRootInode, "linked"); }));
  const uint64_t version_count = get_count("stored_version_count");
  ASSERT_OK(writer_.run([=](FileSystem& fs) { return fs.close(handle); }));
  writer_.write(linked, 0, new_data_);
  simulator_.run_for(10s);
  ASSERT_OK(take_snapshot("after"));
  EXPECT_EQ(get_count("stored_version_count"), version_count);
  EXPECT_FALSE(writer_.get_process()
                   .run(writer_.get_instance().get_owner().take_over({discarded}))
                   ->at(discarded)
                   .object->exists());

  ASSERT_OK(writer_.truncate_file(linked, 0));
  EXPECT_EQ(read_path(reader_, ".snapshots/after/linked").value(), new_data_ + old_data_);
  EXPECT_ERROR(ENOENT, find_path(reader_, ".snapshots/before/linked"));
}

}  // namespace
}  // namespace gyrefs::fs
