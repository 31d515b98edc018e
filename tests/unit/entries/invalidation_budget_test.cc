#include "fuse/cache/invalidation_budget.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/timeouts.h"
#include "simulator/assertions.h"
#include "simulator/simulator.h"

namespace gyrefs::fuse {
namespace {

class InvalidationBudgetTest : public testing::Test, public PageCacheInterface {
 protected:
  InvalidationBudgetTest() { node_->reader_count = 1; }

  Task<Result<MappingScan>> scan_mappings(MappingScan) override { co_return mappings_; }

  Task<> evict_pages(InodeId, Range range) {
    co_await simulator_.sleep_for(1ms);
    pages_.erase(range);
  }

  Task<> grant_requests() {
    for (Duration time{};; budget_.set_granted_time(time)) {
      time = co_await budget_.wait_for_requested_time(time);
      co_await simulator_.sleep_for(10ms);
    }
  }

  // Reads the first `size` bytes of the file.
  Task<Status> fill_pages(uint64_t size) {
    for (uint64_t offset = 0; offset < size; offset += kMiB) {
      CO_RETURN_IF_ERROR(co_await budget_.wait_for_capacity(simulator_.get_driver().get_time() + 1s));
      EXPECT_LE(budget_.estimate_invalidation_time(), margin_ + budget_.get_granted_time());
      budget_.record_pages(*node_, {offset, offset + kMiB});
      pages_.insert({offset, offset + kMiB});
    }
    co_return Status();
  }

  Simulator simulator_{1};
  const Duration margin_ = LeaseTiming(simulator_.get_config()).cache_margin;
  TaskGroup tasks_{simulator_.get_environment().tasks};
  NodeTable nodes_{simulator_.get_environment().metrics};
  const NodeReference node_ = nodes_.add_lookup({.inode = 7, .mode = S_IFREG}, {FUSE_ROOT_ID, "file"});
  MappingScan mappings_;
  RangeSet pages_;
  InvalidationBudget budget_{simulator_.get_environment().with_tasks(tasks_), nodes_, *this,
                             std::bind_front(&InvalidationBudgetTest::evict_pages, this)};

  void TearDown() override { tasks_.cancel(); }
};

TEST_F(InvalidationBudgetTest, SmallPageCacheNeedsNoGrant) {
  tasks_.spawn(grant_requests());
  simulator_.run([&]() -> Task<> { EXPECT_OK(co_await fill_pages(256 * kMiB)); });
  simulator_.run_for(1s);
  EXPECT_EQ(budget_.get_granted_time(), 0s);
}

TEST_F(InvalidationBudgetTest, PageCacheDoesNotOutgrowTheGrantedTime) {
  simulator_.run([&]() -> Task<> { EXPECT_ERROR(EIO, co_await fill_pages(4 * kGiB)); });
  tasks_.spawn(grant_requests());
  simulator_.run([&]() -> Task<> { EXPECT_OK(co_await fill_pages(4 * kGiB)); });
  EXPECT_EQ(pages_.get_total_length(), 4 * kGiB);
}

TEST_F(InvalidationBudgetTest, PagesAreEvictedAtTheMaximumTime) {
  node_->reader_count = 128;
  tasks_.spawn(grant_requests());
  simulator_.run([&]() -> Task<> { EXPECT_OK(co_await fill_pages(8 * kGiB)); });
  EXPECT_EQ(budget_.get_granted_time(), kMaxInvalidationTime);
  EXPECT_LT(pages_.get_total_length(), 4 * kGiB);
  EXPECT_TRUE(pages_.contains({8 * kGiB - 256 * kMiB, 8 * kGiB}));
}

TEST_F(InvalidationBudgetTest, InheritedMappingsRaiseTheTimeAndTheLastCloseReturnsIt) {
  tasks_.spawn(grant_requests());
  simulator_.run([&]() -> Task<> { EXPECT_OK(co_await fill_pages(256 * kMiB)); });
  mappings_ = {.mapped_size = 128 * (256 * kMiB), .max_mapping_count = 128};
  simulator_.run_for(1s);
  EXPECT_GT(budget_.get_granted_time(), 1s);
  node_->reader_count = 0;
  simulator_.run_for(1s);
  EXPECT_EQ(budget_.get_granted_time(), 0s);
}

}  // namespace
}  // namespace gyrefs::fuse
