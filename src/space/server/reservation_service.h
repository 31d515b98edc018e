#pragma once

#include "runtime/batcher.h"
#include "space/repair/region_widener.h"

namespace gyrefs::space {

// The requests that concern open regions and free space: reserve, release, reclaim and usage.
class ReservationService {
 public:
  ReservationService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
                     RegionTable& table, const RegionPlacement& placement, RegionWidener& widener);

  proto::SpaceUsageReply compute_usage() const;

 private:
  using EmptyResult = Result<proto::SpaceEmptyReply>;

  Task<Result<proto::SpaceReserveReply>> handle_reserve(const proto::SpaceReserveRequest& request,
                                                        rpc::CallContext& context);
  Task<EmptyResult> handle_release(const proto::SpaceReleaseRequest& request, rpc::CallContext& context);
  Task<EmptyResult> handle_free(const proto::SpaceFreeRequest& request, rpc::CallContext& context);
  Task<EmptyResult> handle_drained(const proto::SpaceDrainedRequest& request, rpc::CallContext& context);
  Task<EmptyResult> handle_release_owner(const proto::SpaceReleaseOwnerRequest& request,
                                         rpc::CallContext& context);
  Task<Result<proto::SpaceReclaimReply>> handle_reclaim(const proto::SpaceReclaimRequest& request,
                                                        rpc::CallContext& context);
  Task<EmptyResult> handle_progress(const proto::SpaceProgressRequest& request, rpc::CallContext& context);
  Task<Result<proto::SpaceUsageReply>> handle_usage(const proto::SpaceUsageRequest& request,
                                                    rpc::CallContext& context);

  // Uses `disks`, a subset of `usable_disks`.
  void create_regions(const proto::SpaceReserveRequest& request, Incarnation owner, const DiskMask& disks,
                      const DiskMask& usable_disks);
  // Returns false if `layout` is narrower than `usable_disks` allow, and could cost capacity for ever.
  bool create_region(const RegionLayout& layout, Incarnation owner, const DiskMask& disks,
                     const DiskMask& usable_disks);
  void close_region(RegionId id);
  void record_progress(const proto::SpaceProgressRequest& progress, Incarnation owner);
  Task<EmptyResult> commit_table();
  Task<> reclaim_from_members();
  // Returns false if `member` is an unreachable node, or does not finish in time.
  Task<bool> reclaim_from_member(Incarnation member, cluster::MemberRole role);
  bool has_unrecovered_member() const;

  Environment environment_;
  cluster::Membership& membership_;
  RegionTable& table_;
  const RegionPlacement& placement_;

  RegionWidener& widener_;
  // Not durable: a request names the leader's incarnation, so no attempt reaches a successor.
  std::map<Incarnation, uint64_t> last_attempts_;
  // The rows of each open region that its owner last reported as allocated. Only for compute_usage.
  std::map<RegionId, uint64_t> used_row_counts_;
  // The number of SpaceFreeRequests served.
  uint64_t free_count_ = 0;
  // In the last round of reclamation, a member did not finish or awaited recovery.
  bool is_reclamation_incomplete_ = false;
  Batcher<> reclamation_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::space
