#include "cluster/election.h"

#include "base/duration_format.h"
#include "base/guard.h"
#include "block/client/disk_table_fetch.h"
#include "cluster/record_restoration.h"
#include "cluster/view_codec.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {

Election::Election(const Environment& environment, rpc::RpcServer& server, std::string name,
                   StampRegistry& stamps)
    : environment_(environment),
      timing_(environment.config),
      rpc_(environment, kNoIncarnation),
      record_(environment, rpc_),
      candidate_{environment.runtime.get_random_number() | 1, name.substr(0, kMaxMemberNameLength), server,
                 rpc_, record_},
      votes_(environment, rpc_, candidate_.id),
      stamps_(stamps),
      tasks_(environment.tasks) {
  rpc_.raise_priority();
  if (GYREFS_GUARD(candidate_history)) rpc_.set_history(&environment.disk_directory.get_history());
  tasks_.spawn(run_campaigns());
  tasks_.spawn(run_table_fetches());
}

Task<> Election::run_table_fetches() {
  while (true) {
    // The last term may have ended before any block server received its table. After a split, the replica set
    // of the record exists only once they have it.
    if (may_lack_disk_table_ && get_serving_term() == nullptr) {
      // The block servers refuse this process until it has dropped the state of the other disks.
      if (term_ == nullptr && stamps_.contradicts_history(environment_.disk_directory.get_history())) {
        environment_.logger.warn("the block servers have started on other disks; dropping the disk table");
        environment_.disk_directory.drop_table();
      }
      const std::optional<uint64_t> instance_id =
          co_await block::fetch_disk_table(environment_, rpc_, environment_.runtime.get_random_number(),
                                           /*sends_table=*/true);
      // The table of another instance may name other replicas of the record.
      if (instance_id && term_ == nullptr) environment_.disk_directory.set_instance_id(*instance_id);
    }
    co_await environment_.runtime.sleep_for(timing_.disk_table_poll_interval / 2);
  }
}

std::shared_ptr<LeaderTerm> Election::get_serving_term() const {
  return term_ != nullptr && term_->get_committer().is_serving() ? term_ : nullptr;
}

Task<std::shared_ptr<LeaderTerm>> Election::wait_for_term(TimePoint deadline) {
  while (get_serving_term() == nullptr) {
    if (!co_await term_started_.wait_until(deadline)) co_return nullptr;
  }
  co_return term_;
}

bool Election::is_eligible() const {
  const Incarnation member = candidate_.server.get_incarnation();
  return (member != kNoIncarnation && member != resigned_member_) ||
         environment_.runtime.get_time() < join_eligibility_end_;
}

void Election::note_manager_join(const std::string& name) {
  if (name != candidate_.name) return;
  join_eligibility_end_ = environment_.runtime.get_time() + timing_.base_period / 5;
}

void Election::poll_votes_until(TimePoint deadline) {
  polling_end_ = deadline;
  polling_started_.notify_all();
}

bool Election::is_sufficient(const VoteTally& tally) const {
  return needs_certain_votes_ ? tally.is_certain : tally.has_majority;
}

Task<> Election::wait_for_free_votes() {
  Runtime& runtime = environment_.runtime;
  const auto& managers = environment_.config.managers;
  const int64_t rank = std::ranges::find(managers, candidate_.name, &ManagerConfig::name) - managers.begin();
  bool has_seen_outage = false;
  while (true) {
    if (!is_eligible()) {
      co_await polling_started_.wait_until(runtime.get_time() + timing_.leader.duration);
      continue;
    }
    const VoteTally tally = co_await votes_.collect_votes(proto::LeaderVoteRequest::QUERY);
    may_lack_disk_table_ = !tally.has_quorum || is_sufficient(tally);
    if (is_sufficient(tally)) {
      if (is_record_owner_) co_return;
      // The incumbent, then the challengers in turn. After an outage the incumbent may need a whole attempt.
      const Duration outage_delay =
          has_seen_outage && tally.is_certain ? timing_.leader.duration / 2 : Duration();
      const Duration suspicion_delay =
          runtime.get_time() < suspicion_end_ ? timing_.leader.duration / 2 : Duration();
      co_await runtime.sleep_for((rank + 1) * timing_.retry_interval + outage_delay + suspicion_delay);
      if (is_eligible() && is_sufficient(co_await votes_.collect_votes(proto::LeaderVoteRequest::QUERY)))
        co_return;
    }
    has_seen_outage = !tally.has_quorum;
    // Fewer changes cannot explain the outage, and are usual in a file that predates a replacement.
    if (has_seen_outage)
      report_changed_addresses(environment_.disk_directory.get_table(),
                               environment_.config.fault_tolerance + 1);
    const TimePoint earliest_retry_time = runtime.get_time() + timing_.retry_interval;
    if (runtime.get_time() >= polling_end_) co_await polling_started_.wait_until(tally.retry_time);
    co_await runtime.sleep_until(earliest_retry_time);
  }
}

