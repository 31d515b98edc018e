#pragma once

#include "runtime/batcher.h"
#include "space/mover/data_mover.h"
#include "space/server/release_service.h"
#include "space/server/reservation_service.h"

namespace gyrefs::space {

// Obtains space from the members and the data mover for a call whose reservation was refused, and decides
// whether the call gets ENOSPC.
class ReclamationService {
 public:
  ReclamationService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
                     const DiskTopology& topology, RegionTable& table, const SpaceLedger& ledger,
                     const UsageService& usage, const ReservationService& reservations,
                     const ReleaseService& releases, DataMover& mover);

 private:
  Task<Result<proto::SpaceReclaimReply>> handle_reclaim(const proto::SpaceReclaimRequest& request,
                                                        rpc::CallContext& context);
  // Returns false if the data mover cannot recover the space for `request`. Otherwise waits for some of its
  // work.
  Task<bool> wait_for_mover(const proto::SpaceReclaimRequest& request);
  // Returns true if the ledger has the required bytes on the disks that the caller can use.
  bool is_admissible(const proto::SpaceReclaimRequest& request) const;
  // Returns false if the request would not fit even after all work of the data mover.
  bool may_become_admissible(const proto::SpaceReclaimRequest& request) const;
  bool is_within_free_bytes(const proto::SpaceReclaimRequest& request) const;
  DiskMask get_usable_disks(const proto::SpaceReclaimRequest& request) const;
  Task<> reclaim_from_members();
  // Returns false if `member` is an unreachable node, or does not finish in time.
  Task<bool> reclaim_from_member(Incarnation member, cluster::MemberRole role);
  bool has_unrecovered_member() const;

  Environment environment_;
  cluster::Membership& membership_;
  const DiskTopology& topology_;
  RegionTable& table_;
  const SpaceLedger& ledger_;
  const UsageService& usage_;
  const ReservationService& reservations_;
  const ReleaseService& releases_;
  DataMover& mover_;
  // In the last round of reclamation, a member did not finish or awaited recovery.
  bool is_reclamation_incomplete_ = false;
  Batcher<> reclamation_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::space
