// The life cycle and the commits of a LeaderTerm. Its request handlers are in leader_term_handlers.cc.

#include "cluster/leader_term.h"

#include "block/placement.h"
#include "cluster/token_shards.h"
#include "cluster/view_codec.h"

namespace gyrefs::cluster {
namespace {

constexpr size_t kMaxDeltaCount = 64;
// Each commit costs one reply for each member. This bounds the rate of those replies.
constexpr Duration kCommitIntervalPerMember = 50us;

}  // namespace

Status make_not_leader_error() { return make_error(ClusterError::kNotLeader); }

LeaderTerm::LeaderTerm(const Environment& environment, const Candidate& candidate, RecordValue record,
                       TimePoint lease_end)
    : environment_(environment),
      candidate_(candidate),
      timing_(environment.config),
      lease_(environment.runtime),
      view_(std::move(record.view)),
      leases_(environment, view_),
      admission_(environment, candidate.rpc, view_, leases_),
      joins_(environment),
      arbiter_tasks_(environment.tasks),
      arbiter_(environment.with_tasks(arbiter_tasks_), candidate.rpc, view_, leases_,
               [this](Incarnation member, std::string reason) { expel_member(member, std::move(reason)); }),
      group_mover_(environment, candidate.rpc, view_, std::bind_front(&LeaderTerm::commit_disk_table, this)),
      tasks_(environment.tasks) {
  lease_.extend(lease_end - timing_.leader.duration, lease_end);
  if (record.owner != candidate.id) {
    // The lease of a manager member ends with the lease of the cluster manager that granted it.
    leases_.request_expulsion(view_.leader, "its process has lost the cluster manager role", false);
  }
  changes_.emplace_back([](ClusterView&) {});
  tasks_.spawn(run_commits());
}

bool LeaderTerm::has_lease() const { return !outcome_ && lease_.is_valid(); }

bool LeaderTerm::is_serving() const { return finished_commit_count_ > 0 && !is_resigning_ && has_lease(); }

void LeaderTerm::extend_lease(TimePoint lease_end) {
  if (has_lease()) {
    lease_.extend(lease_end - timing_.leader.duration, lease_end);
  } else {
    end_term(Outcome::kLeaseLost);
  }
}

void LeaderTerm::end_term(Outcome outcome) {
  if (!outcome_) outcome_ = outcome;
  changed_.notify_all();
}

Task<LeaderTerm::Outcome> LeaderTerm::wait_until_ended() {
  while (has_lease()) co_await changed_.wait_until(lease_.get_end());
  end_term(Outcome::kLeaseLost);
  tasks_.cancel();
  arbiter_tasks_.cancel();
  co_return *outcome_;
}

void LeaderTerm::expel_member(Incarnation incarnation, std::string reason, bool has_member_lease) {
  const bool was_pending = leases_.is_expulsion_pending(incarnation);
  leases_.request_expulsion(incarnation, std::move(reason), has_member_lease);
  // The pending long poll of the member tells it to give up its lease.
  if (!was_pending && has_member_lease) changed_.notify_all();
  work_added_.notify_all();
}

Task<bool> LeaderTerm::commit_change(Change change) {
  const uint64_t commit_number = started_commit_count_ + 1;
  changes_.push_back(std::move(change));
  work_added_.notify_all();
  while (finished_commit_count_ < commit_number && !outcome_) co_await changed_.wait();
  co_return finished_commit_count_ >= commit_number;
}

Task<bool> LeaderTerm::commit_disk_table(DiskTable table) {
  return commit_change([new_table = std::move(table)](ClusterView& view) {
    if (view.disk_table.epoch != new_table.epoch) return;
    view.disk_table = new_table;
    view.disk_table.epoch = view.epoch;
    view.disks.resize(new_table.entries.size());
  });
}

bool LeaderTerm::needs_leader_member(const ClusterView& view) const {
  return view.find_active_member(view.leader) == nullptr &&
         view.find_active_member(candidate_.server.get_incarnation()) != nullptr;
}

bool LeaderTerm::has_pending_changes() const {
  return (is_resigning_ && view_.leader == kNoIncarnation) || !changes_.empty() || joins_.is_ready(view_) ||
         needs_leader_member(view_) || leases_.has_pending_changes(view_);
}

ClusterView LeaderTerm::build_next_view() {
  ClusterView view = view_;
  ++view.epoch;
  if (view.disk_table.apply_config(environment_.config)) view.disk_table.epoch = view.epoch;
  if (view.disk_table.groups.empty()) {
    view.disk_table.groups = block::Placement(environment_.config).get_groups(view.disk_table);
    view.disk_table.epoch = view.epoch;
  }
  leases_.update_view(view);
  if (needs_leader_member(view) && !is_resigning_) view.leader = candidate_.server.get_incarnation();
  if (view.find_active_member(view.leader) == nullptr) view.leader = kNoIncarnation;
  if (!is_resigning_) joins_.admit_members(view);
  for (auto entry = view.members.lower_bound(view_.next_incarnation); entry != view.members.end(); ++entry) {
    const auto& [incarnation, member] = *entry;
    const bool is_local = member.role == MemberRole::kManager && member.name == candidate_.name;
    if (is_local && view.leader == kNoIncarnation) view.leader = incarnation;
  }
  assign_token_shards(view);
  for (const Change& change : std::exchange(changes_, {})) change(view);

  // A commit that only confirms the ballot keeps the epoch, so that no member is woken.
  --view.epoch;
  if (view != view_) ++view.epoch;
  return view;
}

void LeaderTerm::publish_view(ClusterView view) {
  if (view.epoch != view_.epoch) {
    deltas_.push_back(encode_view_delta(view_, view));
    if (deltas_.size() > kMaxDeltaCount) deltas_.pop_front();
    admission_.record_expulsions(view);
    view_ = std::move(view);
    leases_.record_commit(view_);
  }
  environment_.disk_directory.adopt_table(view_.disk_table);
  if (++finished_commit_count_ == 1) {
    environment_.logger.info("became the cluster manager in epoch {}", view_.epoch);
    environment_.count_event("leader_term_count");
    tasks_.spawn(run_timer());
    tasks_.spawn(group_mover_.run_moves());
  }
  changed_.notify_all();
}

Task<> LeaderTerm::run_commits() {
  Runtime& runtime = environment_.runtime;
  while (has_lease()) {
    const TimePoint next_commit_time =
        runtime.get_time() + kCommitIntervalPerMember * static_cast<int64_t>(view_.members.size());
    if (!has_pending_changes()) {
      co_await work_added_.wait();
      co_await runtime.sleep_until(next_commit_time);
      continue;
    }
    ClusterView view = build_next_view();
    // The successor of a resignation waits for no lease, so no leader may remain.
    const bool is_resignation = is_resigning_ && view.leader == kNoIncarnation;
    ++started_commit_count_;
    const Status status =
        co_await candidate_.record.write(is_resignation ? kNoCandidate : candidate_.id, view);
    if (!status.ok()) {
      environment_.count_event("probe_cluster_record_outbid");
      break;
    }
    publish_view(std::move(view));
    if (is_resignation) co_return end_term(Outcome::kResigned);
    co_await runtime.sleep_until(next_commit_time);
  }
  end_term(Outcome::kLeaseLost);
}

Task<> LeaderTerm::run_timer() {
  const Duration interval = 2 * timing_.retry_interval;
  while (true) {
    // Only the planned interval counts as silence: renewals could not be received during any further delay.
    co_await environment_.runtime.sleep_for(interval);
    leases_.advance_renewal_ages(interval);
    arbiter_.record_cluster_health();
    if (leases_.is_isolated(candidate_.server.get_incarnation(),
                            std::bind_front(&AdmissionControl::is_failing, &admission_)))
      co_return end_term(Outcome::kIsolated);
    work_added_.notify_all();
  }
}

}  // namespace gyrefs::cluster
