#pragma once

#include "proto/block.pb.h"
#include "space/region_placement.h"

namespace gyrefs::space {

// Gives each block server the sectors that it needs for metadata pages, as far as file data has no claim on
// them, and takes back those that it returns. The block servers own the numbers, so nothing is stored.
class PageQuotaGranter {
 public:
  PageQuotaGranter(const Environment& environment, cluster::Membership& membership, RegionTable& table,
                   const RegionPlacement& placement);

 private:
  Task<> watch_disks();
  Task<> serve_disk(DiskId disk);
  // Returns the quota of `disk` after raising it toward the sector counts in `demand`.
  uint64_t raise_quota(DiskId disk, const proto::PageQuotaReply& demand);
  // Returns the quota that `disk` will need after its catch-up, judging by the disks with the same replicas.
  uint64_t estimate_quota(DiskId disk) const;
  bool has_preallocation_deficit() const;

  Environment environment_;
  cluster::Membership& membership_;
  RegionTable& table_;
  const RegionPlacement& placement_;
  // By DiskId: the last quota that the block server has reported. It does not decrease during a catch-up.
  std::vector<uint64_t> reported_quotas_ = std::vector<uint64_t>(kMaxDiskCount);
  // Its calls wait, and must not delay a drain of the member's client.
  rpc::RpcClient rpc_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
