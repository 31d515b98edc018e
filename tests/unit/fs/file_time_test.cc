#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

constexpr Duration kYear = 365 * 24h;

class FileTimeTest : public FileSystemFixture {
 protected:
  static Attributes get_attributes(TestNode& node, InodeId inode) {
    return node.run([=](FileSystem& fs) { return fs.get_attributes(inode); }).value();
  }
  void set_attributes(TestNode& node, const AttributeChanges& changes) const {
    ASSERT_OK(node.run([&](FileSystem& fs) { return fs.set_attributes(inode_, changes); }));
  }
  // Matches a time between `begin` and now.
  auto is_since(WallTime begin) const { return testing::AllOf(testing::Ge(begin), testing::Le(get_now())); }
  WallTime get_now() const { return observer_.get_process().get_wall_time(); }
  void write_with_clock_offset(Duration offset) {
    skewed_node_.get_process().set_wall_clock_offset(offset);
    skewed_node_.write(inode_, 0, "skewed");
    skewed_node_.get_process().set_wall_clock_offset(0s);
  }
  void record_access(TestNode& node) const { node.get_node().record_access(inode_); }

  TestNode& skewed_node_ = nodes_[0];
  TestNode& writer_ = nodes_[1];
  TestNode& observer_ = nodes_[2];
  InodeId inode_ = writer_.create_file("file");
};

TEST_F(FileTimeTest, EachKindOfChangeRecoversFromAClockThatWasAhead) {
  const std::vector<std::function<void(TestNode&)>> changes{
      [&](TestNode& node) { node.write(inode_, 100, "x"); },
      [&](TestNode& node) { set_attributes(node, {.size = 10}); },
      [&](TestNode& node) { set_attributes(node, {.modification_time = AttributeChanges::kCurrentTime}); },
      [&](TestNode& node) {
        const FileHandle file = node.get_handle(inode_);
        ASSERT_OK(node.run([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("x")); }));
      }};
  for (TestNode& node : nodes_) {
    for (const auto& change : changes) {
      write_with_clock_offset(kYear);
      ASSERT_GT(get_attributes(observer_, inode_).modification_time, get_now());
      const WallTime begin = get_now();
      change(node);
      const Attributes attributes = get_attributes(observer_, inode_);
      EXPECT_THAT(attributes.modification_time, is_since(begin));
      EXPECT_THAT(attributes.change_time, is_since(begin));
    }
  }
}

TEST_F(FileTimeTest, FlushOrReplayOfTheEarlierWriteDoesNotRestoreItsTime) {
  for (const bool crashes : {false, true}) {
    write_with_clock_offset(kYear);
    get_attributes(observer_, inode_);
    writer_.write(inode_, 100, "x");
    const Attributes expected = get_attributes(observer_, inode_);
    ASSERT_LE(expected.modification_time, get_now());
    if (crashes) {
      skewed_node_.get_process().crash(CrashKind::kPowerLoss);
      writer_.get_process().crash(CrashKind::kPowerLoss);
    }
    observer_.read_file(inode_);
    EXPECT_EQ(get_attributes(observer_, inode_).modification_time, expected.modification_time);
    EXPECT_EQ(get_attributes(observer_, inode_).change_time, expected.change_time);
  }
}

TEST_F(FileTimeTest, WriteAfterAChmodReplacesTheModificationTime) {
  write_with_clock_offset(kYear);
  const WallTime future_time = get_attributes(observer_, inode_).modification_time;
  set_attributes(writer_, {.mode = 0600});
  EXPECT_LE(get_attributes(observer_, inode_).change_time, get_now());
  EXPECT_EQ(get_attributes(observer_, inode_).modification_time, future_time);
  const WallTime begin = get_now();
  writer_.write(inode_, 0, "x");
  const WallTime time = get_attributes(observer_, inode_).modification_time;
  EXPECT_THAT(time, is_since(begin));
}

