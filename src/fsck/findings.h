#pragma once

#include <map>
#include <set>

#include "base/range_set.h"
#include "block/versioned_store.h"
#include "fs/inode_format.h"
#include "fs/snapshot/version_format.h"
#include "fsck/fsck.h"
#include "storage/usage_table.h"

namespace gyrefs::fsck {

using RegionBytes = std::map<RegionId, RangeSet>;

struct CheckedInode {
  // As a salvage would leave it.
  proto::Inode record;
  std::vector<proto::DirectoryRecord> entries;
  std::set<RegionId> regions;
  // The file ranges that cannot be read.
  RangeSet lost_ranges;
  // Set if a snapshot cannot read all of it: the birth of one entry that is lost.
  std::optional<Epoch> lost_version_birth;
  // The replaced entries of a directory, by their names.
  std::vector<fs::Version> entry_versions;
  // The first directory entry that leads to it, if it is reachable.
  InodeId directory = 0;
  std::string name;
};

struct EntryReference {
  InodeId directory = 0;
  proto::DirectoryRecord entry;
};

// The file ranges whose extents have to be replaced.
struct DamagedExtents {
  RangeSet unreadable_ranges;
  // Readable, but in rows that cannot be repaired.
  RangeSet unprotected_ranges;
  // The region table keeps no space free for them.
  RangeSet lost_preallocations;
};

struct DamagedVersion {
  InodeId inode = 0;
  fs::Version version;
  DamagedExtents damage;
};

// The result of one check: the report, and for each problem what a repair has to change.
struct Findings {
  void add_problem(InodeId id, std::string_view problem);
  // Returns the path from the root, or from an unreachable inode, with control characters escaped.
  std::string get_path(InodeId id) const;
  std::string get_path(const EntryReference& reference) const;

  FsckReport report;
  std::map<InodeId, CheckedInode> inodes;

  // Objects.
  std::set<InodeId> inconsistent_inodes;
  bool is_region_table_damaged = false;
  bool is_catalog_damaged = false;
  std::map<std::pair<block::KeySpace, uint64_t>, RangeSet> leaked_blocks;

  // Directory entries.
  std::vector<EntryReference> dangling_entries;
  std::vector<EntryReference> duplicate_entries;
  std::vector<EntryReference> mistyped_entries;
  std::vector<InodeId> unreachable_inodes;

  // Attributes: the right link count of each inode that has a wrong count or parent, or a salvage mark.
  std::map<InodeId, uint32_t> link_counts;
  std::set<InodeId> unfinished_inodes;
  std::vector<proto::VersionRegistration> missing_registrations;

  // Space.
  RegionBytes leaked_bytes;
  std::map<InodeId, DamagedExtents> damaged_extents;
  std::vector<DamagedVersion> damaged_versions;
  std::set<RegionId> regions_with_invalid_sectors;

  // What the usage of each account lacks.
  storage::UsageTable usage_corrections;
};

}  // namespace gyrefs::fsck
