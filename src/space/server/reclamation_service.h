#pragma once

#include "runtime/batcher.h"
#include "space/server/release_service.h"

namespace gyrefs::space {

// Collects the unused space of all members for a writer whose reservation was refused, and decides whether
// the writer gets ENOSPC.
class ReclamationService {
 public:
  ReclamationService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
                     RegionTable& table, const RegionPlacement& placement, const UsageService& usage,
                     const ReleaseService& releases);

 private:
  Task<Result<proto::SpaceReclaimReply>> handle_reclaim(const proto::SpaceReclaimRequest& request,
                                                        rpc::CallContext& context);
  Task<> reclaim_from_members();
  // Returns false if `member` is an unreachable node, or does not finish in time.
  Task<bool> reclaim_from_member(Incarnation member, cluster::MemberRole role);
  bool has_unrecovered_member() const;

  Environment environment_;
  cluster::Membership& membership_;
  RegionTable& table_;
  const RegionPlacement& placement_;
  const UsageService& usage_;
  const ReleaseService& releases_;
  // In the last round of reclamation, a member did not finish or awaited recovery.
  bool is_reclamation_incomplete_ = false;
  Batcher<> reclamation_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::space
