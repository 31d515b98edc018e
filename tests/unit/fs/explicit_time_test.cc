// utimes leaves the dirty writes of its own node unflushed.

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

class ExplicitTimeTest : public FileSystemFixture {
 protected:
  static constexpr WallTime kExplicitTime = 1'000;

  void TearDown() override { EXPECT_THAT(run_fsck(), testing::IsEmpty()); }

  Attributes write_and_set_time() {
    writer_.write(inode_, 0, contents_);
    return writer_
        .run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.modification_time = kExplicitTime}); })
        .value();
  }
  Attributes get_attributes(TestNode& node) const {
    return node.run([&](FileSystem& fs) { return fs.get_attributes(inode_); }).value();
  }
  void expect_unchanged_attributes(TestNode& node, const Attributes& expected) const {
    const Attributes attributes = get_attributes(node);
    EXPECT_EQ(attributes.modification_time, kExplicitTime);
    EXPECT_EQ(attributes.change_time, expected.change_time);
    EXPECT_EQ(attributes.size, contents_.size());
    EXPECT_EQ(attributes.allocated_bytes, contents_.size());
  }

  TestNode& writer_ = nodes_[0];
  TestNode& observer_ = nodes_[2];
  const InodeId inode_ = writer_.create_file("file");
  // A flush packs these bytes, and so logs another record for them.
  const std::string contents_ = std::string(8'000, 'c');
};

TEST_F(ExplicitTimeTest, TimeNeedsNoFlushAndOutlastsIt) {
  const Attributes expected = write_and_set_time();
  expect_unchanged_attributes(writer_, expected);
  expect_unchanged_attributes(observer_, expected);
  EXPECT_EQ(simulator_.get_counter_total("flush_count"), 0);
  EXPECT_EQ(observer_.read_file(inode_), contents_);
  EXPECT_EQ(simulator_.get_counter_total("flush_count"), 1);
  expect_unchanged_attributes(observer_, expected);
}

TEST_F(ExplicitTimeTest, TimeOutlastsTheReplayOfAnEarlierWrite) {
  const Attributes expected = write_and_set_time();
  writer_.get_process().crash(CrashKind::kPowerLoss);
  EXPECT_EQ(observer_.read_file(inode_), contents_);
  expect_unchanged_attributes(observer_, expected);
}

TEST_F(ExplicitTimeTest, LaterWriteInTheSameBatchReplacesTheTime) {
  const Attributes previous = write_and_set_time();
  writer_.write(inode_, 0, "d");
  const Attributes written = get_attributes(writer_);
  EXPECT_GT(written.modification_time, previous.change_time);
  EXPECT_EQ(observer_.read_file(inode_).front(), 'd');
  EXPECT_EQ(get_attributes(observer_).modification_time, written.modification_time);
}

TEST_F(ExplicitTimeTest, ReplayOfALaterWriteReplacesTheTime) {
  const Attributes previous = write_and_set_time();
  writer_.write(inode_, 0, "d");
  writer_.get_process().crash(CrashKind::kPowerLoss);
  EXPECT_EQ(observer_.read_file(inode_).front(), 'd');
  EXPECT_GT(get_attributes(observer_).modification_time, previous.change_time);
}

}  // namespace
}  // namespace gyrefs::fs
