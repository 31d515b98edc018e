#include "block/disk_layout.h"
#include "block/metadata_usage.h"
#include "block_cluster.h"

namespace gyrefs::block {
namespace {

// The parameter is the disk size. No entry leaves the disk logs, because nothing grants page quota.
class MetadataLevelTest : public testing::TestWithParam<uint64_t> {
 protected:
  proto::MetadataUsage fetch_usage() {
    const rpc::Peer peer{simulator_.get_config().block_servers[0].address};
    return simulator_
        .run(
            cluster_.clients.rpc.call<proto::BlockServerStatusReply>(peer, proto::BlockServerStatusRequest()))
        .value()
        .metadata_usage();
  }
  void fill_to_level(uint64_t level) {
    const std::string value(unit_size_ / 8, 'v');
    while (fetch_usage().live_bytes() < level * unit_size_)
      simulator_.run(blocks_.write(make_object_key(1, block_count_++), {1, 1}, value), 10s);
  }
  bool is_admitted(MetadataUse use, uint64_t byte_count) {
    const std::array demands{SpaceDemand{KeySpace::kObject, 1, byte_count}};
    return simulator_.run(blocks_.request_credit(use, demands)).ok();
  }

  BlockCluster cluster_{{.disk_size = GetParam()}};
  Simulator& simulator_ = cluster_.simulator;
  VersionedClient& blocks_ = cluster_.clients.blocks;
  const uint64_t unit_size_ = DiskLayout(GetParam()).get_metadata_capacity() / kMetadataUnitCount;
  uint64_t block_count_ = 0;
};

TEST_P(MetadataLevelTest, LargeTransactionOverdrawsBelowItsLevel) {
  fill_to_level(kTransactionLevel - 1);
  EXPECT_FALSE(is_overfull(fetch_usage()));
  EXPECT_TRUE(is_admitted(MetadataUse::kTransaction, 2 * unit_size_));
}

TEST_P(MetadataLevelTest, OverfullAreaAdmitsOnlyReclamations) {
  fill_to_level(kTransactionLevel + 1);
  EXPECT_TRUE(is_overfull(fetch_usage()));
  EXPECT_FALSE(is_admitted(MetadataUse::kTransaction, 100));
  EXPECT_TRUE(is_admitted(MetadataUse::kReclamation, 2 * unit_size_));
}

TEST_P(MetadataLevelTest, FlushLeavesTheExtensionToRemovals) {
  fill_to_level(kAntiEntropyLevel);
  EXPECT_TRUE(is_admitted(MetadataUse::kFlush, 100));
  fill_to_level(kWriteLevel);
  EXPECT_FALSE(is_admitted(MetadataUse::kFlush, unit_size_));
  EXPECT_TRUE(is_admitted(MetadataUse::kReclamation, unit_size_));
}

// Version 0.5.0 could fill a log up to kAntiEntropyLevel.
TEST_P(MetadataLevelTest, DeadlockedLogHasSpaceForTheStepsOfARemoval) {
  fill_to_level(kAntiEntropyLevel);
  cluster_.restart_all();
  const std::string value(unit_size_ / 2, 'r');
  // Each step has a record and copies of pages of 3 units in total. The steps overwrite the log twice.
  constexpr uint64_t kBlocksPerStep = 6;
  for (uint64_t begin = 1; begin < 64 * kBlocksPerStep; begin += kBlocksPerStep) {
    for (uint64_t index = begin; index < begin + kBlocksPerStep; ++index)
      simulator_.run(blocks_.write({KeySpace::kMetadataLog, 1, index}, {0, 1}, value), 10s);
    simulator_.run(blocks_.erase(KeySpace::kMetadataLog, 1, {{1, begin + kBlocksPerStep}}), 10s);
  }
}

INSTANTIATE_TEST_SUITE_P(DiskSizes, MetadataLevelTest, testing::Values(8 * kMiB, 64 * kMiB));

}  // namespace
}  // namespace gyrefs::block
