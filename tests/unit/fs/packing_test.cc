// Small runs move from the block map to extents that they share.

#include "file_system_fixture.h"
#include "fs/client/file_reader.h"

namespace gyrefs::fs {
namespace {

// Each test ends with a clean fsck, so no extent has leaked.
class PackingTest : public FileSystemFixture {
 protected:
  // Of the fixture's stripe, which has two data shards.
  static constexpr uint64_t kRowSize = 2 * space::kSectorPayloadSize;
  static constexpr uint64_t kRunSize = 1500;

  void TearDown() override { EXPECT_THAT(run_fsck(), testing::IsEmpty()); }

  static std::string make_data(uint64_t size, uint64_t seed) {
    std::string data(size, '\0');
    for (uint64_t index = 0; index < size; ++index) data[index] = static_cast<char>(1 + (index + seed) % 251);
    return data;
  }
  void append(TestNode& node, const std::string& data) const {
    const FileHandle file = node.get_handle(inode_);
    ASSERT_OK(node.run([&](FileSystem& fs) { return fs.append(file, Buffer::copy_from(data)); }));
  }
  uint64_t count_inline_bytes(InodeId inode) {
    NodeInstance& instance = observer_.get_instance();
    const InodeReference cached = instance.get_inodes().get(inode);
    const auto mappings = observer_.get_process().run(
        fetch_committed_mappings(instance.get_context(), *cached, kWholeRange), TestNode::kTimeLimit);
    uint64_t count = 0;
    for (const Mapping& mapping : mappings.value()) count += mapping.data.size();
    return count;
  }
  void wait_for_counter(const std::string& name) {
    wait_until([&] { return simulator_.get_counter_total(name) > 0; });
  }

  TestNode& metanode_ = nodes_[0];
  TestNode& writer_ = nodes_[1];
  TestNode& observer_ = nodes_[2];
  const InodeId inode_ = metanode_.create_file("file");
  const std::string row_data_ = make_data(kRowSize, 0);
};

TEST_F(PackingTest, FlushPacksRunsWithGaps) {
  std::string expected;
  for (int index = 0; index < 200; ++index) {
    expected.append(24, '\0');
    const std::string data = make_data(kRunSize, index);
    writer_.write(inode_, expected.size(), data);
    expected += data;
  }
  EXPECT_TRUE(observer_.read_file(inode_) == expected);
  simulator_.run_for(2s);
  EXPECT_LT(count_inline_bytes(inode_), kRowSize);
  EXPECT_TRUE(metanode_.read_file(inode_) == expected);
}

TEST_F(PackingTest, FilesThatAreFlushedOneByOneShareRows) {
  constexpr uint64_t kFileCount = 40;
  std::vector<InodeId> inodes;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    inodes.push_back(metanode_.create_file(fmt::format("small-{}", index)));
    writer_.write(inodes.back(), 0, make_data(kRunSize, index));
    ASSERT_EQ(observer_.read_file(inodes.back()).size(), kRunSize);
    // The compactor takes the role back.
    if (index % 2 == 0)
      ASSERT_OK(
          writer_.run([&](FileSystem& fs) { return fs.set_attributes(inodes.back(), {.mode = 0600}); }));
    simulator_.run_for(1s);
  }
  uint64_t inline_size = 0;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    inline_size += count_inline_bytes(inodes[index]);
    EXPECT_TRUE(metanode_.read_file(inodes[index]) == make_data(kRunSize, index));
  }
  EXPECT_LT(inline_size, kRowSize);
}

TEST_F(PackingTest, WriteLeavesNoMostlyEmptyRow) {
  const std::string data = make_data(3 * kRowSize + 100, 0);
  writer_.write(inode_, 0, data);
  EXPECT_TRUE(observer_.read_file(inode_) == data);
  EXPECT_EQ(count_inline_bytes(inode_), 100);
}

TEST_F(PackingTest, AppendsWaitForTheCompactorAndLeaveNothingAtAnUnmount) {
  std::string expected;
  for (int index = 0; index < 100; ++index) {
    const std::string data = make_data(16 * kKiB, index);
    append(writer_, data);
    expected += data;
  }
  EXPECT_LE(count_inline_bytes(inode_), 2 * simulator_.get_config().log_size);
  metanode_.shut_down();
  EXPECT_LE(count_inline_bytes(inode_), 2 * kKiB);
  EXPECT_TRUE(observer_.read_file(inode_) == expected);
}

TEST_F(PackingTest, CompactionKeepsAWriteThatOvertakesIt) {
  append(metanode_, row_data_);
  metanode_.write(inode_, 5000, "new");
  wait_for_counter("packed_bytes");
  // This flushes the write while the compactor waits for its log record.
  metanode_.get_process().spawn(
      metanode_.get_instance().get_context().tokens.release({inode_, token::TokenKind::kData}));
  wait_for_counter("inline_compaction_count");
  EXPECT_TRUE(observer_.read_file(inode_) == std::string(row_data_).replace(5000, 3, "new"));
  EXPECT_LT(count_inline_bytes(inode_), kRowSize);
}

TEST_F(PackingTest, CompactionKeepsATruncationThatOvertakesIt) {
  append(metanode_, row_data_);
  wait_for_counter("packed_bytes");
  for (const uint64_t size : {uint64_t{10}, kRowSize})
    ASSERT_OK(metanode_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.size = size}); }));
  wait_for_counter("inline_compaction_count");
  EXPECT_TRUE(observer_.read_file(inode_) == row_data_.substr(0, 10) + std::string(kRowSize - 10, '\0'));
}

TEST_F(PackingTest, ReplayFreesTheExtentsOfACompactionThatWasNotCommitted) {
  append(writer_, row_data_);
  wait_for_counter("inline_compaction_count");
  metanode_.get_process().crash(CrashKind::kPowerLoss);
  wait_for_counter("probe_abandoned_compaction");
  EXPECT_TRUE(observer_.read_file(inode_) == row_data_);
}

TEST_F(PackingTest, ReplayKeepsTheExtentsOfACommittedCompaction) {
  append(writer_, row_data_);
  wait_for_counter("inline_compaction_count");
  simulator_.run_for(100ms);
  metanode_.get_process().crash(CrashKind::kPowerLoss);
  EXPECT_TRUE(observer_.read_file(inode_) == row_data_);
  EXPECT_EQ(count_inline_bytes(inode_), 0);
  simulator_.run_for(5s);
}

}  // namespace
}  // namespace gyrefs::fs
