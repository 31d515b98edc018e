// A truncation to the current size, and utimes with the current time, run at the metanode.

#include <sys/stat.h>

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

class TimeUpdateTest : public FileSystemFixture {
 protected:
  static constexpr uint64_t kSize = 100;

  TimeUpdateTest() {
    simulator_.get_config().max_clock_skew = 2h;
    EXPECT_OK(metanode_.truncate_file(inode_, kSize));
    caller_.get_handle(inode_, OpenMode::kUnreadable);
    get_attributes(caller_);
  }
  void TearDown() override {
    simulator_.get_network().heal_all();
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  Attributes get_attributes(TestNode& node) const {
    return node.run([&](FileSystem& fs) { return fs.get_attributes(inode_); }).value();
  }
  Result<Attributes> set_attributes(TestNode& node, AttributeChanges changes, Credentials caller = {}) const {
    return node.run([=, this](FileSystem& fs) { return fs.set_attributes(inode_, changes, caller); });
  }
  static Credentials make_unprivileged_caller() {
    return {.user_id = 7, .group_id = 7, .privileges = Privileges(), .keeps_set_id_bits = false};
  }

  TestNode& metanode_ = nodes_[0];
  TestNode& caller_ = nodes_[1];
  TestNode& observer_ = nodes_[2];
  const InodeId inode_ = metanode_.create_file("file");
};

TEST_F(TimeUpdateTest, TruncationToTheSizeAdvancesTheTimesThatAnotherNodeHasCached) {
  simulator_.run_for(2min);
  observer_.read_file(inode_);
  get_attributes(observer_);
  const Attributes previous = get_attributes(observer_);
  ASSERT_OK(caller_.truncate_file(inode_, kSize));
  EXPECT_EQ(simulator_.get_counter_total("time_update_count"), 1);
  const Attributes current = get_attributes(observer_);
  EXPECT_GT(current.modification_time, previous.modification_time);
  EXPECT_EQ(current.change_time, current.modification_time);
  EXPECT_EQ(current.access_time, previous.access_time);
  EXPECT_EQ(current.generation, previous.generation);
}

TEST_F(TimeUpdateTest, TruncationToTheCommittedSizeRemovesADirtyWrite) {
  // The second write has a delegation, so the metanode does not know of it.
  for (int count = 0; count < 5; ++count) observer_.write(inode_, 0, "a");
  observer_.write(inode_, kSize, "b");
  ASSERT_OK(caller_.truncate_file(inode_, kSize));
  EXPECT_EQ(get_attributes(observer_).size, kSize);
}

TEST_F(TimeUpdateTest, TruncationToTheSizeFreesThePreallocationsBeyondIt) {
  ASSERT_OK(observer_.run([file = observer_.get_handle(inode_)](FileSystem& fs) {
    return fs.allocate(file, {kMiB, 2 * kMiB}, /*punch_hole=*/false, /*keep_size=*/true);
  }));
  ASSERT_OK(caller_.truncate_file(inode_, kSize));
  EXPECT_EQ(get_attributes(observer_).allocated_bytes, 0);
}

TEST_F(TimeUpdateTest, TruncationToTheSizeClearsTheSetUserIdBit) {
  ASSERT_OK(set_attributes(metanode_, {.mode = S_ISUID | 0777}));
  ASSERT_OK(set_attributes(caller_, {.size = kSize}, make_unprivileged_caller()));
  EXPECT_EQ(get_attributes(observer_).mode, S_IFREG | 0777);
}

TEST_F(TimeUpdateTest, CallerWithoutPermissionChangesNoTime) {
  const Attributes previous = get_attributes(observer_);
  EXPECT_ERROR(EACCES, set_attributes(caller_, {.size = kSize}, make_unprivileged_caller()));
  EXPECT_ERROR(EACCES, set_attributes(caller_,
                                      {.access_time = AttributeChanges::kCurrentTime,
                                       .modification_time = AttributeChanges::kCurrentTime},
                                      make_unprivileged_caller()));
  EXPECT_EQ(get_attributes(observer_).change_time, previous.change_time);
}

TEST_F(TimeUpdateTest, UpdateReplacesAnExplicitTimeInTheFuture) {
  const WallTime future_time = get_attributes(observer_).modification_time + Duration(1h).count();
  ASSERT_OK(set_attributes(metanode_, {.access_time = future_time, .modification_time = future_time}));
  ASSERT_OK(set_attributes(caller_, {.access_time = AttributeChanges::kCurrentTime,
                                     .modification_time = AttributeChanges::kCurrentTime}));
  const Attributes current = get_attributes(observer_);
  EXPECT_LT(current.modification_time, future_time);
  EXPECT_EQ(current.access_time, current.modification_time);
}

TEST_F(TimeUpdateTest, RequestThatArrivesAfterTheTimeoutChangesNoTime) {
  const Attributes previous = get_attributes(observer_);
  simulator_.get_network().partition_one_way(caller_.get_host(), metanode_.get_host());
  const Duration timeout = std::exchange(simulator_.get_config().operation_timeout, 1s);
  EXPECT_ERROR(EIO, caller_.truncate_file(inode_, kSize));
  simulator_.get_config().operation_timeout = timeout;
  simulator_.get_network().heal_all();
  simulator_.run_for(1s);
  EXPECT_EQ(get_attributes(observer_).change_time, previous.change_time);
}

}  // namespace
}  // namespace gyrefs::fs
