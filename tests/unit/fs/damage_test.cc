// Each test damages one kind of metadata on all replicas. random_damage_test.cc combines them.
#include <sys/stat.h>

#include "cluster/cluster_record.h"
#include "cluster/damage_reporting.h"
#include "file_system_fixture.h"
#include "fsck/fsck.h"
#include "storage/tree_node.h"

namespace gyrefs::fs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DamageTest : public FileSystemFixture {
 protected:
  using Kind = fsck::DamagedFile::Kind;

  DamageTest() {
    simulator_.get_config().page_size = 512;
    creator_.write(intact_, 0, "intact");
  }

  // Afterwards the objects are stored, and no node has them open.
  void unmount_creator() {
    creator_.shut_down();
    simulator_.run_for(5s);
  }

  InodeId create_inode(TestNode& node, InodeId directory, const std::string& name, uint32_t type) {
    return node.run([=](FileSystem& fs) { return fs.create(directory, name, {.mode = type | 0755}); })
        .value()
        .inode;
  }

  static Result<Attributes> look_up(TestNode& node, InodeId directory, const std::string& name) {
    return node.run([=](FileSystem& fs) { return fs.lookup(directory, name); });
  }

  void crash_and_recover(TestNode& node) {
    const Incarnation incarnation = node.get_incarnation();
    node.get_process().crash();
    wait_until([&] { return get_view().get_state(incarnation) == cluster::MemberState::kRecovered; });
  }

  void restart_managers() {
    for (SimulatedProcess* manager : cluster_.managers) manager->crash();
    for (SimulatedProcess* manager : cluster_.managers) manager->restart();
  }

  TestNode& mount_node() {
    return nodes_.emplace_back(simulator_.add_process(fmt::format("node-{}", nodes_.size())));
  }

  fsck::FsckReport check_unmounted(bool repairs) {
    for (TestNode& node : nodes_) node.shut_down();
    return run_checker(simulator_, repairs);
  }

  // Returns the damaged files that remain.
  std::vector<fsck::DamagedFile> expect_repair_succeeds() {
    EXPECT_THAT(check_unmounted(false).problems, testing::Not(IsEmpty()));
    EXPECT_THAT(check_unmounted(true).problems, IsEmpty());
    const fsck::FsckReport report = check_unmounted(false);
    EXPECT_THAT(report.problems, IsEmpty());
    return report.damaged_files;
  }

  static auto match_file(const std::string& path, Kind kind) {
    return testing::AllOf(testing::Field(&fsck::DamagedFile::path, path),
                          testing::Field(&fsck::DamagedFile::kind, kind));
  }

  TestNode& creator_ = nodes_[0];
  TestNode& writer_ = nodes_[1];
  TestNode& observer_ = nodes_[2];
  const InodeId file_ = creator_.create_file("file");
  const InodeId intact_ = creator_.create_file("intact");
};

TEST_F(DamageTest, WriteToAnUnreadableInodeFailsAndDelaysNothingElse) {
  const FileHandle file = writer_.get_handle(file_, OpenMode::kUnreadable);
  unmount_creator();
  observer_.exchange_root_block(file_, "malformed");
  EXPECT_ERROR(EIO, writer_.run([=](FileSystem& fs) { return fs.write(file, 0, Buffer::copy_from("x")); }));
  // These are several times the size of the log.
  for (int index = 0; index < 100; ++index) writer_.write(intact_, 0, std::string(4000, 'a'));
  crash_and_recover(writer_);
  restart_managers();
  EXPECT_EQ(observer_.read_file(intact_), std::string(4000, 'a'));
  observer_.write(observer_.create_file("new"), 0, "new");
  EXPECT_ERROR(EIO, observer_.try_to_read(file_));
  EXPECT_THAT(get_view().damage.damaged_objects, ElementsAre(file_));
  EXPECT_THAT(expect_repair_succeeds(), ElementsAre(match_file("/file", Kind::kLostContents)));
}

TEST_F(DamageTest, DirtyWriteOfADeadNodeDoesNotRevealAnUnreadableInode) {
  creator_.write(file_, 0, "old contents");
  writer_.write(file_, 0, "new");
  unmount_creator();
  observer_.exchange_root_block(file_, "malformed");
  crash_and_recover(writer_);
  EXPECT_ERROR(EIO, observer_.try_to_read(file_));
  EXPECT_EQ(observer_.read_file(intact_), "intact");
}

