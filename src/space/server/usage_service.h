#pragma once

#include "runtime/batcher.h"
#include "space/region_placement.h"

namespace gyrefs::space {

// Computes what `df` shows. The rows of an open region are free until its owner reports them as allocated.
class UsageService {
 public:
  UsageService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
               RegionTable& table, const SpaceLedger& ledger, LoadMonitor& loads,
               const RegionPlacement& placement);

  // With `includes_preallocations`, the space that is promised to them counts as free.
  proto::SpaceUsageReply compute_usage(bool includes_preallocations = false) const;
  // The owner of `region` has returned its unused rows, and may have closed it.
  void record_release(const Region& region);
  // A write may have ended the preallocation of `byte_count` bytes with rows that its node has not reported.
  void record_ended_preallocation(uint64_t byte_count) { ended_preallocation_bytes_ += byte_count; }

 private:
  Task<Result<proto::SpaceProgressReply>> handle_progress(const proto::SpaceProgressRequest& request,
                                                          rpc::CallContext& context);
  Task<Result<proto::SpaceUsageReply>> handle_usage(const proto::SpaceUsageRequest& request,
                                                    rpc::CallContext& context);
  void record_progress(const proto::SpaceProgressRequest& progress, Incarnation owner);
  // Asks the owners of all open regions for their progress.
  Task<> query_owners();
  // All rows of an `owner` that does not answer count as allocated.
  Task<> query_owner(Incarnation owner);

  Runtime& runtime_;
  cluster::Membership& membership_;
  const cluster::ClusterView& view_;
  RegionTable& table_;
  const SpaceLedger& ledger_;
  LoadMonitor& loads_;
  const RegionPlacement& placement_;
  // The rows of each open region that its owner last reported as allocated.
  std::map<RegionId, uint64_t> used_row_counts_;
  // No region is retired for an overloaded disk before this.
  TimePoint paced_retirement_time_ = TimePoint::min();
  uint64_t ended_preallocation_bytes_ = 0;
  // Its value at the start of the last finished query_owners.
  std::optional<uint64_t> queried_preallocation_bytes_;
  Batcher<> owner_queries_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::space
