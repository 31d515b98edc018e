#pragma once

#include "fsck/findings.h"
#include "storage/object_inspection.h"

namespace gyrefs::fsck {

// Checks inodes one by one, and then the use of space that they add up to.
class InodeChecker {
 public:
  explicit InodeChecker(Findings& findings) : findings_(findings) {}

  void add_inode(InodeId id, const storage::ObjectInspection& object);
  // Compares the extents of all files with the live bytes of each region. Returns the bytes that files refer
  // to, but that are not live or belong to two extents.
  RegionBytes check_allocation(const RegionBytes& live_bytes);
  // Finds the ranges of the file that refer to `unreadable_bytes` or to `unprotected_bytes`.
  void find_damaged_extents(InodeId id, const storage::ObjectInspection& object,
                            const RegionBytes& unreadable_bytes, const RegionBytes& unprotected_bytes);

 private:
  void add_extent(InodeId id, CheckedInode& inode, const proto::FileMapping& mapping);

  Findings& findings_;
  RegionBytes referenced_bytes_;
  RegionBytes doubly_referenced_bytes_;
};

}  // namespace gyrefs::fsck
