#include "block_cluster.h"

namespace gyrefs::block {
namespace {

TEST(HungDiskTest, FullLogRefusesNoReservationOnceItsDiskIsUnavailable) {
  BlockCluster cluster;
  Simulator& simulator = cluster.simulator;
  VersionedClient& blocks = cluster.clients.blocks;
  const std::array demands{SpaceDemand{KeySpace::kObject, 1, 100}};
  const auto request_credit = [&] {
    return simulator.run(blocks.request_credit(MetadataUse::kGrowth, demands), 10s);
  };
  for (uint64_t index = 0; !blocks.is_nearly_full(); ++index) {
    simulator.run(blocks.write(make_object_key(1, index), {1, 1}, std::string(4 * kKiB, 'v')), 10s);
    simulator.run_until([] { return false; }, 10ms);
  }
  // Only the other disks move their blocks to pages.
  cluster.servers[0].disk.set_hung(true);
  cluster.grant_page_quotas();
  simulator.run_until([] { return false; }, 5s);
  ASSERT_TRUE(blocks.is_nearly_full());
  EXPECT_ERROR(ENOSPC, request_credit());

  DiskDirectory& directory = simulator.get_environment().disk_directory;
  directory.set_unavailable_disks({0, 1, 2});
  EXPECT_ERROR(ENOSPC, request_credit());
  directory.set_unavailable_disks({0});
  EXPECT_OK(request_credit());
  EXPECT_FALSE(blocks.is_nearly_full());
}

}  // namespace
}  // namespace gyrefs::block
