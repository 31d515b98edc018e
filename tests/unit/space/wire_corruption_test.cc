#include "space_cluster.h"

namespace gyrefs::space {
namespace {

TEST(WireCorruptionTest, WritesStoreNoCorruptSector) {
  SpaceCluster cluster;
  NetworkOptions& network = cluster.get_simulator().get_network().get_options();
  network.bit_flip_probability = 0.01;
  const std::vector<StoredData> writes = cluster.write_many(0, 200, 100 * kKiB);
  network.bit_flip_probability = 0;
  EXPECT_GT(cluster.get_count("probe_space_write_retried"), 0);
  cluster.expect_consistent(writes);
  EXPECT_EQ(cluster.get_count("repaired_bytes"), 0);
}

// With one copy, a single invalid sector would be a loss.
TEST(WireCorruptionTest, CorruptRepliesAreNotDiskDamage) {
  for (const uint32_t fault_tolerance : {0, 2}) {
    SpaceCluster cluster({.fault_tolerance = fault_tolerance});
    const std::vector<StoredData> writes = cluster.write_many(0, 200, 100 * kKiB);
    cluster.release_all_regions();
    cluster.get_simulator().get_network().get_options().bit_flip_probability = 0.02;
    cluster.expect_readable(1, writes);
    for (int index = 0; index < 10; ++index) EXPECT_EQ(cluster.scrub().lost_bytes(), 0);
    EXPECT_GT(cluster.get_count(fault_tolerance > 0 ? "transient_sector_errors" : "probe_space_read_retried"),
              0);
    EXPECT_EQ(cluster.get_count("repaired_bytes"), 0);
  }
}

}  // namespace
}  // namespace gyrefs::space
