#pragma once

#include <map>
#include <optional>

#include "cluster/snapshot_list.h"

namespace gyrefs::fs {

// No stored inode has this bit, because incarnations stay below 2^30.
constexpr InodeId kSnapshotInodeBit = InodeId{1} << 62;

// Returns true for the id of an inode in a snapshot, or of a snapshot directory.
constexpr bool is_snapshot_inode(InodeId id) { return (id & kSnapshotInodeBit) != 0; }

// Returns the st_ino of `id`. Programs such as Node.js store it in a double, which has 53 bits.
constexpr uint64_t get_inode_number(InodeId id) {
  constexpr uint64_t kSnapshotNumberBit = uint64_t{1} << 52;
  return is_snapshot_inode(id) ? kSnapshotNumberBit | (id % kSnapshotNumberBit) : id;
}

struct SnapshotInode {
  // 0 stands for the snapshot directory of `inode`, which lists its snapshots.
  cluster::SnapshotId snapshot = 0;
  InodeId inode = 0;

  auto operator<=>(const SnapshotInode&) const = default;
};

// The ids under which one process shows the inodes of snapshots. The low half of an id is that of the inode
// plus an offset. Its high half is assigned once, so an id that the kernel retains never names another
// snapshot.
class SnapshotIds {
 public:
  InodeId get_id(SnapshotInode origin) {
    const SnapshotInode group{origin.snapshot, origin.inode & ~kLowHalf};
    const auto [entry, is_new] = prefix_by_group_.try_emplace(group, next_prefix_);
    if (is_new) group_by_prefix_[std::exchange(next_prefix_, next_prefix_ + kLowHalf + 1)] = group;
    return entry->second | ((origin.inode + get_offset(origin.snapshot)) & kLowHalf);
  }

  // Returns nullopt for an id of a deleted snapshot.
  std::optional<SnapshotInode> find_origin(InodeId id) const {
    const auto entry = group_by_prefix_.find(id & ~kLowHalf);
    if (entry == group_by_prefix_.end()) return std::nullopt;
    const auto [snapshot, high_half] = entry->second;
    return SnapshotInode{snapshot, high_half | ((id - get_offset(snapshot)) & kLowHalf)};
  }

  // Returns true if there was an id of a snapshot that `snapshots` no longer preserve.
  bool remove_deleted_ids(const cluster::SnapshotList& snapshots) {
    const auto is_deleted = [&](const SnapshotInode& group) {
      return group.snapshot != 0 && snapshots.find_preserved(group.snapshot) == nullptr;
    };
    std::erase_if(prefix_by_group_, [&](const auto& entry) { return is_deleted(entry.first); });
    return std::erase_if(group_by_prefix_, [&](const auto& entry) { return is_deleted(entry.second); }) > 0;
  }

 private:
  static constexpr InodeId kLowHalf = UINT32_MAX;

  // cpio identifies hard links by the low half, so that must differ between the live tree and each snapshot.
  // Multiples of 2^32 times the square root of 2 stay far apart, and far from the offsets of make_inode_id.
  static InodeId get_offset(cluster::SnapshotId snapshot) { return snapshot * 0x6A09E667U; }

  // A group is the inodes of one snapshot that one incarnation has created.
  std::map<SnapshotInode, InodeId> prefix_by_group_;
  std::map<InodeId, SnapshotInode> group_by_prefix_;
  InodeId next_prefix_ = kSnapshotInodeBit;
};

}  // namespace gyrefs::fs
