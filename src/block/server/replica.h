#pragma once

#include "block/server/metadata_store.h"

namespace gyrefs::block {

// The state of one block server within one replica set.
//
// The purge round is a logical clock that makes the purge of tombstones safe. A replica advances it only
// after it has merged the entries of all peers, each of which had reached its purge round. So a tombstone
// that was created in purge round g is on every replica of purge round g + 2, and whatever lacks it (a
// delayed write, a rolled-back disk) has a purge round of at most g + 1. It is purged once such a purge round
// is obsolete.
class Replica {
 public:
  // Live replicas differ by one purge round, or by two directly after a catch-up.
  static constexpr uint64_t kObsoletePurgeRoundLag = 3;

  // It starts as DROPPED.
  Replica(const Environment& environment, MetadataStore& store, ReplicaSetId replica_set);

  static StoreKey get_state_key(ReplicaSetId replica_set) {
    return StoreKey::make(MetadataStore::kLocalSet, 0, 1, replica_set);
  }
  // `cluster_id` is from the superblock, and the other two are of the initial placement. Changes nothing on
  // the disk.
  Task<> load_state(uint64_t cluster_id, uint32_t initial_slot, uint32_t initial_set_count);
  // True if the state results from a later split or move than `group`, which is one of `set_count`.
  bool is_newer_than(const PlacementGroup& group, uint32_t set_count) const;
  // Takes the role that `group` gives to `disk`. The entries are discarded unless its slot and term stay.
  void assign_role(const PlacementGroup& group, std::optional<DiskId> disk, uint32_t set_count);
  // Gives a copy of the state and their entries to `parts`, the other sets that this one becomes.
  void split(std::span<Replica* const> parts, uint32_t set_count);
  void store_state();
  // Stops counting toward majorities, and takes a boot number above all known ones, which starts a catch-up.
  void start_boot();
  // Makes a member incomplete, because its disk was rolled back. The caller then starts a boot.
  void record_rollback();
  // Records that an entry or a page, which may have been acknowledged, is lost, and starts a boot.
  void record_lost_entry(const proto::StoreEntry& entry);
  // If all lost entries are known, and peers have supplied them, makes the replica complete and starts a
  // boot.
  Task<> check_lost_entries();
  // `is_unconfirmed` says that the catch-up ended by the timeout, and needed this replica for a majority.
  void finish_catch_up(bool is_unconfirmed);
  // Raises the change count of this boot if the entries have changed since the last call.
  void record_changes();
  // Follows the change that `request` has made: calls record_changes at a limited rate, and stores the change
  // counts of the peers that `request` relays. Returns the change count, which is durable after a flush.
  uint64_t record_client_change(const proto::VersionedRequest& request);
  // Records that the whole set may have lost acknowledged entries. The peers learn it from the state.
  // All replicas record a total loss, and derive one count from `last_boot_time`, their highest boot_time.
  void record_loss(bool is_total, uint32_t last_boot_time = 0);
  void acknowledge_loss();
  bool is_complete(const proto::ReplicaState& state) const {
    return state.integrity() == proto::ReplicaState::COMPLETE && !is_obsolete(state.purge_round());
  }
  bool has_loss() const { return state_.loss_count() > state_.acknowledged_loss_count(); }

  // As in VersionedValue.
  uint32_t get_total_loss_count() const {
    return state_.total_loss_count() > state_.acknowledged_loss_count() ? state_.total_loss_count() : 0;
  }
  // With more than f incomplete replicas, a catch-up ends only when gyrefs fsck --repair allows it.
  enum class Salvage : uint8_t { kUnneeded, kNeeded, kAllowed };
  Salvage get_salvage() const { return salvage_; }
  void set_salvage(Salvage salvage) {
    if (std::exchange(salvage_, salvage) != salvage) changed_.notify_all();
  }
  // Learns the cluster and instance ids, boot numbers and losses from a peer. Fails with EXDEV if it belongs
  // to another cluster. If the peer proves a rollback of this replica, makes the replica incomplete and
  // starts a boot.
  Status merge_peer_state(const proto::ReplicaState& peer);
  // True if the state has a boot record of a disk that is or was in `slot`.
  bool has_peer_record(size_t slot) const;
  void clear_peer_records();
  // Raises the purge round, and purges the tombstones that expire.
  void raise_purge_round(uint64_t purge_round);
  // Drops all entries, which may include some whose tombstones the peers have purged.
  void discard_entries();
  bool is_obsolete(uint64_t purge_round) const {
    return purge_round + kObsoletePurgeRoundLag <= state_.purge_round();
  }
  bool is_tombstone_expired(uint64_t purge_round) const { return is_obsolete(purge_round + 1); }

