#pragma once

#include <vector>

#include "base/config.h"
#include "block/versioned_store.h"

namespace gyrefs::block {

using ReplicaSetId = uint32_t;

// A fixed 64-bit mixing function (the SplitMix64 finalizer), equal in every process.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Maps versioned blocks to replica sets, and replica sets to disks. Part of the disk format.
// There are at most as many replica sets as block servers.
class Placement {
 public:
  explicit Placement(const Config& config);

  // False if there are fewer than 2f + 1 failure groups.
  bool is_valid() const { return groups_.size() >= replica_count_; }
  // Returns the number of disks that hold versioned blocks.
  uint32_t get_disk_count() const { return disk_count_; }
  uint32_t get_set_count() const { return set_count_; }
  ReplicaSetId get_set(KeySpace space, uint64_t owner) const;
  std::vector<DiskId> get_disks(ReplicaSetId replica_set) const;
  // Returns a hash of the disks of each failure group.
  uint64_t get_fingerprint() const;

 private:
  std::vector<std::vector<DiskId>> groups_;
  uint32_t replica_count_;
  uint32_t disk_count_;
  uint32_t set_count_;
};

}  // namespace gyrefs::block
