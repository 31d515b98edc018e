// Snapshots on a damaged or full file system.
#include <sys/stat.h>

#include "fs/snapshot/version_format.h"
#include "snapshot_fixture.h"

namespace gyrefs::fs {
namespace {

class SnapshotDamageTest : public SnapshotFixture {
 protected:
  // Replaces or erases the first entry of `inode` that starts with `prefix`.
  void damage_entry(InodeId inode, std::string prefix, std::optional<std::string> value) {
    InodeOwner& owner = writer_.get_instance().get_owner();
    ASSERT_OK(writer_.run([&](FileSystem&) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(LockedInode locked, co_await owner.take_over_live(inode));
      CO_ASSIGN_OR_RETURN(const auto entries, co_await locked.object->scan(prefix, prefix + '\xff', 1));
      InodeChange change;
      value ? change.transaction.put(*locked.object, entries.at(0).key, *value)
            : change.transaction.erase(*locked.object, entries.at(0).key);
      co_return co_await owner.commit(std::move(change), locked);
    }));
  }
  void overwrite_after_snapshot() {
    ASSERT_OK(write_once(writer_, file_, 0, old_data_));
    ASSERT_OK(take_snapshot("first"));
    ASSERT_OK(write_once(writer_, file_, 0, new_data_));
    ASSERT_EQ(reader_.read_file(file_), new_data_);
    simulator_.run_for(1s);
  }
  fsck::FsckReport repair_damage() {
    EXPECT_THAT(run_fsck(), testing::Not(testing::IsEmpty()));
    const fsck::FsckReport report = run_checker(simulator_, true);
    EXPECT_THAT(report.problems, testing::IsEmpty());
    return report;
  }
  TestNode& mount_node() {
    return nodes_.emplace_back(simulator_.add_process(fmt::format("node-{}", nodes_.size())));
  }
};

TEST_F(SnapshotDamageTest, MalformedVersionGivesEioAndNoZeros) {
  overwrite_after_snapshot();
  damage_entry(file_, make_version_prefix(make_key(KeyPrefix::kMapping)), "\xff");
  EXPECT_ERROR(EIO, read_path(reader_, ".snapshots/first/file"));
  EXPECT_THAT(repair_damage().damaged_files,
              testing::ElementsAre(
                  testing::Field(&fsck::DamagedFile::kind, fsck::DamagedFile::Kind::kLostInSnapshot)));
  TestNode& node = mount_node();
  EXPECT_ERROR(EIO, read_path(node, ".snapshots/first/file"));
  ASSERT_OK(wait_for_status(start_creation(node, "second")));
  EXPECT_EQ(read_path(node, ".snapshots/second/file").value(), new_data_);
}

TEST_F(SnapshotDamageTest, LostInodeGivesEioInTheSnapshot) {
  overwrite_after_snapshot();
  writer_.shut_down();
  reader_.shut_down();
  simulator_.run_for(5s);
  administrator_.exchange_root_block(file_, "malformed");
  EXPECT_ERROR(EIO, read_path(administrator_, ".snapshots/first/file"));
  repair_damage();
}

TEST_F(SnapshotDamageTest, RepairNamesALostInodeThatOnlyASnapshotContains) {
  overwrite_after_snapshot();
  ASSERT_OK(unlink_name(writer_, "file"));
  writer_.shut_down();
  reader_.shut_down();
  simulator_.run_for(5s);
  administrator_.exchange_root_block(file_, "malformed");
  EXPECT_THAT(repair_damage().damaged_files,
              testing::Contains(testing::Field(&fsck::DamagedFile::path, "/.snapshots/first/file")));
}

TEST_F(SnapshotDamageTest, RepairRestoresALostRegistration) {
  overwrite_after_snapshot();
  damage_entry(kRootInode, make_key(KeyPrefix::kRegistration), std::nullopt);
  EXPECT_THAT(repair_damage().damaged_files, testing::IsEmpty());
  TestNode& node = mount_node();
  EXPECT_EQ(read_path(node, ".snapshots/first/file").value(), old_data_);
  ASSERT_OK(node.run([](FileSystem& fs) { return delete_snapshot(fs, "first"); }));
  EXPECT_THAT(run_fsck(), testing::IsEmpty());
}

TEST_F(SnapshotDamageTest, RepairPurgesTheVersionsOfADeletionThatHasMissedThem) {
  overwrite_after_snapshot();
  damage_entry(kRootInode, make_key(KeyPrefix::kRegistration), std::nullopt);
  // The recovery of a node would repeat its cleanups.
  writer_.shut_down();
  reader_.shut_down();
  simulator_.run_for(5s);
  remove_snapshot("first");
  EXPECT_THAT(repair_damage().damaged_files, testing::IsEmpty());
}

TEST_F(SnapshotDamageTest, FullFileSystemGetsItsSpaceFromTheDeletionOfASnapshot) {
  const std::string data(kMiB, 'd');
  uint64_t size = 0;
  while (write_once(writer_, file_, size, data).ok()) size += data.size();
  ASSERT_OK(take_snapshot("first"));
  ASSERT_OK(unlink_name(reader_, "file"));
  simulator_.run_for(5s);
  const InodeId second_file = writer_.create_file("second");
  EXPECT_ERROR(ENOSPC, write_once(writer_, second_file, 0, data));
  const InodeId preserved_file = find_path(reader_, ".snapshots/first/file").value();
  EXPECT_TRUE(reader_.try_to_read(preserved_file, {size - data.size(), kGiB}).value() == data);
  remove_snapshot("first");
  simulator_.run_for(5s);
  for (uint64_t offset = 0; offset < size / 2; offset += data.size())
    ASSERT_OK(write_once(writer_, second_file, offset, data));
  EXPECT_THAT(run_fsck(), testing::IsEmpty());
}

}  // namespace
}  // namespace gyrefs::fs
