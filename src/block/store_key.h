#pragma once

#include "block/placement.h"
#include "proto/block.pb.h"

namespace gyrefs::block {

// The part of a StoreKey that orders the entries of one bucket.
struct EntryKey {
  // Returns the next key in order. The space of an entry is never 0xff.
  EntryKey get_successor() const {
    if (index != kInfinity) return {space, owner, index + 1};
    return owner != kInfinity ? EntryKey{space, owner + 1, 0} : EntryKey{static_cast<uint8_t>(space + 1)};
  }
  static EntryKey decode(const proto::StoreEntry& entry) {
    return {static_cast<uint8_t>(entry.space()), entry.owner(), entry.index()};
  }
  void encode(proto::StoreEntry& entry) const {
    entry.set_space(space);
    entry.set_owner(owner);
    entry.set_index(index);
  }
  auto operator<=>(const EntryKey&) const = default;

  uint8_t space = 0;
  uint64_t owner = 0;
  uint64_t index = 0;
};

// The closed interval [first, last], by default of all keys.
struct KeyRange {
  bool contains(const EntryKey& key) const { return first <= key && key <= last; }
  bool contains(const KeyRange& other) const { return first <= other.first && other.last <= last; }
  bool operator==(const KeyRange&) const = default;

  EntryKey first;
  EntryKey last{0xff, kInfinity, kInfinity};
};

struct BucketId {
  auto operator<=>(const BucketId&) const = default;

  ReplicaSetId replica_set = 0;
  uint16_t bucket = 0;
};

// The key of an entry in a block server's metadata area: a versioned block, a promise or a tombstone.
//
// A promise has kPromiseFlag in its space, and its ballot as the version. A tombstone for the indexes
// [begin, end) has kTombstoneFlag in its space, `end` as the index, and {purge round, begin} as the version.
struct StoreKey {
  static constexpr uint8_t kTombstoneFlag = 0x40;
  static constexpr uint8_t kPromiseFlag = 0x80;
  // Anti-entropy compares one digest for each bucket. Tombstones, logs and objects have separate buckets, so
  // that frequent log writes cause no listing of objects. Within each class, the bucket is the set that the
  // key would have among kSplitLimit sets, so a split moves whole buckets.
  static constexpr uint16_t kFirstLogTombstoneBucket = kSplitLimit;
  static constexpr uint16_t kReservationTombstoneBucket = 2 * kSplitLimit;
  static constexpr uint16_t kReservationBucket = kReservationTombstoneBucket + 1;
  static constexpr uint16_t kFirstLogBucket = kReservationBucket + 1;
  static constexpr uint16_t kFirstObjectBucket = kFirstLogBucket + kSplitLimit;
  static constexpr uint16_t kBucketCount = kFirstObjectBucket + kSplitLimit;

  static StoreKey make(ReplicaSetId replica_set, uint8_t space, uint64_t owner, uint64_t index) {
    const auto key_space = KeySpace(space & ~(kTombstoneFlag | kPromiseFlag));
    const bool is_object =
        (space & kPromiseFlag) == 0 && (key_space == KeySpace::kObject || key_space == KeySpace::kObjectPage);
    uint16_t bucket = get_replica_set(key_space, owner, kSplitLimit);
    if (key_space == KeySpace::kReservation) {
      bucket = (space & kTombstoneFlag) != 0 ? kReservationTombstoneBucket : kReservationBucket;
    } else if ((space & kTombstoneFlag) != 0) {
      bucket += is_object ? 0 : kFirstLogTombstoneBucket;
    } else {
      bucket += is_object ? kFirstObjectBucket : kFirstLogBucket;
    }
    return {replica_set, bucket, space, owner, index};
  }
  static StoreKey make(BucketId id, const EntryKey& key) {
    return {id.replica_set, id.bucket, key.space, key.owner, key.index};
  }
  // True for the buckets of the blocks of objects and of their tombstones.
  static bool is_object_bucket(uint16_t bucket) {
    return bucket < kFirstLogTombstoneBucket || bucket >= kFirstObjectBucket;
  }
  static StoreKey decode(ReplicaSetId replica_set, const proto::StoreEntry& entry) {
    return make(replica_set, entry.space(), entry.owner(), entry.index());
  }
  // A cursor is a position in key order, whose bucket need not match its owner.
  static StoreKey decode_cursor(ReplicaSetId replica_set, const proto::StoreEntry& entry) {
    return {replica_set, static_cast<uint16_t>(entry.bucket()), static_cast<uint8_t>(entry.space()),
            entry.owner(), entry.index()};
  }

  void encode(proto::StoreEntry& entry) const {
    entry.set_bucket(bucket);
    get_entry_key().encode(entry);
  }
  BucketId get_bucket_id() const { return {replica_set, bucket}; }
  EntryKey get_entry_key() const { return {space, owner, index}; }
  StoreKey with_space_and_index(uint8_t new_space, uint64_t new_index) const {
    return make(replica_set, new_space, owner, new_index);
  }
  StoreKey get_tombstone_key() const { return with_space_and_index(space | kTombstoneFlag, index); }
  // Returns the set that has this key among `set_count` sets. Each set has its own reservations, and answers
  // the probes for the absent blocks of the cluster record.
  ReplicaSetId select_set(uint32_t set_count) const {
    const auto key_space = KeySpace(space & ~(kTombstoneFlag | kPromiseFlag));
    const bool is_probe = key_space == KeySpace::kClusterRecord && index != 0;
    return key_space == KeySpace::kReservation || is_probe ? replica_set
                                                           : get_replica_set(key_space, owner, set_count);
  }
  bool is_tombstone() const { return (space & kTombstoneFlag) != 0; }
  auto operator<=>(const StoreKey&) const = default;

  ReplicaSetId replica_set = 0;
  uint16_t bucket = 0;
  uint8_t space = 0;
  uint64_t owner = 0;
  uint64_t index = 0;
};

inline Version decode_version(const proto::StoreEntry& entry) { return {entry.epoch(), entry.counter()}; }

inline void encode_version(Version version, proto::StoreEntry& entry) {
  entry.set_epoch(version.epoch);
  entry.set_counter(version.counter);
}

}  // namespace gyrefs::block