  // Keeps the entry of a peer in memory until the end of this boot. No request for its key may be served
  // before merge_deferred_entry. Fails with ENOSPC at the memory limit.
  Status defer_entry(const proto::StoreEntry& entry);
  // Stores the deferred entry of `key`, if there is one. Fails if the log is full.
  Task<Status> merge_deferred_entry(EntryKey key);
  bool has_deferred_entries() const { return !deferred_entries_.empty(); }
  uint64_t get_deferred_bytes() const { return deferred_bytes_; }
  EntryKey get_first_deferred_key() const { return deferred_entries_.begin()->first; }

  // Asks for a round of anti-entropy.
  void request_synchronization();
  bool take_synchronization_request() { return std::exchange(needs_synchronization_, false); }

  ReplicaSetId get_set() const { return replica_set_; }
  const PlacementGroup& get_group() const { return group_; }
  size_t get_own_slot() const { return state_.slot(); }
  // True once it knows that its slot has a later term. It then only lets that replica copy from it.
  bool is_retired() const;
  bool is_member() const { return state_.role() == proto::ReplicaState::MEMBER && !is_retired(); }
  bool is_learner() const { return state_.role() == proto::ReplicaState::LEARNER; }
  // True if a learner lacks only recent changes.
  bool is_copied() const { return is_copied_; }
  void finish_copy() { is_copied_ = true; }
  // Changes with each boot and each change of the role.
  uint64_t get_run_number() const { return run_number_; }
  const proto::ReplicaState& get_state() const { return state_; }
  uint64_t get_boot_number() const { return state_.boot_numbers(get_own_slot()); }
  uint64_t get_digest() const;
  bool is_caught_up() const { return is_caught_up_; }
  bool is_durably_caught_up() const { return is_caught_up_ && !has_deferred_entries(); }
  // Notified when a boot number changes, catch-up ends, or synchronization is requested.
  Condition& get_condition() { return changed_; }

 private:
  void set_integrity(Integrity integrity);
  void reset_state();
  // Returns true if `peer` proves a rollback, after making this replica incomplete.
  bool detect_rollback(const proto::ReplicaState& peer);
  // Returns true if `peer` proves a loss by an earlier replica of this slot, after recording that loss.
  bool detect_predecessor_loss(const proto::ReplicaState& peer);
  // Ends the catch-up or the service of the current boot.
  void end_run();
  void clear_deferred_entries();

  Environment environment_;
  MetadataStore& store_;
  ReplicaSetId replica_set_;
  PlacementGroup group_;
  uint64_t run_number_ = 0;
  uint64_t recorded_digest_ = 0;
  // Before this time, the change of a client does not raise the change count.
  TimePoint next_change_count_time_ = TimePoint::min();
  bool is_copied_ = false;
  proto::ReplicaState state_;
  bool is_caught_up_ = false;
  Salvage salvage_ = Salvage::kUnneeded;
  bool needs_synchronization_ = false;
  std::map<EntryKey, proto::StoreEntry> deferred_entries_;
  uint64_t deferred_bytes_ = 0;
  Condition changed_;
};

// The replicas of one block server.
using ReplicaTable = std::map<ReplicaSetId, Replica>;

// Fails with kUnavailable unless the replica is or has been a member, and is not dropped.
Result<Replica*> find_replica(ReplicaTable& replicas, ReplicaSetId replica_set);
bool has_deferred_entries(const ReplicaTable& replicas);

}  // namespace gyrefs::block
