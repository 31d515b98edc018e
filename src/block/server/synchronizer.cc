#include "block/server/synchronizer.h"

#include "base/invariant.h"
#include "block/disk_peer.h"
#include "block/metadata_usage.h"
#include "block/server/key_listing.h"
#include "block/server/unused_sector_scanner.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

// True if the log would still have space for a replay after storing all deferred entries of `replica`.
bool can_store_deferred_entries(const MetadataStore& store, const Replica& replica) {
  return store.get_index().get_live_bytes() + replica.get_deferred_bytes() <=
         store.get_unit_size() * kTransactionLevel;
}

// The peers have the entries, so this disk needs them more than the file data that the leader plans.
void raise_quota_for_merge(MetadataStore& store, const Replica& replica) {
  const bool is_log_full = store.get_index().get_live_bytes() > store.get_unit_size() * kExtensionLevel;
  if (replica.get_state().integrity() == proto::ReplicaState::EMPTY) {
    // The shards of a replacement need the other sectors, and a log below kShardTableLevel.
    if (is_log_full || get_permanent_bytes(store.get_usage()) > store.get_unit_size() * kDeallocationLevel)
      store.raise_quota_of_full_log();
  } else if (is_log_full) {
    store.get_page_area().raise_quota(kInfinity);
  }
}

// With a full log and a full data area, only a leader frees space, and it needs the catch-up and the rest of
// the log. A complete replica has stored all that it has acknowledged, so the objects of its peers can stay
// in memory meanwhile.
bool should_defer_objects(MetadataStore& store, const Replica& replica) {
  if (replica.get_state().integrity() != proto::ReplicaState::COMPLETE || !lacks_page_quota(store))
    return false;
  const PageArea& area = store.get_page_area();
  const bool lacks_free_sectors = area.get_needed_quota() > area.get_used_count() + area.get_free_count();
  return !area.is_allocation_enabled() || replica.has_deferred_entries() ||
         (!replica.is_caught_up() && lacks_free_sectors);
}

}  // namespace

Synchronizer::Synchronizer(const Environment& environment, rpc::RpcClient& rpc, MonitoredDisk& disk,
                           MetadataStore& store, Replica& replica, size_t config_index)
    : environment_(environment),
      rpc_(rpc),
      disk_(disk),
      store_(store),
      replica_(replica),
      config_index_(config_index),
      is_peer_foreign_(replica.get_group().slots.size()),
      tasks_(environment.tasks) {
  tasks_.spawn(run_boots());
}

Task<> Synchronizer::run_boots() {
  while (true) {
    run_number_ = replica_.get_run_number();
    reports_.assign(replica_.get_group().slots.size(), std::nullopt);
    is_peer_absent_.assign(reports_.size(), false);
    copied_purge_round_.reset();
    TaskGroup boot(environment_.runtime);
    if (replica_.is_member()) boot.spawn(run_boot());
    if (replica_.is_learner()) {
      boot.spawn(run_learner());
      boot.spawn(fetch_source_history());
    }
    if (replica_.get_state().role() == proto::ReplicaState::DROPPED &&
        !replica_.get_state().peer_records().empty())
      boot.spawn(deliver_peer_records());
    while (is_boot_current()) co_await replica_.get_condition().wait();
  }
}

Task<> Synchronizer::run_boot() {
  Runtime& runtime = environment_.runtime;
  if (GYREFS_GUARD(catch_up)) co_await catch_up();
  co_await store_.wait_for_space();
  if (!is_boot_current()) co_return;
  if (is_beyond_fault_tolerance()) {
    uint32_t last_boot_time = replica_.get_state().boot_time();
    for (const std::optional<PeerReport>& report : reports_) {
      if (report) last_boot_time = std::max(last_boot_time, report->state().boot_time());
    }
    replica_.record_loss(count_complete_peers() == 0, last_boot_time);
  }
  // Together with this replica, the peers that have reported in this boot form a majority.
  GYREFS_CHECK_INVARIANT(
      I2, std::cmp_greater_equal(std::ranges::count_if(reports_, &std::optional<PeerReport>::has_value),
                                 replica_.get_group().slots.size() / 2));
  replica_.finish_catch_up(count_peer_reports() + 1 < reports_.size() &&
                           count_complete_peers() <= reports_.size() / 2);

  Duration round_duration{};
  while (true) {
    // Long rounds take at most a fifth of the time.
    co_await runtime.sleep_for(std::max(kAntiEntropyInterval, 4 * round_duration));
    replica_.take_synchronization_request();
    const TimePoint start_time = runtime.get_time();
    const bool is_converged = co_await run_anti_entropy_round();
    round_duration = std::min(runtime.get_time() - start_time, kAntiEntropyInterval);
    while (is_converged && !replica_.take_synchronization_request()) co_await replica_.get_condition().wait();
  }
}