void Election::report_changed_addresses(const DiskTable& disks, size_t min_change_count) {
  if (has_compared_addresses_) return;
  std::map<DiskId, Address> changed_addresses;
  for (const BlockServerConfig& server : environment_.config.block_servers) {
    const std::optional<DiskId> disk = disks.find_disk(server.name);
    if (disk && disks.entries[*disk].has_address() && disks.entries[*disk].address != server.address)
      changed_addresses[*disk] = server.address;
  }
  if (changed_addresses.size() < min_change_count) return;
  has_compared_addresses_ = true;
  for (const auto& [disk, address] : changed_addresses) {
    environment_.logger.error(
        "{} has the address {} in the cluster record, but {} in the configuration file; to use the file's "
        "addresses, stop every process and raise address_generation above {}",
        disks.entries[disk].name, disks.entries[disk].address.to_string(), address.to_string(),
        disks.address_generation);
  }
}

Task<> Election::wait_for_longer_leases(const RecordValue& record, const DiskTable& disks) {
  const LeaseTiming previous(record.lease_duration > 0s
                                 ? record.lease_duration
                                 : std::ranges::max(environment_.config.list_previous_lease_durations()));
  if (previous.node.duration <= timing_.node.duration) co_return;
  // The owner can renew the leases of nodes until its own lease ends, which those of managers never outlast.
  const Duration duration = record.owner == kNoCandidate ? 0s : previous.leader.duration;
  Duration longest_duration = duration;
  for (const auto& [incarnation, member] : record.view.members) {
    if (member.state != MemberState::kActive) continue;
    longest_duration =
        std::max(longest_duration, member.role == MemberRole::kManager ? previous.leader.duration
                                                                       : duration + previous.node.duration);
  }
  if (longest_duration == 0s || !GYREFS_GUARD(lease_change_wait)) co_return;
  const Duration wait_time = add_drift_margin(longest_duration);
  environment_.logger.info("waiting {} ms for the leases of the previous lease_duration of {} to end",
                           wait_time / 1ms, format_duration(previous.node.duration));
  Runtime& runtime = environment_.runtime;
  for (const TimePoint deadline = runtime.get_time() + wait_time; runtime.get_time() < deadline;) {
    co_await votes_.collect_votes(proto::LeaderVoteRequest::ACQUIRE, &disks);
    co_await runtime.sleep_until(std::min(deadline, runtime.get_time() + timing_.leader.renewal_interval));
  }
}

Task<Status> Election::validate_record(RecordValue& record, Epoch table_epoch, Epoch stamp_epoch,
                                       std::optional<uint64_t> instance_id) {
  DiskDirectory& directory = environment_.disk_directory;
  if (record.view.epoch != 0) directory.set_instance_id(record.view.disk_table.instance_id);
  if (!instance_id) instance_id = directory.get_instance_id();
  // Only committed tables are published, so a record with an older one has been lost.
  const bool may_be_lost = record.may_be_outdated || record.view.disk_table.epoch < table_epoch ||
                           record.view.epoch < min_record_epoch_ ||
                           (record.view.stamp.epoch < stamp_epoch && GYREFS_GUARD(record_stamp));
  if (may_be_lost && instance_id == directory.get_instance_id() && GYREFS_GUARD(record_restoration))
    CO_RETURN_IF_ERROR(co_await restore_cluster_record(environment_, rpc_, table_epoch, record));
  if (!instance_id || instance_id == directory.get_instance_id()) co_return Status();
  co_return make_error(ClusterError::kUnavailable, "it was read with the disk table of another instance id");
}

