#include "block/server/replica.h"

#include "block/server/boot_history.h"
#include "block/server/key_listing.h"

namespace gyrefs::block {
namespace {

constexpr int kBootCountShift = 24;

// A record of another term is of another disk.
bool is_record_of_term(const proto::BootRecord& record, uint32_t term) {
  return record.boot_number() != 0 && record.boot_number() >> kTermShift == term;
}

uint32_t get_wall_seconds(Runtime& runtime) {
  return static_cast<uint32_t>(Duration(runtime.get_wall_time()) / 1s);
}
// Each rise of a change count rewrites the state on every replica of the set.
constexpr Duration kMinChangeCountInterval = 100ms;

}  // namespace

Replica::Replica(const Environment& environment, MetadataStore& store, ReplicaSetId replica_set)
    : environment_(environment), store_(store), replica_set_(replica_set) {
  group_.slots.resize(2 * environment.config.fault_tolerance + 1, {kMaxDiskCount});
  reset_state();
}

void Replica::reset_state() {
  state_.Clear();
  state_.set_role(proto::ReplicaState::DROPPED);
  state_.mutable_boot_numbers()->Resize(group_.slots.size(), 0);
}

Task<> Replica::load_state(uint64_t cluster_id, uint32_t initial_slot, uint32_t initial_set_count) {
  const bool is_stored = store_.get_index().find(get_state_key(replica_set_)) != nullptr;
  const std::optional<proto::StoreEntry> entry = co_await store_.read(get_state_key(replica_set_));
  const bool is_loaded = entry && state_.ParseFromString(entry->value());
  if (!is_loaded) {
    state_.Clear();
    state_.set_cluster_id(cluster_id);
    state_.set_integrity(store_.get_log().get_initial_integrity());
  }
  if (state_.has_instance_id())
    environment_.disk_directory.adopt_instance_id(state_.instance_id()).IgnoreError();
  if (is_stored != is_loaded || store_.has_lost_records()) {
    // Lost tombstones may have uncovered deleted values, so the purge round no longer holds.
    if (state_.integrity() != proto::ReplicaState::INCOMING) set_integrity(proto::ReplicaState::DAMAGED);
    state_.set_purge_round(0);
  }
  if (state_.set_count() == 0 || state_.slot() >= group_.slots.size()) {
    state_.set_slot(initial_slot);
    state_.set_set_count(initial_set_count);
  }
  state_.mutable_boot_numbers()->Resize(group_.slots.size(), 0);
  // The history of a formatted disk begins with boot number 0, so it lacks every boot that a peer knows.
  if (state_.boot_history().empty() && is_member()) append_boot_record(state_);
}

bool Replica::is_newer_than(const PlacementGroup& group, uint32_t set_count) const {
  return state_.role() != proto::ReplicaState::DROPPED &&
         (set_count < state_.set_count() ||
          (state_.slot() < group.slots.size() &&
           group.slots[state_.slot()].term + (is_learner() ? 1 : 0) < state_.term()));
}

void Replica::assign_role(const PlacementGroup& group, std::optional<DiskId> disk, uint32_t set_count) {
  const bool has_entries = state_.role() != proto::ReplicaState::DROPPED;
  // The table is older than the replica if the disk has lost the newer one.
  if (group.slots.size() != group_.slots.size() || is_newer_than(group, set_count)) return;
  group_ = group;
  std::optional<uint32_t> slot = disk ? group.find_slot(*disk) : std::nullopt;
  const bool becomes_learner = !slot && group.move && group.move->target == disk;
  if (becomes_learner) slot = group.move->slot;
  const bool is_source = !slot && group.move && group.move->source == disk;
  if (is_source && GYREFS_GUARD(move_source_retention)) return;
  const uint32_t term = slot ? group.slots[*slot].term + (becomes_learner ? 1 : 0) : 0;
  if (has_entries && slot == state_.slot() && term == state_.term()) {
    if (!is_learner() || becomes_learner) return;
    state_.set_role(proto::ReplicaState::MEMBER);
    return start_boot();
  }
  if (!has_entries && !slot) return;

  store_.discard_set(replica_set_);
  const proto::ReplicaState previous = state_;
  reset_state();
  // These records may be the only proof that a peer was rolled back.
  if (!previous.peer_records().empty()) {
    *state_.mutable_peer_records() = previous.peer_records();
    state_.set_cluster_id(previous.cluster_id());
    state_.set_slot(previous.slot());
  }
  salvage_ = Salvage::kUnneeded;
  if (slot) {
    state_.set_role(becomes_learner ? proto::ReplicaState::LEARNER : proto::ReplicaState::MEMBER);
    state_.set_integrity(becomes_learner ? proto::ReplicaState::INCOMING : proto::ReplicaState::EMPTY);
    state_.set_slot(*slot);
    state_.set_term(term);
  }
  state_.set_set_count(set_count);
  start_boot();
}

void Replica::split(std::span<Replica* const> parts, uint32_t set_count) {
  // This replica's state comes last, so a restart repeats an incomplete split.
  state_.set_set_count(set_count);
  for (Replica* part : parts) {
    part->state_ = state_;
    part->store_state();
  }
  store_.split_set(replica_set_, set_count);
  // That ends the transfers to and from peers, which were of all the keys.
  start_boot();
  for (Replica* part : parts) part->start_boot();
}

void Replica::store_state() { store_.write_local(get_state_key(replica_set_), state_.SerializeAsString()); }

bool Replica::is_retired() const { return get_boot_number() >> kTermShift > state_.term(); }

bool Replica::has_peer_record(size_t slot) const {
  return std::cmp_less(slot, state_.peer_records_size()) && state_.peer_records(slot).boot_number() != 0;
}

void Replica::end_run() {
  ++run_number_;
  is_caught_up_ = is_copied_ = false;
  clear_deferred_entries();
  store_state();
  changed_.notify_all();
}

void Replica::start_boot() {
  if (state_.role() == proto::ReplicaState::MEMBER) {
    const uint64_t previous = std::max(get_boot_number(), uint64_t{state_.term()} << kTermShift);
    // The random part distinguishes this boot from one that a rolled-back disk has forgotten.
    state_.set_boot_numbers(get_own_slot(),
                            ((previous >> kBootCountShift) + 1) << kBootCountShift |
                                environment_.runtime.get_random_number() >> (64 - kBootCountShift));
    append_boot_record(state_);
    state_.set_boot_time(get_wall_seconds(environment_.runtime));
  }
  end_run();
}

void Replica::set_integrity(Integrity integrity) {
  state_.set_integrity(integrity);
  state_.clear_lost_entries();
}

void Replica::record_lost_entry(const proto::StoreEntry& entry) {
  if (state_.integrity() == proto::ReplicaState::INCOMING) return start_boot();
  // The state is stored without a reservation of space.
  constexpr int kMaxLostEntryCount = 32;
  if (claims_completeness(state_) && state_.lost_entries_size() < kMaxLostEntryCount) {
    state_.set_integrity(proto::ReplicaState::DAMAGED);
    *state_.add_lost_entries() = entry;
  } else {
    set_integrity(proto::ReplicaState::DAMAGED);
  }
  start_boot();
}

Task<> Replica::check_lost_entries() {
  const uint64_t run_number = run_number_;
  const auto lost_entries = state_.lost_entries();
  for (const proto::StoreEntry& entry : lost_entries) {
    const StoreKey key = StoreKey::decode(replica_set_, entry);
    if (entry.has_lost_range()) {
      const KeyRange range{key.get_entry_key(), EntryKey::decode(entry.lost_range().last_key())};
      if (co_await compute_digest(store_, key.get_bucket_id(), range) != entry.lost_range().digest())
        co_return;
    } else if (co_await store_.lacks_entry(key, decode_version(entry))) {
      co_return;
    }
  }
  if (state_.lost_entries().empty() || run_number != run_number_) co_return;
  environment_.count_event("probe_lost_entries_restored");
  set_integrity(proto::ReplicaState::COMPLETE);
  // The peers that are catching up compare again only with a new boot.
  start_boot();
}

void Replica::record_changes() {
  if (std::exchange(recorded_digest_, get_digest()) == get_digest()) return;
  proto::BootRecord& record = *state_.mutable_boot_history()->rbegin();
  record.set_change_count(record.change_count() + 1);
  next_change_count_time_ = environment_.runtime.get_time() + kMinChangeCountInterval;
  store_state();
}

uint64_t Replica::record_client_change(const proto::VersionedRequest& request) {
  bool is_changed = false;
  for (int slot = 0; slot < request.acknowledged_records_size() && GYREFS_GUARD(change_count_relay); ++slot)
    is_changed |= raise_peer_change_count(state_, slot, request.acknowledged_records(slot));
  if (is_changed) store_state();
  if (environment_.runtime.get_time() >= next_change_count_time_) record_changes();
  return state_.boot_history().rbegin()->change_count();
}

void Replica::finish_catch_up(bool is_unconfirmed) {
  auto& history = *state_.mutable_boot_history();
  // The catch-up has replaced what an incomplete replica had lost, so its earlier boots prove nothing.
  if (state_.integrity() != proto::ReplicaState::COMPLETE) {
    history.DeleteSubrange(0, history.size() - 1);
    history.rbegin()->set_rebuild_boot_number(get_boot_number());
  } else if (is_unconfirmed) {
    const uint64_t time = Duration(environment_.runtime.get_wall_time()).count();
    history.rbegin()->set_last_timeout_time(std::max(history.rbegin()->last_timeout_time() + 1, time));
  }
  set_integrity(proto::ReplicaState::COMPLETE);
  store_state();
  is_caught_up_ = true;
  salvage_ = Salvage::kUnneeded;
  changed_.notify_all();
}

void Replica::record_loss(bool is_total, uint32_t last_boot_time) {
  environment_.count_event("probe_metadata_loss");
  if (is_total) environment_.count_event("probe_total_metadata_loss");
  environment_.logger.error(
      "replica set {}: more than fault_tolerance = {} replicas have lost their contents", replica_set_,
      environment_.config.fault_tolerance);
  // The time keeps the count rising if the loss has included the previous count.
  const uint32_t seconds = is_total ? last_boot_time : get_wall_seconds(environment_.runtime);
  // A peer has recorded the same loss.
  if (is_total && state_.total_loss_count() == seconds) return;
  state_.set_loss_count(std::max(state_.loss_count() + 1, seconds));
  if (is_total) state_.set_total_loss_count(state_.loss_count());
}

void Replica::acknowledge_loss() {
  state_.set_acknowledged_loss_count(state_.loss_count());
  store_state();
  request_synchronization();
}

void Replica::clear_peer_records() {
  state_.clear_peer_records();
  store_state();
}

void Replica::record_rollback() {
  if (is_member() && claims_completeness(state_)) set_integrity(proto::ReplicaState::EMPTY);
}

bool Replica::detect_rollback(const proto::ReplicaState& peer) {
  if (!is_member() || !claims_completeness(state_) ||
      std::cmp_greater_equal(get_own_slot(), peer.peer_records_size()))
    return false;
  const proto::BootRecord& record = peer.peer_records(get_own_slot());
  if (!is_record_of_term(record, state_.term()) || !lacks_boot_record(state_, record) ||
      !GYREFS_GUARD(rollback_detection))
    return false;
  environment_.count_event("probe_rollback_detected");
  environment_.logger.warn(
      "replica set {}: this disk was rolled back or formatted: the peer in slot {} knows a later state of it",
      replica_set_, peer.slot());
  if (state_.boot_history().rbegin()->last_timeout_time() > record.last_timeout_time()) {
    environment_.logger.error(
        "replica set {}: this disk has counted toward a majority since then, so the set may have served and "
        "overwritten outdated metadata",
        replica_set_);
    record_loss(/*is_total=*/false);
  }
  record_rollback();
  return true;
}

bool Replica::detect_predecessor_loss(const proto::ReplicaState& peer) {
  if (!is_member() || std::cmp_greater_equal(get_own_slot(), peer.peer_records_size()) ||
      !proves_predecessor_loss(state_, peer.peer_records(get_own_slot())))
    return false;
  environment_.logger.error(
      "replica set {}: an earlier disk of slot {} was rolled back, and has counted toward a majority since "
      "then, so the set may have served and overwritten outdated metadata",
      replica_set_, get_own_slot());
  record_loss(/*is_total=*/false);
  state_.clear_predecessor_history();
  request_synchronization();
  return true;
}

Status Replica::merge_peer_state(const proto::ReplicaState& peer) {
  if (peer.has_instance_id())
    RETURN_IF_ERROR(environment_.disk_directory.adopt_instance_id(peer.instance_id()));
  if (peer.boot_numbers_size() != state_.boot_numbers_size()) {
    return make_error(EINVAL, fmt::format("the peer has {} replicas instead of {}", peer.boot_numbers_size(),
                                          state_.boot_numbers_size()));
  }
  if (peer.set_count() != state_.set_count())
    return make_error(ClusterError::kUnavailable, "one of the replicas has not been split yet");
  bool is_changed = false;
  if (const auto instance_id = environment_.disk_directory.get_instance_id();
      instance_id && !state_.has_instance_id()) {
    state_.set_instance_id(*instance_id);
    is_changed = true;
  }
  if (peer.cluster_id() != 0 && peer.cluster_id() != state_.cluster_id()) {
    if (state_.cluster_id() != 0) {
      return make_error(EXDEV, "the disk belongs to another cluster than its peers: the cluster ids differ");
    }
    state_.set_cluster_id(peer.cluster_id());
    is_changed = true;
  }
  if (peer.loss_count() > state_.loss_count() || peer.total_loss_count() > state_.total_loss_count() ||
      peer.acknowledged_loss_count() > state_.acknowledged_loss_count()) {
    state_.set_loss_count(std::max(state_.loss_count(), peer.loss_count()));
    state_.set_total_loss_count(std::max(state_.total_loss_count(), peer.total_loss_count()));
    state_.set_acknowledged_loss_count(
        std::max(state_.acknowledged_loss_count(), peer.acknowledged_loss_count()));
    is_changed = true;
  }
  is_changed |= store_peer_record(state_, peer);
  is_changed |= inherit_boot_history(state_, peer);
  is_changed |= detect_predecessor_loss(peer);
  // An incomplete replica passes its predecessor's last_timeout_time on to the peers that lack it.
  if (is_member() && !claims_completeness(state_) && !state_.boot_history().empty() &&
      std::cmp_less(get_own_slot(), peer.peer_records_size())) {
    proto::BootRecord& record = *state_.mutable_boot_history()->rbegin();
    const uint64_t peer_time = peer.peer_records(get_own_slot()).last_timeout_time();
    is_changed |= peer_time > record.last_timeout_time();
    record.set_last_timeout_time(std::max(record.last_timeout_time(), peer_time));
  }
  const uint64_t boot_number = get_boot_number();
  for (int slot = 0; slot < peer.boot_numbers_size(); ++slot) {
    if (peer.boot_numbers(slot) <= state_.boot_numbers(slot)) continue;
    state_.set_boot_numbers(slot, peer.boot_numbers(slot));
    // Clients ignore the replica of that slot until it has learned this number.
    request_synchronization();
    is_changed = true;
  }
  if (get_boot_number() != boot_number && is_retired()) {
    end_run();
  } else if (detect_rollback(peer)) {
    start_boot();
  } else if (get_boot_number() != boot_number && is_member()) {
    environment_.count_event("probe_boot_number_forgotten");
    start_boot();
  } else if (is_changed) {
    store_state();
    changed_.notify_all();
  }
  return {};
}

void Replica::raise_purge_round(uint64_t purge_round) {
  if (purge_round <= state_.purge_round()) return;
  state_.set_purge_round(purge_round);
  store_state();
  if (purge_round > kObsoletePurgeRoundLag) {
    store_.purge_tombstones(replica_set_, purge_round - kObsoletePurgeRoundLag);
  }
}

void Replica::discard_entries() {
  if (state_.integrity() == proto::ReplicaState::COMPLETE) {
    environment_.count_event("probe_rollback_detected");
    environment_.logger.warn("replica set {}: this disk was rolled back to purge round {}", replica_set_,
                             state_.purge_round());
    state_.set_integrity(proto::ReplicaState::EMPTY);
    store_state();
  } else if (!state_.lost_entries().empty()) {
    set_integrity(proto::ReplicaState::DAMAGED);
    store_state();
  }
  store_.discard_set(replica_set_);
  clear_deferred_entries();
}

Status Replica::defer_entry(const proto::StoreEntry& entry) {
  constexpr uint64_t kMaxDeferredBytes = 64 * kMiB;
  const EntryKey key = EntryKey::decode(entry);
  const auto previous = deferred_entries_.find(key);
  if (previous != deferred_entries_.end() && decode_version(previous->second) >= decode_version(entry))
    return {};
  if (deferred_bytes_ >= kMaxDeferredBytes)
    return make_error(ENOSPC, fmt::format("the deferred entries exceed {} bytes", kMaxDeferredBytes));
  deferred_bytes_ += entry.ByteSizeLong();
  deferred_bytes_ -= std::exchange(deferred_entries_[key], entry).ByteSizeLong();
  request_synchronization();
  return {};
}

Task<Status> Replica::merge_deferred_entry(EntryKey key) {
  if (!deferred_entries_.contains(key)) co_return Status();
  const StoreKey store_key = StoreKey::decode(replica_set_, deferred_entries_.at(key));
  CO_RETURN_IF_ERROR(co_await store_.prepare_merge(store_key, {}));
  if (!deferred_entries_.contains(key)) co_return Status();
  const proto::StoreEntry& entry = deferred_entries_.at(key);
  CO_RETURN_IF_ERROR(store_.merge(store_key, decode_version(entry), entry.value()));
  deferred_bytes_ -= entry.ByteSizeLong();
  deferred_entries_.erase(key);
  co_return Status();
}

void Replica::clear_deferred_entries() {
  deferred_entries_.clear();
  deferred_bytes_ = 0;
}

void Replica::request_synchronization() {
  if (!std::exchange(needs_synchronization_, true)) changed_.notify_all();
}

uint64_t Replica::get_digest() const { return store_.get_index().get_sums(replica_set_).digest; }

Result<Replica*> find_replica(ReplicaTable& replicas, ReplicaSetId replica_set) {
  const auto replica = replicas.find(replica_set);
  if (replica != replicas.end() && replica->second.get_state().role() == proto::ReplicaState::MEMBER)
    return &replica->second;
  return make_error(ClusterError::kUnavailable,
                    fmt::format("this block server is not in replica set {}", replica_set));
}

bool has_deferred_entries(const ReplicaTable& replicas) {
  return std::ranges::any_of(replicas | std::views::values, &Replica::has_deferred_entries);
}

}  // namespace gyrefs::block