Task<> Synchronizer::run_learner() {
  Backoff backoff(environment_.runtime, kSlowRetry);
  while (true) {
    for (size_t slot = 0; slot < replica_.get_group().slots.size(); ++slot) {
      const Result<PeerReport> report = co_await compare_with_peer(slot);
      if (!report.ok() || !report->is_caught_up()) continue;
      if (!(co_await merge_for_catch_up(slot, *report)).ok() || !is_boot_current()) continue;
      replica_.finish_copy();
      break;
    }
    co_await backoff.wait_for_retry();
  }
}

Task<> Synchronizer::fetch_source_history() {
  Backoff backoff(environment_.runtime, kSlowRetry);
  while (!(co_await compare_with_peer(replica_.get_own_slot())).ok()) co_await backoff.wait_for_retry();
}

Task<> Synchronizer::deliver_peer_records() {
  TaskGroup deliveries(environment_.runtime);
  for (size_t slot = 0; slot < replica_.get_group().slots.size(); ++slot)
    deliveries.spawn(deliver_peer_record(slot));
  co_await deliveries.join();
  co_await store_.wait_for_space();
  if (is_boot_current()) replica_.clear_peer_records();
}

Task<> Synchronizer::deliver_peer_record(size_t slot) {
  Backoff backoff(environment_.runtime, kSlowRetry);
  while (replica_.has_peer_record(slot)) {
    const Result<PeerReport> report = co_await send_state(slot);
    if (report.ok() || has_error(report, EXDEV)) co_return;
    co_await backoff.wait_for_retry();
  }
}

Task<> Synchronizer::catch_up() {
  const size_t replica_count = replica_.get_group().slots.size();
  TaskGroup peers(environment_.runtime);
  for (size_t slot = 0; slot < replica_count; ++slot) {
    if (slot != replica_.get_own_slot()) peers.spawn(catch_up_from_peer(slot));
  }
  if (needs_source_report()) peers.spawn(catch_up_from_source());
  const TimePoint deadline = environment_.runtime.get_time() + kCatchUpTimeout;
  while (environment_.runtime.get_time() < deadline) {
    if (is_catch_up_complete(false)) co_return;
    co_await replica_.get_condition().wait_until(deadline);
  }
  if (!is_catch_up_complete(true)) {
    environment_.logger.warn(
        "replica set {} is waiting for block servers with intact metadata; this replica is {}, and has yet "
        "to merge [{}]; if the disk of one of those is destroyed, start its block server on a zeroed disk",
        replica_.get_set(), replica_.is_complete(replica_.get_state()) ? "complete" : "incomplete",
        describe_missing_peers());
  }
  while (!is_catch_up_complete(true)) {
    const bool has_merged_all_peers = count_peer_reports() + 1 == replica_count && !needs_source_report();
    if (has_merged_all_peers && replica_.get_salvage() == Replica::Salvage::kAllowed) co_return;
    replica_.set_salvage(has_merged_all_peers ? Replica::Salvage::kNeeded : Replica::Salvage::kUnneeded);
    co_await replica_.get_condition().wait();
  }
  if (!is_catch_up_complete(false)) environment_.count_event("probe_catch_up_by_timeout");
}