TEST_F(DamageTest, OnlyTruncationToZeroEndsTheDamageOfAFile) {
  unmount_creator();
  observer_.exchange_root_block(file_, "malformed");
  EXPECT_ERROR(EIO, writer_.truncate_file(file_, 10));
  EXPECT_OK(writer_.truncate_file(file_, 0));
  writer_.write(file_, 0, "restored");
  EXPECT_EQ(observer_.read_file(file_), "restored");
}

TEST_F(DamageTest, LostInodesCanBeLookedUpAndRemoved) {
  const InodeId directory = create_inode(creator_, kRootInode, "directory", S_IFDIR);
  const InodeId child = create_inode(creator_, directory, "child", S_IFREG);
  creator_.write(child, 0, "child");
  unmount_creator();
  observer_.erase_block({block::KeySpace::kObject, file_, 0});
  observer_.exchange_root_block(directory, "malformed");
  // The tombstone is purged, as if the block had never been written.
  simulator_.run_for(2min);
  EXPECT_OK(look_up(writer_, kRootInode, "file"));
  EXPECT_ERROR(EIO, writer_.try_to_read(file_));
  EXPECT_OK(writer_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "file"); }));
  EXPECT_TRUE(S_ISDIR(look_up(writer_, kRootInode, "directory").value().mode));
  EXPECT_ERROR(EIO, look_up(writer_, directory, "child"));
  EXPECT_OK(writer_.run([](FileSystem& fs) { return fs.remove_directory(kRootInode, "directory"); }));

  EXPECT_THAT(expect_repair_succeeds(), IsEmpty());
  TestNode& node = mount_node();
  const InodeId lost_and_found = look_up(node, kRootInode, "lost+found").value().inode;
  EXPECT_EQ(node.read_file(look_up(node, lost_and_found, fmt::format("#{}", child)).value().inode), "child");
}

TEST_F(DamageTest, LostRootDirectoryIsReplacedAndReported) {
  unmount_creator();
  observer_.exchange_root_block(kRootInode, "malformed");
  TestNode& node = mount_node();
  node.write(node.create_file("new"), 0, "new");
  wait_until([&] { return get_view().damage.damaged_objects.contains(kRootInode); });
  EXPECT_THAT(expect_repair_succeeds(), IsEmpty());
  EXPECT_EQ(mount_node().read_file(intact_), "intact");
}

TEST_F(DamageTest, DirectoryRestoresALostPageFromItsOtherIndex) {
  const InodeId directory = create_inode(creator_, kRootInode, "directory", S_IFDIR);
  for (int index = 0; index < 100; ++index) create_inode(creator_, directory, std::to_string(index), S_IFREG);
  unmount_creator();
  observer_.erase_block(observer_.list_blocks(block::KeySpace::kObject, directory).at(1));
  EXPECT_EQ(writer_.run([=](FileSystem& fs) { return fs.read_directory(directory, kParentCookie, 1000); })
                .value()
                .size(),
            100);
  for (int index = 0; index < 100; ++index) EXPECT_OK(look_up(writer_, directory, std::to_string(index)));
  EXPECT_THAT(expect_repair_succeeds(), IsEmpty());
}

TEST_F(DamageTest, WriterThatHasSeenALostTruncationContinues) {
  creator_.write(file_, 0, "contents");
  unmount_creator();
  const std::string old_root_block = observer_.exchange_root_block(file_, "");
  observer_.exchange_root_block(file_, old_root_block);
  TestNode& truncater = mount_node();
  ASSERT_OK(truncater.truncate_file(file_, 4));
  writer_.get_handle(file_);
  truncater.shut_down();
  observer_.exchange_root_block(file_, old_root_block);
  ASSERT_OK(look_up(observer_, kRootInode, "file"));
  writer_.write(file_, 0, "C");
  EXPECT_EQ(observer_.read_file(file_), "Contents");
}

