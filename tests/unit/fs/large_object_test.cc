#include "block/placement.h"
#include "file_system_fixture.h"
#include "fsck/fsck.h"
#include "storage/object_blocks.h"
#include "storage/object_inspection.h"

namespace gyrefs::fs {
namespace {

// Each of the six placement groups has three of the disks. The file's block map has about 150 leaves.
class LargeObjectTest : public testing::Test {
 protected:
  static constexpr uint32_t kDiskCount = 6;
  static constexpr uint64_t kRecordSize = 50;
  static constexpr uint64_t kRecordCount = 600;

  LargeObjectTest() {
    for (uint64_t index = 0; index < kRecordCount; ++index) append_record(writer_);
  }

  ~LargeObjectTest() override {
    for (const auto& process : simulator_.get_processes()) {
      if (!process->is_crashed()) process->crash();
    }
  }

  void append_record(TestNode& node) {
    const std::string record(kRecordSize, static_cast<char>('a' + contents_.size() % 26));
    contents_.push_back('\0');
    node.write(file_, contents_.size(), record);
    contents_ += record;
  }

  block::VersionedStore& get_blocks() { return observer_.get_instance().get_context().blocks; }

  // Returns the present blocks of the file, once its checkpoints and deletions have reached every replica.
  std::vector<block::BlockKey> list_blocks() {
    simulator_.run_for(20s);
    return observer_.get_process().run(storage::list_object_blocks(get_blocks()))[file_];
  }

  fsck::FsckReport run_fsck(bool repairs = false) {
    writer_.shut_down();
    observer_.shut_down();
    return run_checker(simulator_, repairs);
  }

  Simulator simulator_{
      1, {.fault_tolerance = 1, .log_size = 4 * kKiB, .page_size = 512, .pages_per_partition = 4}};
  SimulatedCluster cluster_{simulator_, kDiskCount, 64 * kMiB, 1};
  TestNode writer_{simulator_.add_process("writer")};
  TestNode observer_{simulator_.add_process("observer")};
  const InodeId file_ = writer_.create_file("file");
  std::string contents_;
};

TEST_F(LargeObjectTest, BlockMapIsInEveryGroupAndSurvivesACrashOfItsMetanode) {
  writer_.get_process().crash();
  EXPECT_EQ(observer_.read_file(file_), contents_);
  std::set<block::ReplicaSetId> replica_sets;
  for (const block::BlockKey& key : list_blocks())
    replica_sets.insert(block::get_replica_set(key.space, key.owner, kDiskCount));
  EXPECT_EQ(replica_sets.size(), kDiskCount);
  EXPECT_THAT(run_fsck().problems, testing::IsEmpty());
}

TEST_F(LargeObjectTest, DeletionLeavesNoPage) {
  ASSERT_GT(list_blocks().size(), 100);
  writer_.shut_down();
  ASSERT_OK(observer_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "file"); }));
  EXPECT_THAT(list_blocks(), testing::IsEmpty());
}

TEST_F(LargeObjectTest, FsckDeletesALeakedPageOfAPartition) {
  // Beyond the page numbers that a replay deletes.
  const block::BlockKey key =
      storage::get_block_key(file_, storage::make_page_id(3, 2 * storage::kPageNumberWindow));
  observer_.get_process().run(get_blocks().write(key, {0, 1}, "page"));
  EXPECT_THAT(run_fsck().problems,
              testing::ElementsAre(testing::HasSubstr(fmt::format("is a leaked page of object {}", file_))));
  const fsck::FsckReport report = run_fsck(true);
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_THAT(report.damaged_files, testing::IsEmpty());
}

}  // namespace
}  // namespace gyrefs::fs