Task<> Synchronizer::catch_up_from_peer(size_t slot) {
  Backoff backoff(environment_.runtime, kPeerRetry);
  // A comparison reads nothing, so it succeeds on a peer whose reads hang.
  bool has_merge_timed_out = false;
  while (true) {
    while (has_current_report(slot)) co_await replica_.get_condition().wait();
    const Result<PeerReport> report = co_await compare_with_peer(slot);
    is_peer_absent_[slot] = !report.ok() || has_merge_timed_out;
    const Status status = report.ok() ? co_await merge_for_catch_up(slot, *report) : report.status();
    has_merge_timed_out = report.ok() && has_error(status, ETIMEDOUT);
    is_peer_absent_[slot] = !report.ok() || has_merge_timed_out;
    replica_.get_condition().notify_all();
    if (status.ok()) {
      reports_[slot] = *report;
      reports_[replica_.get_own_slot()].reset();
      ++peer_report_count_;
      continue;
    }
    // A peer that starts registers its boot number, which ends the delay.
    const uint64_t peer_boot_number = replica_.get_state().boot_numbers(slot);
    const TimePoint retry_time = backoff.take_retry_time();
    while (replica_.get_state().boot_numbers(slot) == peer_boot_number &&
           co_await replica_.get_condition().wait_until(retry_time)) {
    }
    if (replica_.get_state().boot_numbers(slot) != peer_boot_number)
      is_peer_absent_[slot] = has_merge_timed_out = false;
  }
}

// The comparison retires the source. It follows the registration with f peers, so a source that loses its
// disk afterwards cannot catch up and serve again.
Task<> Synchronizer::catch_up_from_source() {
  const size_t slot = replica_.get_own_slot();
  Backoff backoff(environment_.runtime, kPeerRetry);
  while (true) {
    while (reports_[slot] || count_peer_reports() < environment_.config.fault_tolerance)
      co_await replica_.get_condition().wait();
    const uint64_t report_count = peer_report_count_;
    const Result<PeerReport> report = co_await compare_with_peer(slot);
    is_peer_absent_[slot] = !report.ok();
    has_source_answered_ = !has_error(report, ClusterError::kUnreachable) && !has_error(report, ETIMEDOUT);
    const bool is_merged = report.ok() && (co_await merge_for_catch_up(slot, *report)).ok();
    if (is_merged && report_count == peer_report_count_) reports_[slot] = *report;
    replica_.get_condition().notify_all();
    if (!is_merged) co_await backoff.wait_for_retry();
  }
}

bool Synchronizer::needs_source_report() const {
  const std::optional<ReplicaMove>& move = replica_.get_group().move;
  const size_t slot = replica_.get_own_slot();
  if (replica_.get_state().integrity() != proto::ReplicaState::INCOMING || !move || !move->is_switched ||
      move->slot != slot || reports_[slot] || !GYREFS_GUARD(move_source_report))
    return false;
  const uint32_t fault_tolerance = environment_.config.fault_tolerance;
  // Without a majority of complete peers, the source may have the only copy of an entry, and the end of the
  // move would drop it.
  return !is_peer_absent_[slot] || fault_tolerance == 0 ||
         (!has_source_answered_ && count_complete_peers() <= fault_tolerance);
}

const proto::ReplicaState& Synchronizer::get_own_slot_state() const {
  const std::optional<PeerReport>& source = reports_[replica_.get_own_slot()];
  return source ? source->state() : replica_.get_state();
}

size_t Synchronizer::count_peer_reports() const {
  size_t count = 0;
  for (size_t slot = 0; slot < reports_.size(); ++slot)
    count += slot != replica_.get_own_slot() && has_current_report(slot) ? 1 : 0;
  return count;
}

Task<Status> Synchronizer::merge_for_catch_up(size_t slot, const PeerReport& report) {
  const Mutex::Permit permit = co_await merge_mutex_.acquire();
  co_await store_.wait_for_space();
  if (!is_boot_current() || replica_.is_obsolete(report.state().purge_round())) co_return Status();
  if (is_rolled_back(report) && GYREFS_GUARD(rollback_discard)) {
    replica_.discard_entries();
    copied_purge_round_ = report.state().purge_round();
    std::ranges::fill(reports_, std::nullopt);
    replica_.get_condition().notify_all();
  }
  if (copied_purge_round_) copied_purge_round_ = std::min(*copied_purge_round_, report.state().purge_round());
  CO_RETURN_IF_ERROR(co_await merge_entries(slot, report));
  if (!is_boot_current()) co_return Status();
  replica_.raise_purge_round(report.state().purge_round());
  co_await replica_.check_lost_entries();
  co_return Status();
}

// A peer that has restarted since its report may have forgotten this boot number.
bool Synchronizer::has_current_report(size_t slot) const {
  return reports_[slot] &&
         reports_[slot]->state().boot_numbers(slot) == replica_.get_state().boot_numbers(slot);
}