// An open bug: a writer with a delegation sends no report.
TEST_F(FileTimeTest, WriterWithADelegationReplacesTheTimeOfAClockThatWasAhead) {
  writer_.write(inode_, 100, "x");
  write_with_clock_offset(kYear);
  writer_.write(inode_, 100, "y");
  const WallTime time = get_attributes(observer_, inode_).modification_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time, get_now()), "get_now");
}

TEST_F(FileTimeTest, DirectoryRecoversFromAClockThatWasAhead) {
  for (TestNode& node : nodes_) node.get_process().set_wall_clock_offset(kYear);
  writer_.create_file("early");
  for (TestNode& node : nodes_) node.get_process().set_wall_clock_offset(0s);
  const WallTime begin = get_now();
  writer_.create_file("late");
  const WallTime time = get_attributes(observer_, kRootInode).modification_time;
  EXPECT_THAT(time, is_since(begin));
}

TEST_F(FileTimeTest, TimeIncreasesWithinTheToleratedSkewAlsoAfterAStep) {
  write_with_clock_offset(kYear);
  get_attributes(observer_, inode_);
  writer_.write(inode_, 0, "x");
  write_with_clock_offset(simulator_.get_config().max_clock_skew / 2);
  const WallTime time = get_attributes(observer_, inode_).modification_time;
  ASSERT_GT(time, get_now());
  writer_.write(inode_, 0, "x");
  EXPECT_GT(get_attributes(observer_, inode_).modification_time, time);
}

TEST_F(FileTimeTest, ReadersOfAllNodesUpdateAnOutdatedAccessTimeOnce) {
  set_attributes(writer_, {.access_time = get_now() - Duration(25h).count()});
  // The attributes of an unchanged file are cached.
  simulator_.run_for(1s);
  const Attributes before = get_attributes(observer_, inode_);
  for (TestNode& node : nodes_) get_attributes(node, inode_);
  const WallTime begin = get_now();
  for (int round = 0; round < 3; ++round) {
    for (TestNode& node : nodes_) record_access(node);
    simulator_.run_for(1s);
  }
  EXPECT_EQ(simulator_.get_counter_total("access_time_update_count"), 1);
  EXPECT_EQ(simulator_.get_counter_total("access_time_request_count"), nodes_.size());
  for (TestNode& node : nodes_) {
    const Attributes after = get_attributes(node, inode_);
    EXPECT_THAT(after.access_time, is_since(begin));
    EXPECT_EQ(after.change_time, before.change_time);
    EXPECT_EQ(after.modification_time, before.modification_time);
  }
}

TEST_F(FileTimeTest, RecentAccessTimeCausesNoRequest) {
  record_access(writer_);
  set_attributes(observer_, {.access_time = get_now() - Duration(23h).count()});
  record_access(observer_);
  simulator_.run_for(1s);
  EXPECT_EQ(simulator_.get_counter_total("access_time_request_count"), 0);
}

TEST_F(FileTimeTest, DelayedUpdateDoesNotReplaceTheTimeOfALaterUtimes) {
  set_attributes(writer_, {.access_time = 1});
  get_attributes(observer_, inode_);
  observer_.get_process().pause();
  record_access(observer_);
  set_attributes(writer_, {.access_time = 1});
  observer_.get_process().resume();
  simulator_.run_for(1s);
  ASSERT_EQ(simulator_.get_counter_total("access_time_request_count"), 1);
  EXPECT_EQ(get_attributes(writer_, inode_).access_time, 1);
}

TEST_F(FileTimeTest, UnmountCompletesTheUpdate) {
  set_attributes(writer_, {.access_time = 1});
  get_attributes(skewed_node_, inode_);
  const WallTime begin = get_now();
  record_access(skewed_node_);
  skewed_node_.shut_down();
  EXPECT_THAT(get_attributes(observer_, inode_).access_time, is_since(begin));
}

}  // namespace
}  // namespace gyrefs::fs
