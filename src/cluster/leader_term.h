#pragma once

#include <deque>
#include <functional>

#include "block/lease.h"
#include "cluster/admission_control.h"
#include "cluster/cluster_record.h"
#include "cluster/group_mover.h"
#include "cluster/join_queue.h"
#include "cluster/lease_table.h"
#include "cluster/report_arbiter.h"
#include "proto/cluster.pb.h"
#include "rpc/rpc_server.h"

namespace gyrefs::cluster {

// The manager process that campaigns.
struct Candidate {
  CandidateId id;
  std::string name;
  // Its incarnation is the process's own member.
  rpc::RpcServer& server;
  rpc::RpcClient& rpc;
  ClusterRecord& record;
};

// An interval in which one process holds the cluster manager's lease without interruption, under one ballot.
// It group-commits the changes of the cluster record, and answers members and block servers.
// Its handlers fail with kNotLeader once it has ended. Their callers keep it alive.
class LeaderTerm {
 public:
  enum class Outcome : uint8_t { kLeaseLost, kResigned, kIsolated };
  // Modifies the next view. It runs at most once, and may outlive the caller of commit_change.
  using Change = std::function<void(ClusterView&)>;

  // `record` is the result of ClusterRecord::reserve. If it has another owner, the owner's lease has ended.
  // `lease_end` comes from votes that were acquired after the reserve.
  LeaderTerm(const Environment& environment, const Candidate& candidate, RecordValue record,
             TimePoint lease_end);

  // True from the first commit until the end.
  bool is_serving() const;
  const ClusterView& get_view() const { return view_; }
  TimePoint get_lease_end() const { return lease_.get_end(); }
  // Has no effect after the lease has lapsed.
  void extend_lease(TimePoint lease_end);

  // Returns true after the commit, or false, in doubt, if the term ends first.
  Task<bool> commit_change(Change change);
  // Returns at the next commit or at the end of the term.
  WaitOperation wait_for_commit() { return changed_.wait(); }
  // Returns the outcome after all background work has been cancelled.
  Task<Outcome> wait_until_ended();

  Task<Result<proto::JoinClusterReply>> handle(const proto::JoinClusterRequest& request);
  Task<Result<proto::RenewMemberLeaseReply>> handle(const proto::RenewMemberLeaseRequest& request);
  Task<Result<proto::RenewDiskLeaseReply>> handle(const proto::RenewDiskLeaseRequest& request);
  Task<Result<proto::FetchClusterViewReply>> handle(const proto::FetchClusterViewRequest& request);
  Task<Result<proto::ExpelMemberReply>> handle(const proto::ExpelMemberRequest& request);
  Task<Result<proto::ChangeDiskReply>> handle(const proto::ChangeDiskRequest& request);
  Task<Result<proto::UpdateDamageReply>> handle(const proto::UpdateDamageRequest& request);

 private:
  bool has_lease() const;
  void end_term(Outcome outcome);
  void expel_member(Incarnation incarnation, std::string reason, bool has_member_lease = true);

  Task<> run_commits();
  bool has_pending_changes() const;
  bool needs_leader_member(const ClusterView& view) const;
  ClusterView build_next_view();
  void publish_view(ClusterView view);
  Task<> run_timer();
  // Like commit_change. Has no effect unless `table` was copied from the current one.
  Task<bool> commit_disk_table(DiskTable table);

  // Returns the granted duration.
  Duration accept_renewal(const proto::RenewMemberLeaseRequest& request);
  void add_deltas(Epoch base_epoch, proto::RenewMemberLeaseReply& reply) const;
  // Returns false if the term ends first.
  Task<bool> wait_for_old_disk_leases();
  TimePoint get_poll_deadline(int64_t max_wait_time) const;

  Environment environment_;
  const Candidate candidate_;
  const LeaseTiming timing_;
  block::Lease lease_;
  bool is_resigning_ = false;
  std::optional<Outcome> outcome_;

  ClusterView view_;
  // The most recent changes of view_, oldest first.
  std::deque<proto::ClusterViewDelta> deltas_;
  LeaseTable leases_;
  AdmissionControl admission_;
  JoinQueue joins_;
  std::vector<Change> changes_;
  uint64_t started_commit_count_ = 0;
  uint64_t finished_commit_count_ = 0;
  // Notified when has_pending_changes() may have become true.
  Condition work_added_;
  // Notified after each commit, after a request for an expulsion, and at the end.
  Condition changed_;

  TaskGroup arbiter_tasks_;
  ReportArbiter arbiter_;
  GroupMover group_mover_;
  TaskGroup tasks_;
};

// Returns the error with which a manager without the cluster manager role fails a request.
Status make_not_leader_error();

}  // namespace gyrefs::cluster
