// The life cycle of a LeaderTerm, and its changes of the view. Its request handlers are in
// leader_term_handlers.cc.

#include "cluster/leader_term.h"

#include "block/placement.h"
#include "cluster/record_restoration.h"
#include "cluster/token_shards.h"

namespace gyrefs::cluster {

namespace {

// The owner of a restored record is unknown, and may have resigned without waiting for the end of its lease.
bool is_takeover(const Candidate& candidate, CandidateId owner, const ClusterView& view) {
  return owner != candidate.id && owner != kNoCandidate && owner != kUnknownCandidate &&
         view.find_active_member(candidate.server.get_incarnation()) != nullptr;
}

}  // namespace

Status make_not_leader_error() { return make_error(ClusterError::kNotLeader); }

LeaderTerm::LeaderTerm(const Environment& environment, const Candidate& candidate, RecordValue record,
                       TimePoint lease_end)
    : environment_(environment),
      candidate_(candidate),
      timing_(environment.config),
      committer_(environment, candidate.record, candidate.id, *this, std::move(record.view),
                 std::move(record.recent_deltas), lease_end),
      leases_(environment, view_, is_takeover(candidate, record.owner, view_)),
      stamps_(environment, view_.stamp),
      admission_(environment, candidate.rpc, view_, leases_),
      joins_(environment),
      arbiter_tasks_(environment.tasks),
      arbiter_(environment.with_tasks(arbiter_tasks_), candidate.rpc, view_, leases_,
               std::bind_front(&LeaderTerm::expel_reported_member, this)),
      group_mover_(environment, candidate.rpc, view_, std::bind_front(&LeaderTerm::commit_disk_table, this)),
      tasks_(environment.tasks) {
  if (record.owner != candidate.id) {
    // The lease of a manager member ends with the lease of the cluster manager that granted it.
    leases_.request_expulsion(view_.leader, "its process has lost the cluster manager role", false);
  }
  tasks_.spawn(committer_.run_commits());
}

Task<ViewCommitter::Outcome> LeaderTerm::wait_until_ended() {
  const ViewCommitter::Outcome outcome = co_await committer_.wait_until_ended();
  tasks_.cancel();
  arbiter_tasks_.cancel();
  co_return outcome;
}

void LeaderTerm::expel_member(Incarnation incarnation, std::string reason, bool has_member_lease) {
  const bool was_pending = leases_.is_expulsion_pending(incarnation);
  leases_.request_expulsion(incarnation, std::move(reason), has_member_lease);
  // The pending long poll of the member tells it to give up its lease.
  if (!was_pending && has_member_lease) committer_.get_change_condition().notify_all();
  committer_.request_commit();
}

Task<bool> LeaderTerm::end_session(uint64_t session_id, std::string reason, Incarnation leaseless_member) {
  // A commit in progress can add a successor.
  for (std::vector<Incarnation> members; !(members = view_.list_session_members(session_id)).empty();) {
    if (committer_.has_ended()) co_return false;
    lapses_.end_session(session_id, reason);
    for (const Incarnation member : members) {
      if (view_.is_lapsed(member)) continue;
      expel_member(member, reason, /*has_member_lease=*/member != leaseless_member);
    }
    committer_.request_commit();
    co_await committer_.get_change_condition().wait();
  }
  co_return true;
}

void LeaderTerm::expel_reported_member(Incarnation incarnation, std::string reason) {
  const Member* member = view_.find_active_member(incarnation);
  if (member != nullptr && member->role == MemberRole::kManager) reported_managers_.insert(member->name);
  // The process would join again as the leader's member, and get the same work over the same links.
  if (incarnation == view_.leader) request_handover();
  expel_member(incarnation, std::move(reason));
}

void LeaderTerm::request_handover() {
  if (environment_.config.managers.size() > 1 && environment_.runtime.get_time() >= earliest_handover_time_)
    is_handover_requested_ = true;
}

Task<bool> LeaderTerm::commit_disk_table(DiskTable table) {
  return committer_.commit_change([new_table = std::move(table)](ClusterView& view) {
    if (view.disk_table.epoch != new_table.epoch) return;
    view.disk_table = new_table;
    view.disk_table.epoch = view.epoch;
    view.disks.resize(new_table.entries.size());
  });
}

bool LeaderTerm::needs_leader_member(const ClusterView& view) const {
  return view.find_active_member(view.leader) == nullptr &&
         view.find_active_member(candidate_.server.get_incarnation()) != nullptr &&
         candidate_.server.accepts_history(view.stamp);
}

bool LeaderTerm::has_pending_changes() const {
  return joins_.is_ready(view_) || needs_leader_member(view_) || leases_.has_pending_changes(view_) ||
         lapses_.has_pending_changes() || stamps_.is_stamp_due(view_);
}

void LeaderTerm::update_view(ClusterView& view) {
  if (view.disk_table.apply_config(environment_.config)) view.disk_table.epoch = view.epoch;
  if (view.disk_table.groups.empty()) {
    view.disk_table.groups = block::Placement(environment_.config).get_groups(view.disk_table);
    view.disk_table.epoch = view.epoch;
  }
  leases_.update_view(view);
  lapses_.update_view(view);
  stamps_.update_view(view);
  if (needs_leader_member(view) && !committer_.is_resigning())
    view.leader = candidate_.server.get_incarnation();
  if (view.find_active_member(view.leader) == nullptr) view.leader = kNoIncarnation;
  if (!committer_.is_resigning()) joins_.admit_members(view);
  for (auto entry = view.members.lower_bound(view_.next_incarnation); entry != view.members.end(); ++entry) {
    const auto& [incarnation, member] = *entry;
    const bool is_local = member.role == MemberRole::kManager && member.name == candidate_.name;
    if (is_local && view.leader == kNoIncarnation) view.leader = incarnation;
  }
  assign_token_shards(view, reported_managers_);
}

void LeaderTerm::start_serving() {
  environment_.logger.info("became the cluster manager in epoch {}", view_.epoch);
  environment_.count_event("leader_term_count");
  tasks_.spawn(run_timer());
  tasks_.spawn(group_mover_.run_moves());
  for (const ManagerConfig& manager : environment_.config.managers) {
    if (manager.name != candidate_.name) tasks_.spawn(poll_waiting_nodes(manager));
  }
}

Task<> LeaderTerm::poll_waiting_nodes(const ManagerConfig& manager) {
  const Duration timeout = get_isolation_timeout(timing_);
  const auto is_renewing_member = [&](const auto& entry) {
    const auto& [incarnation, member] = entry;
    return member.role == MemberRole::kManager && member.name == manager.name &&
           leases_.is_renewing(incarnation);
  };
  const proto::FetchWaitingNodesRequest request;
  const rpc::Peer peer{manager.address};
  while (true) {
    co_await environment_.runtime.sleep_for(timeout / 10);
    if (serving_duration_ < timeout || std::ranges::any_of(view_.members, is_renewing_member)) continue;
    const auto reply =
        co_await candidate_.rpc.call<proto::FetchWaitingNodesReply>(peer, request, {.timeout = timeout / 2});
    if (reply.ok()) std::ignore = co_await handle(reply->report());
  }
}

Task<> LeaderTerm::run_timer() {
  const Duration interval = timing_.base_period / 50;
  while (true) {
    // Only the planned interval counts as silence: renewals could not be received during any further delay.
    co_await environment_.runtime.sleep_for(interval);
    leases_.advance_renewal_ages(interval);
    lapses_.advance_time(interval);
    arbiter_.record_cluster_health();
    serving_duration_ += interval;
    if (is_handover_requested_ ||
        leases_.is_isolated(candidate_.server.get_incarnation(),
                            std::bind_front(&AdmissionControl::is_failing, &admission_)))
      co_return committer_.end_commits(ViewCommitter::Outcome::kIsolated);
    committer_.request_commit();
  }
}

}  // namespace gyrefs::cluster
