#pragma once

#include <vector>

#include "base/disk_table.h"
#include "block/versioned_store.h"

namespace gyrefs::block {

using ReplicaSetId = uint32_t;

// The number of replica sets doubles only while it is not a multiple of this.
constexpr uint32_t kSplitLimit = 128;

// A fixed 64-bit mixing function (the SplitMix64 finalizer), equal in every process.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Returns the replica set of the blocks of (space, owner). Part of the disk format. When `set_count` doubles,
// set s keeps some of its blocks, and gives the others to s + set_count.
constexpr ReplicaSetId get_replica_set(KeySpace space, uint64_t owner, uint32_t set_count) {
  // Consecutive incarnations get consecutive sets, which balances the logs exactly.
  return (space == KeySpace::kObject ? mix_bits(owner) : owner + static_cast<uint64_t>(space)) % set_count;
}

// Maps replica sets to disks: by the groups of a DiskTable, or, if it has none, by the initial placement.
// That follows from the initial block servers of the configuration, and is part of the disk format.
class Placement {
 public:
  explicit Placement(const Config& config);

  // False if there are fewer than 2f + 1 failure groups.
  bool is_valid() const { return !initial_groups_.empty(); }
  // Returns the number of initial disks.
  uint32_t get_disk_count() const { return disk_count_; }
  // Returns a hash of the initial disks of each failure group.
  uint64_t get_fingerprint() const { return fingerprint_; }
  // True if no group of `table` has been split or has begun to move.
  bool is_initial(const DiskTable& table) const { return get_groups(table) == initial_groups_; }

  // References are valid until `table` changes.
  const std::vector<PlacementGroup>& get_groups(const DiskTable& table) const {
    return table.groups.empty() ? initial_groups_ : table.groups;
  }
  const PlacementGroup& get_group(const DiskTable& table, ReplicaSetId replica_set) const {
    return get_groups(table).at(replica_set);
  }
  uint32_t get_set_count(const DiskTable& table) const { return get_groups(table).size(); }
  ReplicaSetId get_set(const DiskTable& table, KeySpace space, uint64_t owner) const {
    return get_replica_set(space, owner, get_set_count(table));
  }

 private:
  std::vector<PlacementGroup> initial_groups_;
  uint32_t disk_count_;
  uint64_t fingerprint_ = 0;
};

}  // namespace gyrefs::block