bool Synchronizer::is_catch_up_complete(bool is_timed_out) const {
  size_t report_count = 0;
  size_t caught_up_count = 0;
  size_t complete_count = 0;
  for (size_t slot = 0; slot < reports_.size(); ++slot) {
    const bool is_own = slot == replica_.get_own_slot();
    if (!is_own && !has_current_report(slot)) {
      // A peer that answers is no failure, however long its transfer takes.
      is_timed_out &= is_peer_absent_[slot];
      continue;
    }
    const proto::ReplicaState& state = is_own ? get_own_slot_state() : reports_[slot]->state();
    ++report_count;
    if (!replica_.is_complete(state)) continue;
    ++complete_count;
    if (!is_own && reports_[slot]->is_caught_up()) ++caught_up_count;
  }
  const size_t majority = reports_.size() / 2 + 1;
  // Beyond the fault tolerance, the set could present older values as current. That needs a repair's consent.
  return caught_up_count >= majority || (is_timed_out && complete_count >= majority) ||
         (report_count == reports_.size() && !needs_source_report() &&
          (!is_beyond_fault_tolerance() || !GYREFS_GUARD(salvage_consent)));
}

size_t Synchronizer::count_complete_peers() const {
  return std::ranges::count_if(
      reports_, [&](const auto& report) { return report && replica_.is_complete(report->state()); });
}

std::string Synchronizer::describe_missing_peers() const {
  const std::vector<DiskEntry>& entries = environment_.disk_directory.get_table().entries;
  const std::vector<BlockServerConfig>& servers = environment_.config.block_servers;
  std::string names;
  for (size_t slot = 0; slot < reports_.size(); ++slot) {
    const bool is_own = slot == replica_.get_own_slot();
    if (is_own ? !needs_source_report() : has_current_report(slot)) continue;
    const DiskId disk = get_peer_disk(slot);
    if (!names.empty()) names += ", ";
    names += disk < entries.size()                      ? entries[disk].name
             : entries.empty() && disk < servers.size() ? servers[disk].name
                                                        : fmt::format("disk {}", disk);
  }
  return names;
}

// Every incomplete replica is still incomplete when the first of them ends its catch-up.
bool Synchronizer::is_beyond_fault_tolerance() const {
  const size_t incomplete_peer_count = std::ranges::count_if(
      reports_, [&](const auto& report) { return report && !replica_.is_complete(report->state()); });
  // The report of an incomplete source is in that count.
  return !replica_.is_complete(get_own_slot_state()) &&
         incomplete_peer_count - (reports_[replica_.get_own_slot()] ? 1 : 0) >=
             environment_.config.fault_tolerance;
}

Task<bool> Synchronizer::run_anti_entropy_round() {
  while (replica_.has_deferred_entries()) {
    if (should_defer_objects(store_, replica_) && !can_store_deferred_entries(store_, replica_)) {
      store_.get_page_area().raise_quota(kInfinity);
      break;
    }
    if (!(co_await replica_.merge_deferred_entry(replica_.get_first_deferred_key())).ok()) co_return false;
  }
  co_await store_.wait_for_space();
  if (!is_boot_current()) co_return false;
  replica_.record_changes();
  const uint64_t purge_round = replica_.get_state().purge_round();
  // A learner that fell behind the purge round would have to start its copy again.
  bool can_advance = !replica_.get_group().move;
  bool is_behind = false;
  bool is_equal = true;
  for (size_t slot = 0; slot < replica_.get_group().slots.size(); ++slot) {
    if (slot == replica_.get_own_slot()) continue;
    const Result<PeerReport> report = co_await compare_with_peer(slot);
    if (!report.ok() || !report->is_caught_up() || replica_.is_obsolete(report->state().purge_round())) {
      can_advance = false;
      continue;
    }
    if (is_rolled_back(*report)) {
      replica_.start_boot();
      co_return false;
    }
    const bool is_merged = (co_await merge_entries(slot, *report)).ok();
    can_advance &= is_merged && report->state().purge_round() >= purge_round;
    is_behind |= report->state().purge_round() > purge_round;
    is_equal &= report->bucket_digests().empty();
  }
  const bool should_advance =
      is_behind || store_.get_index().get_sums(replica_.get_set()).tombstone_record_count > 0;
  co_await store_.wait_for_space();
  can_advance &= !replica_.has_deferred_entries();
  if (can_advance && should_advance && is_boot_current()) replica_.raise_purge_round(purge_round + 1);
  co_return can_advance&& is_equal && !should_advance;
}

