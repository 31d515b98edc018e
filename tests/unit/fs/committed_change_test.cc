// A change that has taken effect succeeds, although another node removes its file during a lapse (I8).

#include <sys/stat.h>

#include "file_system_fixture.h"
#include "simulation/quota_commands.h"

namespace gyrefs::fs {
namespace {

// `node_` lapses. `remover_` is the metanode of the root directory.
class CommittedChangeTest : public FileSystemFixture {
 protected:
  CommittedChangeTest() : FileSystemFixture(Config().expulsion_timeout) {}

  void TearDown() override {
    released_->set();
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  void begin_lapse() {
    simulator_.get_network().isolate(node_.get_host());
    wait_until([&] { return get_view().get_state(incarnation_) == cluster::MemberState::kRecovered; });
  }
  void end_lapse() {
    simulator_.get_network().heal_all();
    wait_until([&] { return node_.get_node().get_incarnation() > incarnation_; });
  }
  // Returns after the cleaner has tried to delete the file.
  void remove_file(const std::string& name) {
    ASSERT_OK(remover_.run([=](FileSystem& fs) { return fs.unlink(kRootInode, name); }));
    simulator_.run_for(3s);
  }
  Result<Attributes> get_attributes(InodeId inode) {
    return remover_.run([=](FileSystem& fs) { return fs.get_attributes(inode); });
  }
  auto make_creation(const std::string& name = "new") const {
    return [name, properties = NewInode{.mode = S_IFREG, .released = released_}](FileSystem& fs) {
      return fs.create(kRootInode, name, properties);
    };
  }
  // Applies `changes` to the file, which is deleted before the operation runs again after a lapse.
  Result<Attributes> change_deleted_file(const AttributeChanges& changes) {
    const auto is_committed = std::make_shared<bool>();
    const auto result = node_.start([=, inode = inode_](FileSystem& fs) -> Task<Result<Attributes>> {
      Result<Attributes> attributes = co_await fs.set_attributes(inode, changes);
      if (!std::exchange(*is_committed, true)) co_await Event().wait();
      co_return attributes;
    });
    wait_until([&] { return *is_committed; });
    begin_lapse();
    remove_file("file");
    EXPECT_TRUE(has_error(get_attributes(inode_), ESTALE));
    end_lapse();
    wait_until([&] { return result->has_value(); });
    return result->value();
  }

  TestNode& node_ = nodes_[1];
  TestNode& remover_ = nodes_[2];
  const Incarnation incarnation_ = node_.get_incarnation();
  const InodeId inode_ =
      remover_.run([](FileSystem& fs) { return fs.create(kRootInode, "file", {.mode = S_IFREG}); })->inode;
  const std::shared_ptr<Event> released_ = std::make_shared<Event>();
};

TEST_F(CommittedChangeTest, TruncationOfDeletedFileSucceeds) {
  const Result<Attributes> attributes = change_deleted_file({.size = 7});
  ASSERT_OK(attributes);
  EXPECT_EQ(attributes->size, 7);
  EXPECT_EQ(attributes->link_count, 0);
}

TEST_F(CommittedChangeTest, TruncationOfDeletedFileToItsSizeSucceeds) {
  EXPECT_OK(change_deleted_file({.size = 0}));
  EXPECT_EQ(simulator_.get_counter_total("time_update_count"), 1);
}

TEST_F(CommittedChangeTest, LinkOfDeletedFileReturnsItsType) {
  const auto is_committed = std::make_shared<bool>();
  const auto link = node_.start([=, inode = inode_](FileSystem& fs) -> Task<Result<Attributes>> {
    Result<Attributes> attributes = co_await fs.link(inode, kRootInode, "link");
    if (!std::exchange(*is_committed, true)) co_await Event().wait();
    co_return attributes;
  });
  wait_until([&] { return *is_committed; });
  begin_lapse();
  remove_file("link");
  remove_file("file");
  ASSERT_TRUE(has_error(get_attributes(inode_), ESTALE));
  end_lapse();
  wait_until([&] { return link->has_value(); });
  ASSERT_OK(link->value());
  EXPECT_TRUE(S_ISREG(link->value()->mode));
}

TEST_F(CommittedChangeTest, AppliedChownNeedsNoQuotaCredit) {
  ASSERT_OK(remover_.run(
      [](FileSystem& fs) { return set_hard_limits(fs, {AccountKind::kUser, 7}, {.inode_count = 1}); }));
  const Result<Attributes> attributes = change_deleted_file({.user_id = 7});
  ASSERT_OK(attributes);
  EXPECT_EQ(attributes->user_id, 7);
}

TEST_F(CommittedChangeTest, NewFileOutlastsItsRemovalUntilItsRelease) {
  const InodeId inode = node_.run(make_creation())->inode;
  remove_file("new");
  EXPECT_OK(get_attributes(inode));
  released_->set();
  simulator_.run_for(3s);
  EXPECT_TRUE(has_error(get_attributes(inode), ESTALE));
}

TEST_F(CommittedChangeTest, NewFileOutlastsLapseAndResumption) {
  const InodeId inode = node_.run(make_creation())->inode;
  begin_lapse();
  remove_file("new");
  end_lapse();
  simulator_.run_for(3s);
  EXPECT_OK(node_.try_to_read(inode));
}

TEST_F(CommittedChangeTest, SeriesOfCreationsUsesOfferedInodes) {
  for (const char* name : {"first", "second", "third"}) ASSERT_OK(node_.run(make_creation(name)));
  const InodeId inode = node_.run(make_creation())->inode;
  EXPECT_EQ(simulator_.get_counter_total("retention_request_count"), 2);
  remove_file("new");
  EXPECT_OK(get_attributes(inode));
}

TEST_F(CommittedChangeTest, ExistingFileIsRetained) {
  ASSERT_OK(node_.run([&](FileSystem& fs) { return fs.retain_inode(inode_, released_); }));
  remove_file("file");
  EXPECT_OK(node_.try_to_read(inode_));
}

}  // namespace
}  // namespace gyrefs::fs
