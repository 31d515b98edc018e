#pragma once

#include "block/server/metadata_store.h"

namespace gyrefs::block {

// The state of one block server within one replica set.
//
// The generation is a logical clock that makes the purge of tombstones safe. A replica advances it only after
// it has merged the entries of all peers, each of which had reached its generation. So a tombstone that was
// created in generation g is on every replica of generation g + 2, and whatever lacks it (a delayed write, a
// rolled-back disk) has a generation of at most g + 1. It is purged once such a generation is obsolete.
class Replica {
 public:
  // Live replicas differ by one generation, or by two directly after a catch-up.
  static constexpr uint64_t kObsoleteGenerationLag = 3;

  Replica(const Environment& environment, MetadataStore& store, ReplicaSetId replica_set,
          std::vector<DiskId> disks, DiskId own_disk);

  // `cluster_id` is from the superblock. Changes nothing on the disk.
  Task<> load_state(uint64_t cluster_id);
  void store_state();
  // Stops counting toward majorities, and takes a boot number above all known ones, which starts a catch-up.
  void start_boot();
  // Records that an entry, which may have been acknowledged, is lost, and starts a boot.
  void record_lost_entry(const StoreKey& key, Version version);
  // If all lost entries are known, and peers have supplied them, makes the replica complete and starts a
  // boot.
  void check_lost_entries();
  void finish_catch_up();
  // Records that the whole set may have lost acknowledged entries. The peers learn it from the state.
  void record_loss(bool is_total);
  void acknowledge_loss();
  bool is_complete(const proto::ReplicaState& state) const {
    return state.integrity() == proto::ReplicaState::COMPLETE && !is_obsolete(state.generation());
  }
  bool has_loss() const { return state_.loss_count() > state_.acknowledged_loss_count(); }

  // As in VersionedValue.
  uint32_t get_total_loss_count() const {
    return state_.total_loss_count() > state_.acknowledged_loss_count() ? state_.total_loss_count() : 0;
  }
  // A set without a complete replica ends its catch-up only when an administrator allows it.
  enum class Salvage : uint8_t { kUnneeded, kNeeded, kAllowed };
  Salvage get_salvage() const { return salvage_; }
  void set_salvage(Salvage salvage) {
    if (std::exchange(salvage_, salvage) != salvage) changed_.notify_all();
  }
  // Learns the cluster id, boot numbers and losses from a peer. Fails with EXDEV if it belongs to another
  // cluster.
  Status merge_peer_state(const proto::ReplicaState& peer);
  // Raises the generation, and purges the tombstones that expire.
  void raise_generation(uint64_t generation);
  // Drops all entries, which may include some whose tombstones the peers have purged.
  void discard_entries();
  bool is_obsolete(uint64_t generation) const {
    return generation + kObsoleteGenerationLag <= state_.generation();
  }
  bool is_tombstone_expired(uint64_t generation) const { return is_obsolete(generation + 1); }

  // Asks for a round of anti-entropy.
  void request_synchronization();
  bool take_synchronization_request() { return std::exchange(needs_synchronization_, false); }

  ReplicaSetId get_set() const { return replica_set_; }
  const std::vector<DiskId>& get_disks() const { return disks_; }
  size_t get_own_slot() const { return own_slot_; }
  const proto::ReplicaState& get_state() const { return state_; }
  uint64_t get_boot_number() const { return state_.boot_numbers(own_slot_); }
  uint64_t get_digest() const;
  bool is_caught_up() const { return is_caught_up_; }
  // Notified when a boot number changes, catch-up ends, or synchronization is requested.
  Condition& get_condition() { return changed_; }

 private:
  void set_integrity(Integrity integrity);
  StoreKey get_state_key() const { return StoreKey::make(MetadataStore::kLocalSet, 0, 1, replica_set_); }

  Environment environment_;
  MetadataStore& store_;
  ReplicaSetId replica_set_;
  std::vector<DiskId> disks_;
  size_t own_slot_;
  proto::ReplicaState state_;
  bool is_caught_up_ = false;
  Salvage salvage_ = Salvage::kUnneeded;
  bool needs_synchronization_ = false;
  Condition changed_;
};

// The replicas of one block server.
using ReplicaTable = std::map<ReplicaSetId, Replica>;

Result<Replica*> find_replica(ReplicaTable& replicas, ReplicaSetId replica_set);

}  // namespace gyrefs::block