TEST_F(DamageTest, LostRegionTableIsRecoveredOrGivesEioButNeverTheBytesOfANewFile) {
  // The layout of zeros cannot be inferred from their parity.
  creator_.write(file_, 0, std::string(100'000, '\0'));
  const InodeId recovered_file = writer_.create_file("recovered");
  writer_.write(recovered_file, 0, std::string(100'000, 'r'));
  unmount_creator();
  for (SimulatedProcess* manager : cluster_.managers) manager->crash();
  observer_.exchange_root_block(kRegionTableObject, "malformed");
  for (SimulatedProcess* manager : cluster_.managers) manager->restart();
  const InodeId new_file = writer_.create_file("new");
  writer_.write(new_file, 0, std::string(200'000, 'n'));
  EXPECT_EQ(observer_.read_file(new_file), std::string(200'000, 'n'));
  EXPECT_ERROR(EIO, observer_.try_to_read(file_));
  EXPECT_EQ(observer_.read_file(recovered_file), std::string(100'000, 'r'));
  EXPECT_EQ(observer_.read_file(intact_), "intact");
  EXPECT_THAT(expect_repair_succeeds(), ElementsAre(match_file("/file", Kind::kLostRanges)));
}

TEST_F(DamageTest, LostClusterRecordIsRestoredAndItsMembersAreRecovered) {
  writer_.write(file_, 0, "only in the log");
  const Incarnation next_incarnation = get_view().next_incarnation;
  for (SimulatedProcess* manager : cluster_.managers) manager->crash();
  observer_.exchange_block(cluster::kClusterRecordKey, "\xff");
  for (TestNode& node : nodes_) node.get_process().crash();
  for (SimulatedProcess* manager : cluster_.managers) manager->restart();
  TestNode& node = mount_node();
  EXPECT_GT(node.get_incarnation(), next_incarnation);
  EXPECT_EQ(node.read_file(file_), "only in the log");
  EXPECT_EQ(node.read_file(intact_), "intact");
  EXPECT_THAT(expect_repair_succeeds(), IsEmpty());
}

TEST_F(DamageTest, LostLogOfAManagerHoldsNoAcknowledgedChange) {
  const FileHandle file = writer_.get_handle(file_, OpenMode::kUnreadable);
  const auto append_data = [=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("new")); };
  creator_.write(file_, 0, std::string(100'000, 'o'));
  creator_.write(file_, 0, std::string(100'000, 'o'));
  crash_and_recover(creator_);
  // The leader becomes the metanode, to free the overwritten extent.
  simulator_.run_for(100ms);
  const Incarnation leader = get_view().leader;
  ASSERT_OK(writer_.run(append_data));
  ASSERT_EQ(writer_.get_instance().get_inodes().get(file_)->metanode, leader);
  for (SimulatedProcess* manager : cluster_.managers) manager->crash();
  observer_.exchange_block({block::KeySpace::kMetadataLog, leader, 0}, "\xff");
  for (SimulatedProcess* manager : cluster_.managers) manager->restart();
  EXPECT_EQ(observer_.try_to_read(file_, {100'000, 100'003}).value(), "new");
  EXPECT_EQ(observer_.read_file(intact_), "intact");
}

TEST_F(DamageTest, LostMetadataLogHidesNoMissingEntry) {
  const InodeId other = create_inode(creator_, kRootInode, "other", S_IFDIR);
  const InodeId directory = create_inode(creator_, kRootInode, "directory", S_IFDIR);
  create_inode(creator_, directory, "stored", S_IFREG);
  unmount_creator();
  const Incarnation incarnation = writer_.get_incarnation();
  // A later change of `directory` would show the gap, and make it a damaged directory.
  create_inode(writer_, directory, "lost", S_IFREG);
  const auto lost_blocks = observer_.list_blocks(block::KeySpace::kMetadataLog, incarnation);
  for (const std::string name : {"second", "third"}) create_inode(writer_, kRootInode, name, S_IFREG);
  writer_.get_process().crash();
  ASSERT_THAT(lost_blocks, testing::Not(IsEmpty()));
  for (const block::BlockKey key : lost_blocks) observer_.erase_block(key);
  wait_until([&] { return get_view().get_state(incarnation) == cluster::MemberState::kRecovered; });
  ASSERT_THAT(get_view().damage.damaged_logs, ElementsAre(incarnation));
  TestNode& node = mount_node();
  EXPECT_OK(look_up(node, directory, "stored").status());
  EXPECT_ERROR(EIO, look_up(node, directory, "lost"));
  EXPECT_ERROR(ENOENT, look_up(node, other, "absent"));
  EXPECT_THAT(check_unmounted(false).damaged_files,
              testing::Contains(match_file("/directory", Kind::kSuspect)));
  expect_repair_succeeds();
  EXPECT_ERROR(ENOENT, look_up(mount_node(), directory, "absent"));
}

// `file_` has 200 inline runs in many pages.
class PageDamageTest : public DamageTest {
 protected:
  static constexpr uint64_t kRunSize = 50;
  static constexpr uint64_t kFileSize = 399 * kRunSize;

  PageDamageTest() {
    for (uint64_t offset = 0; offset < kFileSize; offset += 2 * kRunSize)
      creator_.write(file_, offset, std::string(kRunSize, 'o'));
  }

  // Garbage pages may contain the text too.
  void erase_leaves_with(const std::string& text) {
    for (const block::BlockKey key : observer_.list_blocks(block::KeySpace::kObject, file_)) {
      const auto page = observer_.get_process().run(observer_.get_instance().get_context().blocks.read(key));
      if (key.index == 0) continue;
      const storage::TreeNode node = storage::TreeNode::parse(*page.value, storage::kPageNumberCount).value();
      bool has_text = false;
      for (size_t index = 0; node.is_leaf() && index < node.get_entry_count(); ++index) {
        const storage::EntryView entry = node.get_entry(index);
        has_text |= std::string(entry.key).append(entry.value).find(text) != std::string::npos;
      }
      if (has_text) observer_.erase_block(key);
    }
  }
};

TEST_F(PageDamageTest, LostRangeGivesEioUntilItIsOverwritten) {
  creator_.write(file_, 10'000, "victim");
  unmount_creator();
  erase_leaves_with("victim");
  const std::vector<fsck::DamagedFile> files = check_unmounted(false).damaged_files;
  ASSERT_THAT(files, ElementsAre(match_file("/file", Kind::kLostRanges)));
  const Range lost = files[0].ranges.at(0);
  EXPECT_TRUE(lost.contains(Range{10'000, 10'050}) && lost.get_length() < 1500);
  EXPECT_EQ(expect_repair_succeeds().at(0).ranges, std::vector{lost});

  TestNode& node = mount_node();
  EXPECT_OK(node.try_to_read(file_, {0, lost.begin}));
  EXPECT_OK(node.try_to_read(file_, {lost.end, kFileSize}));
  EXPECT_ERROR(EIO, node.try_to_read(file_, {10'000, 10'001}));
  node.write(file_, 10'000, "new");
  EXPECT_EQ(node.try_to_read(file_, {10'000, 10'003}).value(), "new");
  EXPECT_ERROR(EIO, node.try_to_read(file_, {10'003, 10'004}));
  ASSERT_OK(node.truncate_file(file_, lost.begin));
  EXPECT_OK(node.try_to_read(file_));
}

TEST_F(PageDamageTest, DirtyWriteIntoALostPageIsKept) {
  creator_.write(file_, 10'000, "victim");
  writer_.write(file_, 10'010, "new");
  unmount_creator();
  erase_leaves_with("victim");
  crash_and_recover(writer_);
  EXPECT_EQ(observer_.try_to_read(file_, {10'010, 10'013}).value(), "new");
  EXPECT_ERROR(EIO, observer_.try_to_read(file_, {10'000, 10'001}));
}

TEST_F(PageDamageTest, ReplayAfterALostSenderStateDoesNotUndoALaterWrite) {
  // The dirty write of another file keeps the flushed one in the log.
  writer_.write(intact_, 0, "I");
  writer_.write(file_, 0, "first");
  creator_.write(file_, 0, "later");
  unmount_creator();
  erase_leaves_with(make_key(KeyPrefix::kSender, writer_.get_incarnation()));
  // The leader has cached the page during the recovery of the creator.
  restart_managers();
  crash_and_recover(writer_);
  EXPECT_ERROR(EIO, observer_.try_to_read(file_, {0, 5}));
}

TEST_F(PageDamageTest, RemovalFreesAFileWithALostPage) {
  creator_.write(file_, 10'000, "victim");
  creator_.write(file_, kFileSize, std::string(100'000, 'e'));
  unmount_creator();
  erase_leaves_with("victim");
  ASSERT_OK(writer_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "file"); }));
  simulator_.run_for(10s);
  EXPECT_THAT(observer_.list_blocks(block::KeySpace::kObject, file_), IsEmpty());
  EXPECT_EQ(check_unmounted(false).region_count, 0);
}

// The write log of `writer_` loses a write to `file_`, and the record of the flushed extent of `flushed_`.
class LogDamageTest : public DamageTest {
 protected:
  LogDamageTest() {
    creator_.write(file_, 0, "old");
    writer_.write(file_, 0, "new");
    writer_.write(flushed_, 0, std::string(100'000, 'f'));
    observer_.read_file(flushed_);
    writer_.write(last_, 0, "last");
    writer_.get_process().crash();
    const auto keys = observer_.list_blocks(block::KeySpace::kWriteLog, incarnation_);
    EXPECT_EQ(keys.size(), 3);
    observer_.erase_block(keys.at(0));
    observer_.erase_block(keys.at(1));
  }

  void wait_for_recovery() {
    wait_until([&] { return get_view().get_state(incarnation_) == cluster::MemberState::kRecovered; });
  }

  const Incarnation incarnation_ = writer_.get_incarnation();
  const InodeId flushed_ = creator_.create_file("flushed");
  const InodeId last_ = creator_.create_file("last");
};

TEST_F(LogDamageTest, OnlyTheFilesOfItsWriteTokensGiveEio) {
  wait_for_recovery();
  TestNode& node = mount_node();
  EXPECT_ERROR(EIO, node.try_to_read(file_));
  EXPECT_EQ(node.read_file(intact_), "intact");
  EXPECT_EQ(node.read_file(flushed_), std::string(100'000, 'f'));
  EXPECT_THAT(get_view().damage.damaged_logs, ElementsAre(incarnation_));
  EXPECT_THAT(node.list_blocks(block::KeySpace::kWriteLog, incarnation_), testing::Not(IsEmpty()));
  EXPECT_THAT(check_unmounted(false).damaged_files,
              ElementsAre(match_file("/file", Kind::kSuspect), match_file("/last", Kind::kSuspect)));
  EXPECT_THAT(expect_repair_succeeds(), IsEmpty());
  EXPECT_EQ(mount_node().read_file(last_), "last");
}

TEST_F(LogDamageTest, AllOlderFilesGiveEioIfItsTokensAreUnknown) {
  restart_managers();
  wait_for_recovery();
  TestNode& node = mount_node();
  EXPECT_ERROR(EIO, node.try_to_read(file_));
  EXPECT_ERROR(EIO, node.try_to_read(intact_));
  const InodeId new_file = node.create_file("new");
  node.write(new_file, 0, "new");
  EXPECT_EQ(observer_.read_file(new_file), "new");
  ASSERT_OK(node.truncate_file(file_, 0));
  EXPECT_EQ(node.read_file(file_), "");
  EXPECT_THAT(expect_repair_succeeds(), IsEmpty());
  EXPECT_EQ(mount_node().read_file(intact_), "intact");
}

using RepairTest = DamageTest;

TEST_F(RepairTest, RefusesAMountedFileSystem) {
  const auto server = create_server(simulator_.get_driver());
  const fsck::RepairLog log = [](const std::string& step) { ADD_FAILURE() << step; };
  EXPECT_ERROR(EBUSY, simulator_.run(fsck::repair_file_system(simulator_.get_environment(), *server, log)));
}

TEST_F(RepairTest, NoNodeJoinsUntilItEnds) {
  SimulatedProcess& repair = simulator_.add_process(std::string(cluster::kRepairMemberName));
  TestNode& repair_member = nodes_.emplace_back(repair);
  SimulatedProcess& process = simulator_.add_process("late");
  bool has_joined = false;
  process.start([&](Environment environment) -> Task<> {
    const auto server = create_server(process);
    const auto membership =
        co_await cluster::join_cluster(environment, *server, "late", cluster::MemberRole::kNode);
    has_joined = true;
  });
  simulator_.run_for(1min);
  EXPECT_FALSE(has_joined);
  repair_member.shut_down();
  wait_until([&] { return has_joined; });
}

}  // namespace
}  // namespace gyrefs::fs
