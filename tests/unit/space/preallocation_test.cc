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

}  // namespace
}  // namespace gyrefs::space
