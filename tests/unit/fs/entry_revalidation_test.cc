// The lookup of an open file reuses the known attributes while only its contents change.

#include <sys/stat.h>

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

// `opener_` has the file open, and knows its attributes.
class EntryRevalidationTest : public FileSystemFixture {
 protected:
  EntryRevalidationTest() {
    opener_.get_handle(inode_, OpenMode::kUnreadable);
    writer_.write(inode_, 0, "first");
    known_ = opener_.run([&](FileSystem& fs) { return fs.get_attributes(inode_); }).value();
    EXPECT_OK(revalidate_entry(opener_));
    EXPECT_EQ(get_reuse_count(), 1);
  }

  Result<Attributes> revalidate_entry(TestNode& node) {
    return node.run([&](FileSystem& fs) { return fs.revalidate_entry(kRootInode, "file", known_); });
  }
  uint64_t get_reuse_count() const { return simulator_.get_counter_total("reused_lookup_count"); }
  void set_attributes(TestNode& node, AttributeChanges changes) {
    ASSERT_OK(node.run([&](FileSystem& fs) { return fs.set_attributes(inode_, changes); }));
  }
  void rename_entry(const std::string& source, const std::string& target) {
    ASSERT_OK(writer_.run([&](FileSystem& fs) {
      return fs.rename(kRootInode, source, kRootInode, target, RenameMode::kReplace);
    }));
  }

  TestNode& metanode_ = nodes_[0];
  TestNode& writer_ = nodes_[1];
  TestNode& opener_ = nodes_[2];
  const InodeId inode_ = metanode_.create_file("file");
  Attributes known_;
};

TEST_F(EntryRevalidationTest, AsksNoWriter) {
  const uint64_t round_count = simulator_.get_counter_total("size_round_count");
  for (uint64_t step = 1; step <= 10; ++step) {
    writer_.write(inode_, step * 100, "later");
    EXPECT_EQ(revalidate_entry(opener_).value().inode, inode_);
  }
  EXPECT_EQ(simulator_.get_counter_total("size_round_count"), round_count);
  EXPECT_EQ(opener_.run([&](FileSystem& fs) { return fs.get_attributes(inode_); }).value().size, 1005);
}

TEST_F(EntryRevalidationTest, AttributesAreReusedUntilTheModeChanges) {
  const auto revalidate = [&](FileSystem& fs) { return fs.revalidate_attributes(known_); };
  writer_.write(inode_, 100, "later");
  EXPECT_EQ(opener_.run(revalidate).value().size, known_.size);
  set_attributes(writer_, {.mode = 0640});
  EXPECT_EQ(opener_.run(revalidate).value().mode, S_IFREG | 0640);
}

TEST_F(EntryRevalidationTest, FileThatIsNotOpenGetsItsExactSize) {
  writer_.write(inode_, 100, "later");
  EXPECT_EQ(revalidate_entry(metanode_).value().size, 105);
}

TEST_F(EntryRevalidationTest, OpenBesideTwoWatchersGetsTheSizeAndWaitsForNoWriter) {
  TestNode& watcher = nodes_.emplace_back(simulator_.add_process("watcher"));
  TestNode& late_node = nodes_.emplace_back(simulator_.add_process("late-node"));
  watcher.get_handle(inode_);
  for (uint64_t step = 1; step <= 10; ++step) writer_.write(inode_, step * 100, "later");
  simulator_.get_network().partition(metanode_.get_host(), writer_.get_host());
  const auto stat = watcher.start([&](FileSystem& fs) { return fs.get_attributes(inode_); });
  simulator_.run_for(10ms);
  EXPECT_EQ(revalidate_entry(late_node).value().size, 1005);
  late_node.get_handle(inode_);
  EXPECT_EQ(late_node.run([&](FileSystem& fs) { return fs.get_attributes_for_open(inode_); }).value().size,
            1005);
  EXPECT_FALSE(stat->has_value());
  simulator_.get_network().heal_all();
  wait_until([&] { return stat->has_value(); });
}

TEST_F(EntryRevalidationTest, SeesARemoteAndALocalChangeOfTheMode) {
  for (const auto& [node, mode] : {std::pair(&writer_, 0640U), {&opener_, 0604U}}) {
    set_attributes(*node, {.mode = mode});
    known_ = revalidate_entry(opener_).value();
    EXPECT_EQ(known_.mode, S_IFREG | mode);
  }
}

TEST_F(EntryRevalidationTest, SeesATruncationWithTheWritesThatFollowIt) {
  set_attributes(writer_, {.size = 0});
  writer_.write(inode_, 0, "ab");
  EXPECT_EQ(revalidate_entry(opener_).value().size, 2);
}

TEST_F(EntryRevalidationTest, SeesANewLink) {
  ASSERT_OK(writer_.run([&](FileSystem& fs) { return fs.link(inode_, kRootInode, "link"); }));
  EXPECT_EQ(revalidate_entry(opener_).value().link_count, 2);
}

TEST_F(EntryRevalidationTest, SeesThatTheFileHasLeftAndRegainedItsName) {
  rename_entry("file", "other");
  EXPECT_ERROR(ENOENT, revalidate_entry(opener_));
  rename_entry("other", "file");
  EXPECT_GT(revalidate_entry(opener_).value().change_time, known_.change_time);
}

TEST_F(EntryRevalidationTest, SeesAReplacement) {
  const InodeId replacement = writer_.create_file("other");
  rename_entry("other", "file");
  EXPECT_EQ(revalidate_entry(opener_).value().inode, replacement);
}

TEST_F(EntryRevalidationTest, SeesAChangeOfTheModeAfterAFailover) {
  metanode_.get_process().crash(CrashKind::kPowerLoss);
  set_attributes(writer_, {.mode = 0640});
  EXPECT_EQ(revalidate_entry(opener_).value().mode, S_IFREG | 0640);
}

}  // namespace
}  // namespace gyrefs::fs
