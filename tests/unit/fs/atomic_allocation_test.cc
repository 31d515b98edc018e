#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

// `metanode_` creates the file, and `observer_` never fails.
class FragmentedFileTest : public FileSystemFixture {
 protected:
  // Writes every second byte, so that the block map has `mapping_count` entries.
  void write_fragments(uint64_t mapping_count) {
    for (uint64_t index = 0; index < mapping_count; ++index) {
      contents_ += std::string("\0f", 2);
      metanode_.write(inode_, contents_.size() - 1, "f");
    }
    ASSERT_TRUE(observer_.read_file(inode_) == contents_);
  }
  void TearDown() override { EXPECT_THAT(run_fsck(), testing::IsEmpty()); }

  TestNode& metanode_ = nodes_[0];
  TestNode& writer_ = nodes_[1];
  TestNode& observer_ = nodes_[2];
  const InodeId inode_ = metanode_.create_file("file");
  std::string contents_;
};

class InterruptedPunchTest : public FragmentedFileTest, public testing::WithParamInterface<int> {};

TEST_P(InterruptedPunchTest, CrashLeavesAllOrNoneOfTheMappings) {
  write_fragments(1500);
  writer_.start([&, file = writer_.get_handle(inode_)](FileSystem& fs) {
    return fs.allocate(file, {0, contents_.size()}, true, true);
  });
  simulator_.run_for(GetParam() * 2ms);
  writer_.get_process().crash();
  const std::string contents = observer_.read_file(inode_);
  EXPECT_TRUE(contents == contents_ || contents == std::string(contents_.size(), '\0'));
}

INSTANTIATE_TEST_SUITE_P(Delays, InterruptedPunchTest, testing::Range(1, 7));

class LargeOverwriteTest : public FragmentedFileTest, public testing::WithParamInterface<bool> {};

// With the parameter, the metanode crashes between two transactions.
TEST_P(LargeOverwriteTest, ReplacesTheEntriesInBoundedTransactions) {
  write_fragments(7000);
  const std::string data(contents_.size() - 20, 'w');
  writer_.write(inode_, 10, data);
  contents_.replace(10, data.size(), data);
  const auto read = observer_.start([&, file = observer_.get_handle(inode_)](FileSystem& fs) {
    return fs.read(file, 0, contents_.size());
  });
  const auto get_step_count = [&] { return simulator_.get_counter_total("overwrite_step_count"); };
  wait_until([&] { return get_step_count() > 0; });
  if (GetParam()) metanode_.get_process().crash(CrashKind::kPowerLoss);
  wait_until([&] { return read->has_value(); });
  EXPECT_TRUE(concatenate_buffers((*read)->value()).get_view() == contents_);
  EXPECT_GE(get_step_count(), 3);
}

INSTANTIATE_TEST_SUITE_P(Crash, LargeOverwriteTest, testing::Bool());

TEST_F(FragmentedFileTest, AllocationCoversHundredsOfHolesWithEachCommit) {
  constexpr uint64_t kHoleCount = 5000;
  write_fragments(kHoleCount);
  const FileHandle file = writer_.get_handle(inode_);
  const uint64_t batch_count = simulator_.get_counter_total("metanode_batch_count");
  ASSERT_OK(
      writer_.run([&](FileSystem& fs) { return fs.allocate(file, {0, contents_.size()}, false, true); }));
  EXPECT_LT(simulator_.get_counter_total("metanode_batch_count") - batch_count, kHoleCount / 200);
  EXPECT_TRUE(observer_.read_file(inode_) == contents_);
}

TEST_F(FragmentedFileTest, PunchEndsThePreallocationsOfManyHoles) {
  write_fragments(5000);
  const FileHandle file = writer_.get_handle(inode_);
  const auto allocate = [&](bool punches_hole) {
    EXPECT_OK(writer_.run(
        [&](FileSystem& fs) { return fs.allocate(file, {0, contents_.size()}, punches_hole, true); }));
    return observer_.run([&](FileSystem& fs) { return fs.get_attributes(inode_); }).value().allocated_bytes;
  };
  EXPECT_EQ(allocate(false), contents_.size());
  EXPECT_EQ(allocate(true), 0);
  EXPECT_TRUE(observer_.read_file(inode_) == std::string(contents_.size(), '\0'));
}

TEST_F(FragmentedFileTest, ZeroRangeReusesTheSpaceThatItFrees) {
  const uint64_t size =
      observer_.run([](FileSystem& fs) { return fs.get_space_usage(); }).value().free_bytes * 6 / 10;
  for (uint64_t offset = 0; offset < size - kMiB; offset += kMiB)
    writer_.write(inode_, offset, std::string(kMiB, 'x'));
  const FileHandle file = writer_.get_handle(inode_);
  ASSERT_OK(writer_.run([=](FileSystem& fs) { return fs.zero_range(file, {0, size}, false); }));
  const Attributes attributes =
      observer_.run([&](FileSystem& fs) { return fs.get_attributes(inode_); }).value();
  EXPECT_EQ(attributes.size, size);
  EXPECT_EQ(attributes.allocated_bytes, size);
  EXPECT_TRUE(observer_.try_to_read(inode_, {0, kMiB}).value() == std::string(kMiB, '\0'));
}

}  // namespace
}  // namespace gyrefs::fs
