#include <sys/stat.h>

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

class UnnamedFileTest : public FileSystemFixture {
 protected:
  InodeId create_unnamed_file(TestNode& node) {
    const NewInode properties{.mode = S_IFREG | 0600, .is_unnamed = true};
    return node.run([=](FileSystem& fs) { return fs.create(kRootInode, "", properties); }).value().inode;
  }
  bool exists(InodeId inode) {
    return nodes_[2].run([inode](FileSystem& fs) { return fs.get_attributes(inode); }).ok();
  }
};

TEST_F(UnnamedFileTest, LivesUntilItsNodeDies) {
  const InodeId inode = create_unnamed_file(nodes_[0]);
  nodes_[0].write(inode, 0, "data");
  simulator_.run_for(5s);
  EXPECT_EQ(nodes_[0].read_file(inode), "data");
  nodes_[0].get_process().crash();
  wait_until([&] { return !exists(inode); });
}

// The cleaner, on the metanode of the directory, finds no link, and then waits for the open token.
TEST_F(UnnamedFileTest, SurvivesALinkAndCloseDuringItsCleanup) {
  TestNode& cleaner = nodes_[1];
  TestNode& writer = nodes_[0];
  const InodeId directory =
      writer.run([](FileSystem& fs) { return fs.create(kRootInode, "d", {.mode = S_IFDIR}); }).value().inode;
  ASSERT_OK(cleaner.run([](FileSystem& fs) { return fs.set_attributes(kRootInode, {.mode = 0777}); }));
  const InodeId inode = create_unnamed_file(writer);
  const FileHandle file = writer.get_handle(inode);
  for (const InodeId id : {directory, inode})
    ASSERT_OK(writer.run([id](FileSystem& fs) { return fs.set_attributes(id, {.mode = 0700}); }));
  simulator_.run_for(2s);

  for (const SimulatedProcess* manager : cluster_.managers)
    simulator_.get_network().partition(cleaner.get_host(), manager->get_host());
  cleaner.get_process().spawn(cleaner.get_instance().get_cleaner().run_now());
  simulator_.run_for(50ms);
  ASSERT_OK(writer.run([=](FileSystem& fs) { return fs.link(inode, directory, "file"); }));
  ASSERT_OK(writer.run([file](FileSystem& fs) { return fs.close(file); }));
  simulator_.get_network().heal_all();
  simulator_.run_for(5s);
  EXPECT_TRUE(exists(inode));
}

}  // namespace
}  // namespace gyrefs::fs
