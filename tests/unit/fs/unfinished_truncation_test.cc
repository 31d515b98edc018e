// Calls on a file whose truncation has left entries in its block map.
#include <sys/stat.h>

#include "file_system_fixture.h"
#include "fs/metanode/block_map.h"
#include "simulation/snapshot_commands.h"

namespace gyrefs::fs {
namespace {

class UnfinishedTruncationTest : public FileSystemFixture {
 protected:
  static constexpr uint64_t kMappingSize = 8;
  // Ten steps of a truncation.
  static constexpr uint64_t kFileSize = 20'480 * kMappingSize;

  UnfinishedTruncationTest() {
    EXPECT_OK(nodes_[0].run([&](FileSystem&) { return store_small_extents(); }));
  }

  Task<Status> store_small_extents() {
    space::ExtentStore& store = nodes_[0].get_instance().get_context().extents;
    CO_ASSIGN_OR_RETURN(const auto extents,
                        co_await store.write(Buffer::copy_from(std::string(kFileSize, 'o'))));
    store.commit(extents);
    std::vector<Mapping> pieces;
    for (const Mapping& mapping : map_extents(0, extents)) {
      for (uint64_t begin = mapping.range.begin; begin < mapping.range.end; begin += kMappingSize)
        pieces.push_back(mapping.get_slice(mapping.range.intersect({begin, begin + kMappingSize})));
    }
    InodeOwner& owner = nodes_[0].get_instance().get_owner();
    CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner.take_over_live(file_));
    InodeChange change;
    CO_RETURN_IF_ERROR(co_await overwrite_block_map(inode, change, std::move(pieces)));
    inode.record.set_size(kFileSize);
    co_return co_await owner.commit(std::move(change), inode);
  }

  // Commits the first step of a truncation to 0, and then the size `size`. The cleaner does not continue it.
  void start_truncation(uint64_t size, bool omits_offset = false) {
    ASSERT_OK(nodes_[0].run([&](FileSystem&) -> Task<Status> {
      InodeOwner& owner = nodes_[0].get_instance().get_owner();
      CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner.take_over_live(file_));
      InodeChange change;
      CO_RETURN_IF_ERROR(co_await continue_truncation(inode, change, 0));
      change.cleanup_inodes.clear();
      inode.record.set_size(size);
      inode.record.set_generation(inode.record.generation() + 1);
      if (omits_offset) inode.record.clear_truncation_offset();
      co_return co_await owner.commit(std::move(change), inode);
    }));
  }

  void take_snapshot(const std::string& name) {
    ASSERT_OK(nodes_[1].run([&](FileSystem& fs) { return create_snapshot(fs, kRootInode, name); }));
  }
  std::string read_snapshot(const std::string& name) {
    const std::string path = ".snapshots/" + name + "/file";
    return nodes_[2].read_file(
        nodes_[2].run([&](FileSystem& fs) { return resolve_path(fs, kRootInode, path); }).value());
  }
  void expect_contents(const std::string& expected) {
    EXPECT_TRUE(nodes_[2].read_file(file_) == expected);
    simulator_.run_for(10s);
    EXPECT_TRUE(nodes_[1].read_file(file_) == expected);
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  const InodeId file_ = nodes_[0].create_file("file");
};

TEST_F(UnfinishedTruncationTest, QueriesAndWritesBelowItsOffsetRunNoStep) {
  start_truncation(kFileSize);
  nodes_[1].write(file_, 0, "new");
  EXPECT_EQ(nodes_[2].run([&](FileSystem& fs) { return fs.get_attributes(file_); })->size, kFileSize);
  EXPECT_TRUE(nodes_[2].read_file(file_) == "new" + std::string(kFileSize - 3, '\0'));
  EXPECT_EQ(simulator_.get_counter_total("truncation_step_count"), 0);
}

TEST_F(UnfinishedTruncationTest, WriteBeyondItsOffsetIsKept) {
  start_truncation(0);
  nodes_[1].write(file_, kFileSize / 2, "new");
  expect_contents(std::string(kFileSize / 2, '\0') + "new");
}

TEST_F(UnfinishedTruncationTest, AppendBeyondItsOffsetIsKept) {
  start_truncation(kFileSize / 2);
  const FileHandle handle = nodes_[1].get_handle(file_);
  ASSERT_OK(nodes_[1].run([&](FileSystem& fs) { return fs.append(handle, Buffer::copy_from("new")); }));
  expect_contents(std::string(kFileSize / 2, '\0') + "new");
}

TEST_F(UnfinishedTruncationTest, PreallocationBeyondItsOffsetIsKept) {
  start_truncation(0);
  const FileHandle handle = nodes_[1].get_handle(file_);
  const Range range{kFileSize / 2, kFileSize};
  ASSERT_OK(nodes_[1].run([&](FileSystem& fs) { return fs.allocate(handle, range, false, true); }));
  simulator_.run_for(10s);
  EXPECT_EQ(nodes_[2].run([&](FileSystem& fs) { return fs.get_attributes(file_); })->allocated_bytes,
            range.get_length());
  expect_contents("");
}

TEST_F(UnfinishedTruncationTest, HeaderOfFormat5HasItsSizeAsTheOffset) {
  start_truncation(0, /*omits_offset=*/true);
  ASSERT_OK(nodes_[1].truncate_file(file_, kFileSize));
  expect_contents(std::string(kFileSize, '\0'));
}

TEST_F(UnfinishedTruncationTest, OnlyAnEarlierSnapshotShowsTheRemovedBytes) {
  take_snapshot("earlier");
  start_truncation(kFileSize);
  take_snapshot("later");
  for (const bool is_finished : {false, true}) {
    if (is_finished) nodes_[1].write(file_, kFileSize, "new");
    simulator_.run_for(10s);
    EXPECT_TRUE(read_snapshot("earlier") == std::string(kFileSize, 'o'));
    EXPECT_TRUE(read_snapshot("later") == std::string(kFileSize, '\0'));
  }
  expect_contents(std::string(kFileSize, '\0') + "new");
}

TEST_F(UnfinishedTruncationTest, DeletionFreesTheRemainingExtents) {
  start_truncation(0);
  ASSERT_OK(nodes_[1].run([](FileSystem& fs) { return fs.unlink(kRootInode, "file"); }));
  simulator_.run_for(10s);
  EXPECT_THAT(run_fsck(), testing::IsEmpty());
}

}  // namespace
}  // namespace gyrefs::fs
