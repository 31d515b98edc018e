#include "cluster/view_committer.h"

#include "base/timeouts.h"
#include "cluster/disk_changes.h"
#include "cluster/view_codec.h"

namespace gyrefs::cluster {
namespace {

constexpr size_t kMaxDeltaCount = 64;
// Each commit costs one reply for each member. This bounds the rate of those replies.
constexpr Duration kCommitIntervalPerMember = 50us;

}  // namespace

ViewCommitter::ViewCommitter(const Environment& environment, ClusterRecord& record, CandidateId candidate,
                             ViewPolicy& policy, ClusterView view, ViewDeltas deltas, TimePoint lease_end)
    : environment_(environment),
      record_(record),
      candidate_(candidate),
      policy_(policy),
      lease_duration_(LeaseTiming(environment.config).leader.duration),
      lease_(environment.runtime),
      view_(std::move(view)),
      deltas_(std::move(deltas)) {
  // The restoration of a record changes its epoch.
  if (!deltas_.empty() && deltas_.back().epoch() != view_.epoch) deltas_.clear();
  lease_.extend(lease_end - lease_duration_, lease_end);
  changes_.emplace_back([](ClusterView&) {});
}

bool ViewCommitter::is_serving() const { return finished_commit_count_ > 0 && !is_resigning_ && has_lease(); }

void ViewCommitter::extend_lease(TimePoint lease_end) {
  if (has_lease()) {
    lease_.extend(lease_end - lease_duration_, lease_end);
  } else {
    end_commits(Outcome::kLeaseLost);
  }
}

void ViewCommitter::end_commits(Outcome outcome) {
  if (!outcome_) outcome_ = outcome;
  changed_.notify_all();
}

Task<ViewCommitter::Outcome> ViewCommitter::wait_until_ended() {
  while (has_lease()) co_await changed_.wait_until(lease_.get_end());
  end_commits(Outcome::kLeaseLost);
  co_return *outcome_;
}

Task<bool> ViewCommitter::commit_change(Change change) {
  const uint64_t commit_number = started_commit_count_ + 1;
  changes_.push_back(std::move(change));
  work_added_.notify_all();
  while (finished_commit_count_ < commit_number && !outcome_) co_await changed_.wait();
  co_return finished_commit_count_ >= commit_number;
}

void ViewCommitter::add_deltas(Epoch base_epoch, proto::RenewMemberLeaseReply& reply) const {
  if (base_epoch >= view_.epoch) return;
  const auto first = std::ranges::lower_bound(deltas_, base_epoch, {}, &proto::ClusterViewDelta::base_epoch);
  if (first == deltas_.end() || first->base_epoch() != base_epoch) {
    environment_.count_event("probe_complete_view_sent");
    *reply.add_deltas() = encode_view(view_);
    return;
  }
  for (auto delta = first; delta != deltas_.end() && delta->epoch() <= view_.epoch; ++delta)
    *reply.add_deltas() = *delta;
}

bool ViewCommitter::has_pending_changes() const {
  return (is_resigning_ && view_.leader == kNoIncarnation) || !changes_.empty() ||
         policy_.has_pending_changes();
}

ClusterView ViewCommitter::build_next_view() {
  ClusterView view = view_;
  ++view.epoch;
  policy_.update_view(view);
  for (const Change& change : std::exchange(changes_, {})) change(view);

  // A commit that only confirms the ballot keeps the epoch, so that no member is woken.
  --view.epoch;
  if (view != view_) ++view.epoch;
  return view;
}

void ViewCommitter::publish_view(ClusterView view) {
  if (view.epoch != view_.epoch) {
    policy_.prepare_for_view(view);
    view_ = std::move(view);
    policy_.record_new_view();
  }
  adopt_view_table(environment_, view_);
  if (++finished_commit_count_ == 1) policy_.start_serving();
  changed_.notify_all();
}

Task<> ViewCommitter::run_commits() {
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
    if (view.epoch != view_.epoch) deltas_.push_back(encode_view_delta(view_, view));
    if (deltas_.size() > kMaxDeltaCount) deltas_.pop_front();
    ++started_commit_count_;
    const Status status = co_await record_.write(is_resignation ? kNoCandidate : candidate_, view, deltas_);
    if (!status.ok()) {
      environment_.count_event("probe_cluster_record_outbid");
      break;
    }
    publish_view(std::move(view));
    if (is_resignation) co_return end_commits(Outcome::kResigned);
    co_await runtime.sleep_until(next_commit_time);
  }
  end_commits(Outcome::kLeaseLost);
}

}  // namespace gyrefs::cluster
