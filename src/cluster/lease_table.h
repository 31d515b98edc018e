#pragma once

#include <functional>
#include <set>

#include "base/timeouts.h"
#include "cluster/disk_monitor.h"
#include "runtime/environment.h"

namespace gyrefs::cluster {

// The expulsion reason of a member that shuts down cleanly.
constexpr const char* kLeaveReason = "it has left";

// A cluster manager suspects its own network after this time without a request, before a node's lease ends.
inline Duration get_isolation_timeout(const LeaseTiming& timing) { return timing.base_period * 2 / 5; }

// No lease of a node or block server outlasts that of its cluster manager by more than this. A cluster
// manager that renews its votes on time can then still grant whole leases.
inline Duration get_max_lease_excess(const LeaseTiming& timing) {
  return timing.node.duration - timing.leader.duration + timing.leader.renewal_interval;
}

// The cluster manager's knowledge of one lease.
struct LeaseState {
  // It has renewed during this term.
  bool has_renewed = false;
  // The holder has no lease from this time on.
  TimePoint end;
  // The time since the last renewal, without the time in which the cluster manager did not run.
  Duration silence{};
  // The newest view or fence table that the holder has applied.
  Epoch acknowledged_epoch = 0;
};

struct MemberLease : LeaseState {
  MemberRole role = MemberRole::kNode;
  // A newer manager member has the same name.
  bool is_superseded = false;
  // Once this is set, renewals are refused, and the member is expelled at the end of its lease.
  std::string expulsion_reason;
  // From the last renewal.
  std::string program_version;
  // That of its last renewal. See Membership::set_problem.
  std::string problem;
  // The committed time that follows `end`, and the newest one that the member has requested.
  InvalidationTime invalidation_time;
  InvalidationTime requested_invalidation_time;
  // Nonzero while only its invalidation time remains: the fence tables of this and later epochs omit it.
  Epoch disk_fence_epoch = 0;

  // Returns the time from which the member's kernel has no cached pages.
  TimePoint get_invalidation_end() const;
  bool has_uncommitted_invalidation_time() const {
    return expulsion_reason.empty() && requested_invalidation_time.version > invalidation_time.version;
  }
};

// The leases of the active members and of the block servers during one term, and the progress of fencing.
// It decides when a member becomes kExpelled and kFenced.
class LeaseTable {
 public:
  // Assumes that an earlier term has just renewed every lease. In a takeover, a standby has waited for the
  // end of that term's own lease, so the others end within get_max_lease_excess.
  LeaseTable(const Environment& environment, const ClusterView& view, bool is_takeover = false);

  // A renewal is granted only to a holder that has applied this epoch, or to a member that advances its own.
  Epoch get_fence_epoch() const { return fence_epoch_; }
  bool is_fencing() const { return !fences_.empty(); }
  const std::map<Incarnation, MemberLease>& get_members() const { return members_; }
  void record_problem(Incarnation incarnation, const std::string& problem) {
    if (const auto entry = members_.find(incarnation); entry != members_.end())
      entry->second.problem = problem;
  }
  const DiskMonitor& get_disks() const { return disks_; }
  void record_planned_stop(DiskId disk) { disks_.record_planned_stop(disk); }
  // True if `incarnation` is active, is not about to be expelled, and has renewed recently.
  bool is_renewing(Incarnation incarnation) const;
  // Returns the members that have not renewed for two and a half renewal intervals of a node.
  std::vector<Incarnation> list_silent_members() const;
  bool is_expulsion_pending(Incarnation incarnation) const;
  // True if so many have stopped renewing that the likely cause is the cluster manager's own network: all
  // other members, most nodes, or more than f failure groups. Only those that renewed during this term count,
  // so a real outage costs one failover. While no other manager renews, none can report a block server that
  // has not reached this term, so each one that was up at the start of the term counts as well. The silence
  // of a member for which `is_failing` is true does not count either.
  bool is_isolated(Incarnation local_member, const std::function<bool(Incarnation)>& is_failing) const;

  // Each returns the duration of the granted lease, or zero. A manager's lease ends by `leader_lease_end`,
  // and any other within get_max_lease_excess after it.
  Duration renew_member(Incarnation incarnation, Epoch view_epoch, TimePoint leader_lease_end);
  Duration renew_disk(DiskId disk, const DiskReport& report, Epoch fence_epoch, TimePoint leader_lease_end);
  void record_program_version(Incarnation incarnation, const std::string& version);
  // Returns true if `time` needs a commit.
  bool request_invalidation_time(Incarnation incarnation, InvalidationTime time);
  // True if the lease of an active member has ended, and its invalidation time has not.
  bool is_waiting_for_invalidation() const;

  // Refuses all later renewals of `incarnation`. `has_lease` is false if its lease is known to have ended.
  void request_expulsion(Incarnation incarnation, std::string reason, bool has_lease = true);
  // Adds `elapsed` to the silence of every holder, and acts on the timeouts.
  void advance_renewal_ages(Duration elapsed);

  // True if update_view may change `view`.
  bool has_pending_changes(const ClusterView& view) const;
  // Applies the expulsions, completed fences and disk states to the next view.
  void update_view(ClusterView& view) const;
  // Adopts a committed view.
  void record_commit(const ClusterView& view);

 private:
  struct Fence {
    Epoch epoch;
    TimePoint start_time;
  };

  void add_member(Incarnation incarnation, const ClusterView& view, Epoch acknowledged_epoch);
  void record_renewal(LeaseState& lease);
  // Returns the part of `duration` that a term whose own lease ends at `leader_lease_end` may grant now.
  Duration limit_grant(Duration duration, TimePoint leader_lease_end) const;
  bool have_most_nodes_renewed() const;
  bool is_ready_for_expulsion(const MemberLease& lease) const;
  // Returns the Member::invalidation_time that is due for a commit in place of `committed`, if any.
  std::optional<InvalidationTime> find_new_invalidation_time(const MemberLease& lease,
                                                             InvalidationTime committed) const;
  // Returns the highest epoch that every active member, and every block server with a lease, has applied.
  Epoch get_enforced_epoch() const;

  Environment environment_;
  const LeaseTiming timing_;
  const bool is_takeover_;
  // The time for which the cluster manager has run in this term.
  Duration term_age_{};
  // The silence after which a member that has not renewed in this term is expelled.
  Duration first_renewal_timeout_ = timing_.node.duration;
  Epoch fence_epoch_;
  // An upper bound of the epochs of the fences that are complete.
  Epoch completed_fence_epoch_;
  std::map<Incarnation, MemberLease> members_;
  std::vector<LeaseState> disk_leases_;
  // The disks that were up at the start of this term, and have not requested a lease since.
  std::set<DiskId> missing_disks_;
  DiskMonitor disks_;
  // The members in state kExpelled.
  std::map<Incarnation, Fence> fences_;
  // The members that this term has expelled, and that are not yet recovered.
  std::map<Incarnation, TimePoint> expulsion_times_;
  // The longest time between two renewals of one member or block server.
  Duration max_renewal_interval_{};
  const GaugeRegistration gauges_ = environment_.metrics.register_gauges(
      [this](GaugeList& gauges) { gauges.add("max_renewal_interval_seconds", max_renewal_interval_); });
};

}  // namespace gyrefs::cluster
