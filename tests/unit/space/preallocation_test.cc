#include <gtest/gtest-spi.h>

#include "space_cluster.h"

namespace gyrefs::space {
namespace {

TEST(PreallocationRegionTest, HasNoDataToReadOrScrub) {
  SpaceCluster cluster;
  ExtentStore& store = cluster.get_store(0);
  const Extent extent = cluster.get_process(0).run(store.preallocate(kMiB)).value();
  store.commit({&extent, 1});
  cluster.release_all_regions();
  EXPECT_ERROR(ClusterError::kExtentFreed, cluster.get_process(1).run(cluster.get_store(1).read(extent)));
  const proto::SpaceScrubReply reply = cluster.scrub();
  EXPECT_EQ(reply.scrubbed_bytes(), 0);
  EXPECT_EQ(reply.incomplete_region_count(), 0);
  cluster.free(1, {{{extent}, {}}});
  cluster.expect_consistent({});
}

// Node 0 keeps reserving and returning space, like a loop of FALLOC_FL_ZERO_RANGE.
class ContinuousReplacementTest : public testing::Test {
 protected:
  ContinuousReplacementTest() { cluster_.get_process(0).spawn(replace_repeatedly()); }

  Task<> replace_repeatedly() {
    ExtentStore& store = cluster_.get_store(0);
    while (true) {
      const Result<Extent> extent = co_await store.preallocate(kMiB, /*allows_overdraft=*/true);
      if (extent.ok()) store.discard({&*extent, 1});
    }
  }

  // Returns how often the leader deferred the ENOSPC of a preallocation of `size` bytes.
  uint64_t count_deferred_refusals(uint64_t size) {
    EXPECT_ERROR(ENOSPC, cluster_.get_process(1).run(cluster_.get_store(1).preallocate(size)));
    return cluster_.get_count("probe_space_enospc_deferred");
  }

  SpaceCluster cluster_;
  const uint64_t free_bytes_ = cluster_.get_process(1).run(cluster_.get_store(1).get_usage()).free_bytes;
};

// A known issue.
TEST_F(ContinuousReplacementTest, SizeAboveTheFreeSpaceIsRefusedAtOnce) {
  const uint64_t deferral_count = count_deferred_refusals(100 * free_bytes_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(deferral_count, 0), "deferral_count");
}

}  // namespace
}  // namespace gyrefs::space
