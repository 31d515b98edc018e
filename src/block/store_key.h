#pragma once

#include "block/placement.h"
#include "proto/block.pb.h"

namespace gyrefs::block {

// The key of an entry in a block server's metadata area: a versioned block, a promise or a tombstone.
//
// A promise has kPromiseFlag in its space, and its ballot as the version. A tombstone for the indexes
// [begin, end) has kTombstoneFlag in its space, `end` as the index, and {purge round, begin} as the version.
struct StoreKey {
  static constexpr uint8_t kTombstoneFlag = 0x40;
  static constexpr uint8_t kPromiseFlag = 0x80;
  // Anti-entropy compares one digest for each bucket. Tombstones, logs and objects have separate buckets, so
  // that frequent log writes cause no listing of objects.
  static constexpr uint32_t kBucketCount = 256;
  static constexpr uint32_t kFirstLogBucket = 32;
  static constexpr uint32_t kFirstObjectBucket = 64;

  static StoreKey make(ReplicaSetId replica_set, uint8_t space, uint64_t owner, uint64_t index) {
    Range buckets{kFirstLogBucket, kFirstObjectBucket};
    if ((space & kTombstoneFlag) != 0) buckets = {0, kFirstLogBucket};
    if (KeySpace(space) == KeySpace::kObject || KeySpace(space) == KeySpace::kObjectPage)
      buckets = {kFirstObjectBucket, kBucketCount};
    const auto bucket = static_cast<uint16_t>(buckets.begin + (mix_bits(owner) >> 32) % buckets.get_length());
    return {replica_set, bucket, space, owner, index};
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
    entry.set_space(space);
    entry.set_owner(owner);
    entry.set_index(index);
  }
  StoreKey with_space_and_index(uint8_t new_space, uint64_t new_index) const {
    return make(replica_set, new_space, owner, new_index);
  }
  // Returns the set that has this key among `set_count` sets. Each set has its own reservations, and answers
  // the probes for the absent blocks of the cluster record.
  ReplicaSetId select_set(uint32_t set_count) const {
    const auto key_space = KeySpace(space & ~(kTombstoneFlag | kPromiseFlag));
    const bool is_probe = key_space == KeySpace::kClusterRecord && index != 0;
    return key_space == KeySpace::kReservation || is_probe ? replica_set
                                                           : get_replica_set(key_space, owner, set_count);
  }
  bool is_tombstone() const { return (space & kTombstoneFlag) != 0; }
  bool has_same_owner(const StoreKey& other) const {
    return replica_set == other.replica_set && space == other.space && owner == other.owner;
  }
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
