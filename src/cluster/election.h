#pragma once

#include "cluster/leader_term.h"
#include "cluster/stamp_registry.h"
#include "cluster/vote_client.h"

namespace gyrefs::cluster {

// Campaigns for the cluster manager role, and keeps the lease of each term that it wins.
//
// Two terms never serve at the same time. A candidate replaces another owner of the record only with certain
// votes that it acquired after its reserve. A term uses uncertain votes only after a later commit, which
// fails if such a reserve has happened.
class Election {
 public:
  Election(const Environment& environment, rpc::RpcServer& server, std::string name, StampRegistry& stamps);

  // Returns the serving term of this process, or nullptr.
  std::shared_ptr<LeaderTerm> get_serving_term() const;
  // Returns the serving term, or nullptr if there is none by `deadline`.
  Task<std::shared_ptr<LeaderTerm>> wait_for_term(TimePoint deadline);
  // The process campaigns only while it has a member or is joining, so that it does not after a leave.
  bool is_eligible() const;
  // Notes a join request from a manager called `name`.
  void note_manager_join(const std::string& name);
  // Polls the votes until `deadline`, because a client has not found the cluster manager, which may have
  // released them.
  void poll_votes_until(TimePoint deadline);
  void set_unused_disk_predicate(std::function<bool(DiskId)> is_unused) {
    candidate_.is_disk_unused = std::move(is_unused);
  }

 private:
  Task<> run_campaigns();
  // Follows the moves of the cluster record while this process may have missed them.
  Task<> run_table_fetches();
  Task<> wait_for_free_votes();
  // Logs, once, the addresses in the configuration that differ from those in `disks`, if there are
  // `min_change_count` or more.
  void report_changed_addresses(const DiskTable& disks, size_t min_change_count);
  bool is_sufficient(const VoteTally& tally) const;
  // If lease_duration has been lowered since `record` was written, keeps the votes until every lease of the
  // earlier setting has ended.
  Task<> wait_for_longer_leases(const RecordValue& record, const DiskTable& disks);
  // Takes the instance id of `record`, and restores `record` if it is outdated. `table_epoch` and
  // `instance_id` are those of the DiskDirectory before the record was read, and `stamp_epoch` is that of the
  // newest reported stamp then. Fails if it must be read again.
  Task<Status> validate_record(RecordValue& record, Epoch table_epoch, Epoch stamp_epoch,
                               std::optional<uint64_t> instance_id);
  // Returns nullptr if the campaign has failed.
  Task<std::shared_ptr<LeaderTerm>> run_campaign();
  Task<> serve_term(std::shared_ptr<LeaderTerm> term);
  Task<> renew_votes(ViewCommitter& committer);

  Environment environment_;
  const LeaseTiming timing_;
  rpc::RpcClient rpc_;
  ClusterRecord record_;
  Candidate candidate_;
  VoteClient votes_;
  StampRegistry& stamps_;

  TimePoint join_eligibility_end_ = TimePoint::min();
  Incarnation resigned_member_ = kNoIncarnation;
  // This process owned the record when it last knew, so it campaigns without the delay of a challenger.
  bool is_record_owner_ = false;
  // The record had another owner at the last campaign, so uncertain votes are of no use.
  bool needs_certain_votes_ = false;
  // Until then, leases may depend on this candidate's votes, which must not be released.
  TimePoint vote_dependency_end_ = TimePoint::min();
  // A term of this process has ended with kIsolated. Until then, it campaigns after the other managers, and
  // keeps a role that none of them has taken.
  TimePoint suspicion_end_ = TimePoint::min();
  // A disk has a fence table of this epoch, so a record with a lower epoch is outdated.
  Epoch min_record_epoch_ = 0;
  std::shared_ptr<LeaderTerm> term_;
  Condition term_started_;
  TimePoint polling_end_ = TimePoint::min();
  Condition polling_started_;
  bool has_compared_addresses_ = false;
  bool may_lack_disk_table_ = true;
  TaskGroup tasks_;
};

}  // namespace gyrefs::cluster