DiskId Synchronizer::get_peer_disk(size_t slot) const {
  const PlacementGroup& group = replica_.get_group();
  const bool is_source = slot == replica_.get_own_slot() && group.move;
  return is_source ? group.move->source : group.slots[slot].disk;
}

template <typename Reply, typename Request>
Task<Result<Reply>> Synchronizer::call_peer(size_t slot, const Request& request, Lane lane) {
  const rpc::Peer peer = get_disk_peer(environment_, get_peer_disk(slot));
  return rpc_.call<Reply>(peer, request, {.lane = lane, .timeout = kMaxDiskLatency});
}

Task<Result<Synchronizer::PeerReport>> Synchronizer::send_state(size_t slot) {
  proto::CompareReplicaRequest request;
  request.set_replica_set(replica_.get_set());
  *request.mutable_state() = replica_.get_state();
  if (const auto instance_id = environment_.disk_directory.get_instance_id())
    request.mutable_state()->set_instance_id(*instance_id);
  request.set_is_caught_up(replica_.is_caught_up());
  request.set_digest(replica_.get_digest());
  const BlockServerConfig& server = environment_.config.block_servers[config_index_];
  request.set_server_name(server.name);
  request.set_server_address(server.address.to_string());
  // The peer would take the loss of this state in a crash for a rollback.
  co_await store_.flush();
  co_return co_await call_peer<PeerReport>(slot, request, Lane::kControl);
}

Task<Result<Synchronizer::PeerReport>> Synchronizer::compare_with_peer(size_t slot) {
  Result<PeerReport> report = co_await send_state(slot);
  is_peer_foreign_[slot] = has_error(report, EXDEV);
  if (std::count(is_peer_foreign_.begin(), is_peer_foreign_.end(), true) > std::ssize(is_peer_foreign_) / 2) {
    disk_.set_failure(report.status());
  }
  if (!report.ok()) co_return report;
  if (!report->bucket_digests().empty() && report->bucket_digests_size() != StoreKey::kBucketCount) {
    co_return make_error(EPROTO, "wrong number of bucket digests");
  }
  co_await store_.wait_for_space();
  if (is_boot_current()) CO_RETURN_IF_ERROR(replica_.merge_peer_state(report->state()));
  // The source of an incoming replica may have entries that no other replica has.
  if (report->state().slot() != slot || report->state().integrity() == proto::ReplicaState::INCOMING)
    co_return make_error(ClusterError::kUnavailable, "the disk does not serve that slot yet or any more");
  if (!is_boot_current()) co_return make_error(ClusterError::kSuperseded, "the boot number is superseded");
  co_return report;
}

bool Synchronizer::is_rolled_back(const PeerReport& report) const {
  const uint64_t purge_round = std::max(replica_.get_state().purge_round(), copied_purge_round_.value_or(0));
  return purge_round + Replica::kObsoletePurgeRoundLag <= report.state().purge_round();
}

