#pragma once

#include <deque>
#include <functional>

#include "block/lease.h"
#include "cluster/cluster_record.h"
#include "proto/cluster.pb.h"

namespace gyrefs::cluster {

// Decides the contents of the views that a ViewCommitter commits.
class ViewPolicy {
 public:
  virtual ~ViewPolicy() = default;

  // Returns true if update_view would change the current view.
  virtual bool has_pending_changes() const = 0;
  // `view` is a copy of the current view with the next epoch.
  virtual void update_view(ClusterView& view) = 0;
  // These are called before and after a committed view with a new epoch replaces the current one.
  virtual void prepare_for_view(const ClusterView& view) = 0;
  virtual void record_new_view() = 0;
  // Called after the first commit.
  virtual void start_serving() = 0;
};

// Group-commits the changes of the cluster record under one ballot, for as long as the cluster manager's
// lease lasts without interruption.
class ViewCommitter {
 public:
  enum class Outcome : uint8_t { kLeaseLost, kResigned, kIsolated };
  // Modifies the next view. It runs at most once, and may outlive the caller of commit_change.
  using Change = std::function<void(ClusterView&)>;

  ViewCommitter(const Environment& environment, ClusterRecord& record, CandidateId candidate,
                ViewPolicy& policy, ClusterView view, ViewDeltas deltas, TimePoint lease_end);

  // Commits until the end, starting with a commit that confirms the ballot.
  Task<> run_commits();

  // True from the first commit until the end or the start of a resignation.
  bool is_serving() const;
  const ClusterView& get_view() const { return view_; }
  // Adds what a member with the view of `base_epoch` needs to reach the current one.
  void add_deltas(Epoch base_epoch, proto::RenewMemberLeaseReply& reply) const;
  TimePoint get_lease_end() const { return lease_.get_end(); }
  // Has no effect after the lease has lapsed.
  void extend_lease(TimePoint lease_end);

  // Returns true after the commit, or false, in doubt, if the end comes first.
  Task<bool> commit_change(Change change);
  // Called when ViewPolicy::has_pending_changes may have become true.
  void request_commit() { work_added_.notify_all(); }
  // Notified after each commit, and at the end.
  Condition& get_change_condition() { return changed_; }

  // The first view without a leader is then committed without an owner, and is the last.
  void start_resignation() { is_resigning_ = true; }
  bool is_resigning() const { return is_resigning_; }
  // Only the first call has an effect.
  void end_commits(Outcome outcome);
  bool has_ended() const { return outcome_.has_value(); }
  Task<Outcome> wait_until_ended();

 private:
  bool has_lease() const { return !outcome_ && lease_.is_valid(); }
  bool has_pending_changes() const;
  ClusterView build_next_view();
  void publish_view(ClusterView view);

  Environment environment_;
  ClusterRecord& record_;
  const CandidateId candidate_;
  ViewPolicy& policy_;
  const Duration lease_duration_;
  block::Lease lease_;
  bool is_resigning_ = false;
  std::optional<Outcome> outcome_;

  ClusterView view_;
  // The most recent changes of view_. The last one may belong to the commit in progress.
  ViewDeltas deltas_;
  std::vector<Change> changes_;
  uint64_t started_commit_count_ = 0;
  uint64_t finished_commit_count_ = 0;
  Condition work_added_;
  Condition changed_;
};

}  // namespace gyrefs::cluster
