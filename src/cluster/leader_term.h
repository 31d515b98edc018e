#pragma once

#include "cluster/admission_control.h"
#include "cluster/group_mover.h"
#include "cluster/join_queue.h"
#include "cluster/lapse_table.h"
#include "cluster/report_arbiter.h"
#include "cluster/stamp_issuer.h"
#include "cluster/view_committer.h"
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
  // See ClusterManager::set_unused_disk_predicate. Empty until the process runs the space manager.
  std::function<bool(DiskId)> is_disk_unused{};
};

// An interval in which one process holds the cluster manager's lease without interruption, under one ballot.
// It answers members and block servers, and derives each next view from their requests and leases.
// Its handlers fail with kNotLeader once it has ended. Their callers keep it alive.
class LeaderTerm final : private ViewPolicy {
 public:
  // `record` is the result of ClusterRecord::reserve. If it has another owner, the owner's lease has ended.
  // `lease_end` comes from votes that were acquired after the reserve.
  LeaderTerm(const Environment& environment, const Candidate& candidate, RecordValue record,
             TimePoint lease_end);

  ViewCommitter& get_committer() { return committer_; }
  const LeaseTable& get_leases() const { return leases_; }
  // Returns the fence epoch of a disk that has ended this term because it exceeds the view's epoch, or 0.
  Epoch get_newer_fence_epoch() const { return newer_fence_epoch_; }
  // Before `time`, no report makes this term hand its role over. That bounds the handovers of one fault.
  void defer_handover_until(TimePoint time) { earliest_handover_time_ = time; }
  // Returns the outcome after all background work has been cancelled.
  Task<ViewCommitter::Outcome> wait_until_ended();

  Task<Result<proto::JoinClusterReply>> handle(const proto::JoinClusterRequest& request);
  Task<Result<proto::RenewMemberLeaseReply>> handle(const proto::RenewMemberLeaseRequest& request);
  Task<Result<proto::RenewDiskLeaseReply>> handle(const proto::RenewDiskLeaseRequest& request);
  Task<Result<proto::AnnounceDiskStopReply>> handle(const proto::AnnounceDiskStopRequest& request);
  Task<Result<proto::FetchClusterViewReply>> handle(const proto::FetchClusterViewRequest& request);
  Task<Result<proto::ExpelMemberReply>> handle(const proto::ExpelMemberRequest& request);
  Task<Result<proto::ReleaseLeaseReply>> handle(const proto::ReleaseLeaseRequest& request);
  Task<Result<proto::ReportWaitingNodesReply>> handle(const proto::ReportWaitingNodesRequest& request);
  Task<Result<proto::ChangeDiskReply>> handle(const proto::ChangeDiskRequest& request);
  Task<Result<proto::UpdateDamageReply>> handle(const proto::UpdateDamageRequest& request);
  Task<Result<proto::StoreLockFiltersReply>> handle(const proto::StoreLockFiltersRequest& request);

 private:
  void expel_member(Incarnation incarnation, std::string reason, bool has_member_lease = true);
  // Expels the members of the session without a lapse. `leaseless_member` is known to have no lease.
  // Returns false if the term ends first.
  Task<bool> end_session(uint64_t session_id, std::string reason, Incarnation leaseless_member);
  void expel_reported_member(Incarnation incarnation, std::string reason);
  // Ends the term with kIsolated, because a report suggests that another manager has better links.
  void request_handover();
  // Counts the failure groups with a disk that is out of service, and has not been rebuilt elsewhere.
  size_t count_missing_groups() const;

  bool has_pending_changes() const override;
  void update_view(ClusterView& view) override;
  void prepare_for_view(const ClusterView& view) override {
    admission_.record_expulsions(view);
    lapses_.record_commit(view);
  }
  void record_new_view() override { leases_.record_commit(view_); }
  void start_serving() override;

  bool needs_leader_member(const ClusterView& view) const;
  Task<> run_timer();
  // Fetches the report of `manager` while it does not renew, because it may be unable to connect and send it.
  Task<> poll_waiting_nodes(const ManagerConfig& manager);
  // Like ViewCommitter::commit_change. Has no effect unless `table` was copied from the current one.
  Task<bool> commit_disk_table(DiskTable table);

  // Returns the granted duration.
  Duration accept_renewal(const proto::RenewMemberLeaseRequest& request);
  // Both return false if the term ends first.
  Task<bool> wait_for_expulsion(Incarnation incarnation);
  Task<bool> wait_for_old_disk_leases(DiskId disk);
  TimePoint get_poll_deadline(int64_t max_wait_time) const;

  Environment environment_;
  const Candidate& candidate_;
  const LeaseTiming timing_;
  ViewCommitter committer_;
  const ClusterView& view_ = committer_.get_view();
  LeaseTable leases_;
  LapseTable lapses_{environment_, view_, leases_};
  StampIssuer stamps_;
  AdmissionControl admission_;
  JoinQueue joins_;
  // The time for which this term has served, without the time in which the process did not run.
  Duration serving_duration_{};
  // For the join id of each member or joining node, serving_duration_ at its last request to this term.
  std::map<uint64_t, Duration> last_request_times_;
  // The names of the block servers that have reached this term.
  std::set<std::string> caller_server_names_;
  TimePoint earliest_handover_time_ = TimePoint::min();
  bool is_handover_requested_ = false;
  Epoch newer_fence_epoch_ = 0;
  // The names of the managers that ReportArbiter has expelled. Their links may still be broken.
  std::set<std::string> reported_managers_;

  TaskGroup arbiter_tasks_;
  ReportArbiter arbiter_;
  GroupMover group_mover_;
  TaskGroup tasks_;
};

// Returns the error with which a manager without the cluster manager role fails a request.
Status make_not_leader_error();

}  // namespace gyrefs::cluster
