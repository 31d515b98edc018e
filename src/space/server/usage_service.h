#pragma once

#include "space/region_placement.h"

namespace gyrefs::space {

// Computes what `df` shows. The rows of an open region are free until its owner reports them as allocated.
class UsageService {
 public:
  UsageService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
               RegionTable& table, const RegionPlacement& placement, LoadMonitor& loads);

  // With `includes_preallocations`, the space that is withheld for them counts as free.
  proto::SpaceUsageReply compute_usage(bool includes_preallocations = false) const;
  // The owner of `region` has returned its unused rows, and may have closed it.
  void record_release(const Region& region);

 private:
  Task<Result<proto::SpaceEmptyReply>> handle_progress(const proto::SpaceProgressRequest& request,
                                                       rpc::CallContext& context);
  Task<Result<proto::SpaceUsageReply>> handle_usage(const proto::SpaceUsageRequest& request,
                                                    rpc::CallContext& context);
  void record_progress(const proto::SpaceProgressRequest& progress, Incarnation owner);

  const cluster::ClusterView& view_;
  RegionTable& table_;
  const RegionPlacement& placement_;
  LoadMonitor& loads_;
  // The rows of each open region that its owner last reported as allocated.
  std::map<RegionId, uint64_t> used_row_counts_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::space
