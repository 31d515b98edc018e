#include "space_cluster.h"

namespace gyrefs::space {
namespace {

TEST(ShardAllocatorTest, CombinesRegionsUntilAWriterWaits) {
  constexpr uint64_t kRegionCount = 400;
  SpaceCluster cluster({.disk_size = 256 * kMiB});
  proto::SpaceReserveRequest request;
  request.set_desired_bytes(64 * kKiB);
  const auto reserve_region = [&] {
    request.set_attempt(request.attempt() + 1);
    request.set_last_region(
        decode_layout(cluster.call<proto::SpaceReserveReply>(request).layouts(0)).value().id);
  };
  for (uint64_t count = 1; count < kRegionCount; ++count) reserve_region();
  request.set_required_bytes(1);
  reserve_region();
  cluster.get_simulator().run_for(2ms);
  EXPECT_EQ(cluster.list_shards(0).size(), kRegionCount);
  EXPECT_LT(cluster.get_count("shard_allocation_call_count"), 6 * kRegionCount / 2);
}

}  // namespace
}  // namespace gyrefs::space
