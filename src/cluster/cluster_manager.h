#pragma once

#include "cluster/membership.h"

namespace gyrefs::cluster {

// Runs in every manager process, for the life of the process. It campaigns for the cluster manager role, and
// while it has the role it admits members, grants leases, expels and fences (up to MemberState::kFenced),
// assigns token shards, and tracks the disks.
//
// The process separately calls join_cluster with MemberRole::kManager and the manager's name, again after
// each expulsion. ClusterView::leader is that member. An incarnation that stops being leader is expelled.
// After Membership::leave of that member, the process gives up the role and does not campaign until it
// rejoins.
class ClusterManager {
 public:
  ClusterManager(const Environment& environment, rpc::RpcServer& server, std::string name);
  ~ClusterManager();

  // A failed disk for which `is_unused` returns true holds no shard, and so delays no admission of a disk,
  // and causes no handover.
  void set_unused_disk_predicate(std::function<bool(DiskId)> is_unused);
  // See DiskAdmissionControl.
  void set_rebuilt_disk_predicate(std::function<bool(DiskId, uint64_t)> is_rebuilt);

  // Returns the active members that have missed renewals, and the ended ones whose metadata is not replayed.
  // Empty unless this process is the leader.
  std::vector<Incarnation> list_silent_members() const;

  // The following return after the commit. They never return if `leader` is not, or stops being, the leader.

  // Returns an epoch that is higher than all earlier ones and is returned only once.
  Task<Epoch> allocate_epoch(Incarnation leader);
  // Advances fenced members to a later state.
  Task<> advance_members(Incarnation leader, std::vector<Incarnation> members, MemberState state);
  // Removes members in state kRecovered.
  Task<> remove_members(Incarnation leader, std::vector<Incarnation> members);
  // Sets ClusterView::has_quotas.
  Task<> enable_quotas(Incarnation leader);
  // Modifies the snapshots of the next view. It runs again after a commit in doubt.
  using SnapshotChange = std::function<void(const ClusterView&, SnapshotList&)>;
  // Returns the epoch of a view with the change.
  Task<Epoch> change_snapshots(Incarnation leader, SnapshotChange change);

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace gyrefs::cluster
