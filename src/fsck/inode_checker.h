#pragma once

#include "cluster/snapshot_list.h"
#include "fsck/findings.h"
#include "storage/object_inspection.h"

namespace gyrefs::fsck {

// Checks inodes one by one, and then the use of space that they add up to.
class InodeChecker {
 public:
  InodeChecker(Findings& findings, const cluster::SnapshotList& snapshots)
      : findings_(findings), snapshots_(snapshots) {}

  void add_inode(InodeId id, const storage::ObjectInspection& object);
  // Follows the last add_inode.
  void check_registry();
  // Compares the extents of all files with the live bytes of each region. Returns the bytes that files refer
  // to, but that are not live or belong to two extents.
  RegionBytes check_allocation(const RegionBytes& live_bytes);
  // Finds the ranges of the file that refer to `unreadable_bytes` or to `unprotected_bytes`.
  void find_damaged_extents(InodeId id, const storage::ObjectInspection& object,
                            const RegionBytes& unreadable_bytes, const RegionBytes& unprotected_bytes);

 private:
  void add_versions(InodeId id, CheckedInode& inode, const storage::ObjectInspection& object);
  void add_extent(InodeId id, CheckedInode& inode, const proto::FileMapping& mapping);

  Findings& findings_;
  const cluster::SnapshotList& snapshots_;
  std::set<std::string> registration_keys_;
  std::vector<proto::VersionRegistration> header_versions_;
  RegionBytes referenced_bytes_;
  RegionBytes doubly_referenced_bytes_;
};

}  // namespace gyrefs::fsck
