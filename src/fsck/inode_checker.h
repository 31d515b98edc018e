#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/range_set.h"
#include "fs/inode_format.h"
#include "storage/object_store.h"

namespace gyrefs::fsck {

// Checks inodes one by one, and then the namespace and the use of space that they add up to.
class InodeChecker {
 public:
  explicit InodeChecker(std::vector<std::string>& problems) : problems_(problems) {}

  void add_inode(InodeId id, const std::string& header, const std::vector<storage::ObjectEntry>& entries);
  // Checks link counts, entry types, parents and reachability.
  void check_namespace();
  // Compares the extents of all files with the live bytes of each region.
  void check_allocation(const std::map<RegionId, RangeSet>& live_bytes);

  uint64_t get_inode_count() const { return inodes_.size(); }
  uint64_t get_data_bytes() const;

 private:
  struct Inode {
    proto::Inode record;
    // The inode and type of each directory entry.
    std::vector<std::pair<InodeId, uint32_t>> children;
  };

  void check_block_map(InodeId id, const proto::Inode& record,
                       const std::vector<storage::ObjectEntry>& entries);
  void check_directory(InodeId id, Inode& inode, const std::vector<storage::ObjectEntry>& entries);
  void add_extent(InodeId id, const proto::FileMapping& mapping);
  void report(InodeId id, const std::string& problem);

  std::vector<std::string>& problems_;
  std::map<InodeId, Inode> inodes_;
  std::map<RegionId, RangeSet> referenced_bytes_;
};

}  // namespace gyrefs::fsck