Task<Status> Synchronizer::merge_entries(size_t slot, const PeerReport& report) {
  // Each missed change in a page costs several round trips and disk reads.
  constexpr int kConcurrentBucketCount = 8;
  int next_bucket = 0;
  std::vector<Task<Status>> merges;
  merges.reserve(kConcurrentBucketCount);
  for (int count = 0; count < kConcurrentBucketCount; ++count)
    merges.push_back(merge_buckets(slot, report, next_bucket));
  for (const Status& status : co_await collect_all(environment_.runtime, std::move(merges)))
    CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> Synchronizer::merge_buckets(size_t slot, const PeerReport& report, int& next_bucket) {
  while (next_bucket < report.bucket_digests_size()) {
    const BucketId bucket{replica_.get_set(), static_cast<uint16_t>(next_bucket++)};
    const uint64_t peer_digest = report.bucket_digests(bucket.bucket);
    if (peer_digest == 0 || peer_digest == store_.get_index().get_bucket(bucket).sums.digest) continue;
    Status status = co_await merge_range(slot, report.state().boot_numbers(slot), bucket, {});
    if (status.ok()) continue;
    next_bucket = report.bucket_digests_size();
    co_return status;
  }
  co_return Status();
}

Task<Status> Synchronizer::merge_range(size_t slot, uint64_t peer_boot_number, BucketId bucket,
                                       KeyRange range) {
  proto::ListReplicaRequest request;
  request.set_replica_set(bucket.replica_set);
  request.set_boot_number(peer_boot_number);
  StoreKey::make(bucket, range.first).encode(*request.mutable_first_key());
  range.last.encode(*request.mutable_last_key());
  CO_ASSIGN_OR_RETURN(const proto::ListReplicaReply reply,
                      co_await call_peer<proto::ListReplicaReply>(slot, request, Lane::kBulk));
  EntryKey first_key = range.first;
  for (const proto::RangeDigest& part : reply.parts()) {
    const KeyRange keys{first_key, EntryKey::decode(part.last_key())};
    if (keys.first > keys.last || keys == range || !range.contains(keys))
      co_return make_error(EPROTO, "the parts do not divide the key range");
    first_key = keys.last.get_successor();
    if (part.digest() != 0 && co_await compute_digest(store_, bucket, keys) != part.digest())
      CO_RETURN_IF_ERROR(co_await merge_range(slot, peer_boot_number, bucket, keys));
  }
  co_return co_await merge_listed_entries(slot, peer_boot_number, reply);
}

Task<Status> Synchronizer::merge_listed_entries(size_t slot, uint64_t peer_boot_number,
                                                const proto::ListReplicaReply& list) {
  proto::FetchReplicaRequest fetch;
  fetch.set_replica_set(replica_.get_set());
  fetch.set_boot_number(peer_boot_number);
  for (const proto::StoreEntry& entry : list.entries()) {
    const StoreKey key = StoreKey::decode(replica_.get_set(), entry);
    if (key.is_tombstone() && replica_.is_tombstone_expired(entry.epoch())) continue;
    if (!co_await store_.lacks_entry(key, decode_version(entry))) continue;
    if (key.is_tombstone()) {
      CO_RETURN_IF_ERROR(co_await merge_entry(entry));
    } else {
      *fetch.add_keys() = entry;
    }
  }
  while (!fetch.keys().empty()) {
    CO_ASSIGN_OR_RETURN(const proto::FetchReplicaReply reply,
                        co_await call_peer<proto::FetchReplicaReply>(slot, fetch, Lane::kBulk));
    if (reply.key_count() == 0 || std::cmp_greater(reply.key_count(), fetch.keys_size())) {
      co_return make_error(EPROTO, "wrong number of fetched keys");
    }
    for (const proto::StoreEntry& entry : reply.entries()) CO_RETURN_IF_ERROR(co_await merge_entry(entry));
    fetch.mutable_keys()->DeleteSubrange(0, reply.key_count());
  }
  co_return Status();
}

// A peer can deliver entries faster than they are evicted.
Task<Status> Synchronizer::merge_entry(const proto::StoreEntry& entry) {
  const TimePoint deadline = environment_.runtime.get_time() + kHungDiskLatency;
  while (true) {
    Status status = co_await try_merge_entry(entry);
    if (!has_error(status, ENOSPC) || environment_.runtime.get_time() >= deadline) co_return status;
    co_await store_.get_log().get_progress_condition().wait_until(deadline);
  }
}

Task<Status> Synchronizer::try_merge_entry(const proto::StoreEntry& entry) {
  const StoreKey key = StoreKey::decode(replica_.get_set(), entry);
  CO_RETURN_IF_ERROR(co_await store_.prepare_merge(key, decode_version(entry)));
  if (!is_boot_current()) co_return make_error(ClusterError::kSuperseded, "the boot has ended");
  environment_.count_event("synchronized_entry_count");
  raise_quota_for_merge(store_, replica_);
  if (!key.is_tombstone() && StoreKey::is_object_bucket(key.get_bucket_id().bucket) &&
      should_defer_objects(store_, replica_))
    co_return replica_.defer_entry(entry);
  // The removals that make space for this entry need the rest of the log.
  const bool is_catching_up = replica_.is_member() && !replica_.is_caught_up();
  if (!is_catching_up && !key.is_tombstone() && StoreKey::is_object_bucket(key.get_bucket_id().bucket) &&
      store_.get_index().get_live_bytes() + entry.value().size() > store_.get_unit_size() * kAntiEntropyLevel)
    co_return make_error(ENOSPC, "the metadata area is full");
  co_return store_.merge(key, decode_version(entry), entry.value(),
                         /*is_catch_up=*/true);
}

}  // namespace gyrefs::block