Task<std::shared_ptr<LeaderTerm>> Election::run_campaign() {
  if (stamps_.has_conflict()) co_return nullptr;
  // These votes keep other candidates from outbidding the reserve.
  if (!is_sufficient(co_await votes_.collect_votes(proto::LeaderVoteRequest::ACQUIRE))) co_return nullptr;
  const Epoch table_epoch = environment_.disk_directory.get_table().epoch;
  const Epoch stamp_epoch = stamps_.get_newest_epoch();
  const std::optional<uint64_t> instance_id = environment_.disk_directory.get_instance_id();
  std::optional<Result<RecordValue>> record =
      co_await run_with_timeout(environment_.runtime, timing_.base_period, record_.reserve());
  if (!record) co_return nullptr;
  const bool is_record_empty = record->ok() && (*record)->view.epoch == 0;
  if (record->ok()) {
    if (const Status status = co_await validate_record(**record, table_epoch, stamp_epoch, instance_id);
        !status.ok())
      record = status;
  }
  if (!record->ok()) {
    environment_.logger.warn("cannot reserve the cluster record: {}",
                             std::string(record->status().message()));
    co_return nullptr;
  }
  const CandidateId owner = (*record)->owner;
  is_record_owner_ = owner == candidate_.id;
  needs_certain_votes_ = !is_record_owner_ && owner != kNoCandidate;
  DiskTable disks = (*record)->view.disk_table;
  disks.apply_config(environment_.config);
  co_await wait_for_longer_leases(**record, disks);
  const VoteTally tally = co_await votes_.collect_votes(proto::LeaderVoteRequest::ACQUIRE, &disks);
  if (!tally.has_quorum) report_changed_addresses(disks, 1);
  // Later differences come from replacements, which the configuration of this process predates.
  has_compared_addresses_ = true;
  if (!is_sufficient(tally)) co_return nullptr;
  if (is_record_owner_) environment_.count_event("probe_leader_role_regained");
  if (needs_certain_votes_) environment_.count_event("probe_leader_replaced");
  needs_certain_votes_ = false;
  // The voters may belong to an instance that has lost its record. A candidate id is random, and not 0.
  if (is_record_empty)
    (*record)->view.disk_table.instance_id =
        environment_.disk_directory.get_instance_id().value_or(candidate_.id);
  co_return std::make_shared<LeaderTerm>(environment_, candidate_, **std::move(record), tally.lease_end);
}

Task<> Election::renew_votes(ViewCommitter& committer) {
  Runtime& runtime = environment_.runtime;
  co_await committer.get_change_condition().wait();
  term_started_.notify_all();
  TimePoint renewal_time =
      committer.get_lease_end() - timing_.leader.duration + timing_.leader.renewal_interval;
  while (true) {
    co_await runtime.sleep_until(renewal_time);
    const TimePoint start_time = runtime.get_time();
    const VoteTally tally =
        co_await votes_.collect_votes(proto::LeaderVoteRequest::ACQUIRE, &committer.get_view().disk_table);
    if (tally.is_certain || (tally.has_majority && co_await committer.commit_change([](ClusterView&) {}))) {
      committer.extend_lease(tally.lease_end);
    }
    renewal_time =
        start_time + (tally.has_majority ? timing_.leader.renewal_interval : timing_.retry_interval);
  }
}

Task<> Election::serve_term(std::shared_ptr<LeaderTerm> term) {
  Runtime& runtime = environment_.runtime;
  term_ = term;
  term->defer_handover_until(suspicion_end_);
  TaskGroup renewal(runtime);
  renewal.spawn(renew_votes(term->get_committer()));
  const ViewCommitter::Outcome outcome = co_await term->wait_until_ended();
  renewal.cancel();
  term_.reset();
  min_record_epoch_ = std::max(min_record_epoch_, term->get_newer_fence_epoch());
  is_record_owner_ = outcome == ViewCommitter::Outcome::kLeaseLost;
  if (outcome == ViewCommitter::Outcome::kResigned) {
    environment_.logger.info("resigned as the cluster manager");
    resigned_member_ = candidate_.server.get_incarnation();
    join_eligibility_end_ = TimePoint::min();
    vote_dependency_end_ = TimePoint::min();
    co_return;
  }
  vote_dependency_end_ = runtime.get_time() + add_drift_margin(timing_.leader.duration);
  if (outcome == ViewCommitter::Outcome::kLeaseLost) {
    environment_.logger.warn("lost the cluster manager's lease");
    co_return;
  }
  environment_.logger.warn(
      "too many members or block servers have stopped renewing; offering the cluster manager role to others");
  environment_.count_event("probe_leader_isolated");
  suspicion_end_ = runtime.get_time() + 10 * timing_.base_period;
  co_await runtime.sleep_until(vote_dependency_end_ + timing_.base_period / 10);
}

Task<> Election::run_campaigns() {
  Runtime& runtime = environment_.runtime;
  while (true) {
    co_await wait_for_free_votes();
    const std::shared_ptr<LeaderTerm> term = co_await run_campaign();
    if (term != nullptr) co_await serve_term(term);
    if (runtime.get_time() >= vote_dependency_end_)
      co_await votes_.collect_votes(proto::LeaderVoteRequest::RELEASE);
    if (term == nullptr)
      co_await runtime.sleep_for(Duration(runtime.get_random_number() % timing_.retry_interval.count()));
  }
}

}  // namespace gyrefs::cluster
