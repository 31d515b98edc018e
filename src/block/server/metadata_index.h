#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <map>

#include "block/server/disk_log.h"

namespace gyrefs::block {

// The live records of a disk log, by key and by position. Tombstones of one owner are disjoint and not
// adjacent, and cover no value.
class MetadataIndex {
 public:
  struct Entry {
    Version version;
    ValueLocation location;
    uint32_t value_checksum = 0;
  };
  using Entries = absl::btree_map<StoreKey, Entry>;
  using BucketDigests = std::array<uint64_t, StoreKey::kBucketCount>;

  // A tombstone record must be the result of merge_tombstone, or an existing tombstone.
  void apply(const MetadataRecord& record, ValueLocation location);
  void remove(const StoreKey& key) { remove_entry(entries_.find(key)); }

  // Pointers and iterators are valid until the next change.
  const Entries& get_entries() const { return entries_; }
  const Entry* find(const StoreKey& key) const;
  bool is_deleted(const StoreKey& key) const;
  bool has_tombstones(ReplicaSetId replica_set) const;
  // Returns the union of `tombstone` and the tombstones that it touches, with their highest purge round.
  MetadataRecord merge_tombstone(MetadataRecord tombstone) const;

  // The sums of the hashes of the keys and versions in each bucket.
  const BucketDigests& get_digests(ReplicaSetId replica_set) { return digests_[replica_set]; }
  const absl::btree_map<uint64_t, StoreKey>& get_keys_by_position() const { return keys_by_position_; }
  uint64_t get_live_bytes() const { return live_bytes_; }
  // The sum of the hashes of the positions and sets of all entries. It identifies the set of live records.
  uint64_t get_content_digest() const { return content_digest_; }
  uint64_t get_live_bytes(ReplicaSetId replica_set) const {
    const auto entry = set_sums_.find(replica_set);
    return entry == set_sums_.end() ? 0 : entry->second.live_bytes;
  }
  uint64_t get_log_bytes() const { return log_bytes_; }
  uint64_t get_reserved_bytes(ReservationKind kind) const {
    return reserved_bytes_[static_cast<size_t>(kind)];
  }
  // Returns the number of reservations that are not 0.
  uint64_t get_reservation_count() const { return reservation_count_; }
  // Returns the bytes that `owner` has reserved for transactions, in all sets.
  uint64_t get_transaction_bytes(Incarnation owner) const;
  uint64_t get_object_count(ReplicaSetId replica_set) { return set_sums_[replica_set].object_count; }

 private:
  struct SetSums {
    uint64_t live_bytes = 0;
    uint64_t object_count = 0;
  };

  // Adds the entry to the sums if `sign` is 1, and subtracts it if it is -1.
  void update_sums(const StoreKey& key, const Entry& entry, int64_t sign);
  void insert_entry(const StoreKey& key, const Entry& entry);
  Entries::iterator remove_entry(Entries::iterator entry);
  // Removes the entries from `first` up to, but excluding, `end`.
  void remove_entries(const StoreKey& first, const StoreKey& end);
  void split_set(ReplicaSetId replica_set, uint64_t set_count);
  void purge_tombstones(ReplicaSetId replica_set, uint64_t purge_round_limit);

  Entries entries_;
  absl::btree_map<uint64_t, StoreKey> keys_by_position_;
  std::map<ReplicaSetId, BucketDigests> digests_;
  uint64_t live_bytes_ = 0;
  uint64_t content_digest_ = 0;
  uint64_t log_bytes_ = 0;
  std::array<uint64_t, 2> reserved_bytes_{};
  uint64_t reservation_count_ = 0;
  std::map<uint64_t, uint64_t> transaction_bytes_by_owner_;
  std::map<ReplicaSetId, SetSums> set_sums_;
};

}  // namespace gyrefs::block
