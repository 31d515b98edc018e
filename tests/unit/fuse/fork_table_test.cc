#include "fuse/lock_holders/fork_table.h"

#include <gtest/gtest.h>

namespace gyrefs::fuse {
namespace {

class ForkTableTest : public testing::Test {
 protected:
  using IdAndTime = std::pair<uint64_t, Duration>;

  void add_fork(uint64_t parent_id, uint64_t child_id, Duration time) {
    table_.add_record({.child = {child_id, TimePoint(time)}, .ancestor = {parent_id, TimePoint(time)}});
  }
  // Returns the id 0 if there is no ancestor.
  IdAndTime find_ancestor(uint64_t id, Duration time = 60s, Duration start_time = 0s) {
    const TaskIdentity ancestor =
        table_.find_ancestor({id, TimePoint(time)}, TimePoint(start_time)).value_or(TaskIdentity());
    return {ancestor.id, ancestor.time.time_since_epoch()};
  }

  ForkTable table_;
};

TEST_F(ForkTableTest, DistinguishesTheProcessesOfOneId) {
  add_fork(10, 20, 1s);
  add_fork(11, 20, 3s);
  EXPECT_EQ(find_ancestor(20, 0s).first, 0);
  EXPECT_EQ(find_ancestor(20, 2s), IdAndTime(10, 1s));
  EXPECT_EQ(find_ancestor(20), IdAndTime(11, 3s));
  // The fork of this process is not recorded.
  EXPECT_EQ(find_ancestor(20, 60s, 4s).first, 0);
}

TEST_F(ForkTableTest, LinksAnOrphanToItsNearestLiveAncestor) {
  add_fork(1, 10, 1s);
  add_fork(10, 20, 2s);
  add_fork(20, 30, 3s);
  add_fork(30, 40, 4s);
  EXPECT_EQ(table_.remove_exited_processes([](uint64_t id) { return id == 10 || id == 40; }).size(), 2);
  EXPECT_EQ(find_ancestor(40), IdAndTime(10, 2s));
  EXPECT_EQ(find_ancestor(10), IdAndTime(1, 1s));
  EXPECT_EQ(find_ancestor(30).first, 0);
}

TEST_F(ForkTableTest, SkipsAnExitedParentWhoseIdIsReused) {
  add_fork(10, 20, 1s);
  add_fork(20, 30, 2s);
  add_fork(30, 20, 3s);
  table_.remove_exited_processes([](uint64_t) { return true; });
  EXPECT_EQ(find_ancestor(30), IdAndTime(10, 1s));
  EXPECT_EQ(find_ancestor(20), IdAndTime(30, 3s));
}

TEST_F(ForkTableTest, SkipsExitedAncestorsWithEqualForkTimes) {
  add_fork(10, 20, 1s);
  add_fork(20, 30, 1s);
  add_fork(30, 40, 1s);
  table_.remove_exited_processes([](uint64_t id) { return id == 40; });
  EXPECT_EQ(find_ancestor(40), IdAndTime(10, 1s));
}

TEST_F(ForkTableTest, EndsTheTraversalOfACycle) {
  add_fork(10, 20, 1s);
  add_fork(20, 10, 1s);
  add_fork(20, 30, 1s);
  EXPECT_EQ(table_.list_ancestors({30, TimePoint::max()}, TimePoint::min()).size(), 2);
  EXPECT_EQ(table_.remove_exited_processes([](uint64_t id) { return id == 30; }).size(), 1);
}

TEST_F(ForkTableTest, RetainsAnExitedProcessWhoseIdIsReused) {
  add_fork(10, 20, 1s);
  add_fork(11, 20, 3s);
  table_.remove_exited_processes([](uint64_t) { return true; }, {{20, TimePoint(2s)}});
  EXPECT_EQ(find_ancestor(20, 2s), IdAndTime(10, 1s));
  EXPECT_EQ(find_ancestor(20), IdAndTime(11, 3s));
}

}  // namespace
}  // namespace gyrefs::fuse
