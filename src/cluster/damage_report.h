#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/types.h"

namespace gyrefs::cluster {

// The damage that the cluster has found since the last `gyrefs fsck --repair`. Part of the cluster record.
struct DamageReport {
  static constexpr size_t kMaxDamagedObjectCount = 256;
  static constexpr size_t kMaxSuspectInodeCount = 4096;

  bool is_empty() const { return *this == DamageReport(); }
  // Returns true if a lost log may have held changes of the inode `id`, whose contents were empty in
  // `content_epoch`.
  bool is_suspect(InodeId id, Epoch content_epoch) const {
    return content_epoch < suspect_epoch && (are_all_inodes_suspect || suspect_inodes.contains(id));
  }
  // While true, a shard that the region table lacks may still hold file data.
  bool is_region_table_damaged() const { return damaged_objects.contains(kRegionTableObject); }
  void merge(const DamageReport& other);
  // Returns the descriptions that `status` and `fsck` print.
  std::vector<std::string> list_problems() const;

  bool operator==(const DamageReport&) const = default;

  // The first objects that have lost blocks.
  std::set<ObjectId> damaged_objects;
  // The incarnations whose logs could not be read completely. Recovery does not delete those logs.
  std::set<Incarnation> damaged_logs;
  // Every owner of a damaged log was expelled before this epoch.
  Epoch suspect_epoch = 0;
  // The inodes on which those owners held write tokens, unless the token servers could not tell.
  std::set<InodeId> suspect_inodes;
  bool are_all_inodes_suspect = false;
  // The cluster record was lost or outdated, or a repair has not finished.
  bool needs_repair = false;
  // A metadata log may be lost, so the suspect directories may lack entries.
  bool are_directories_suspect = false;
};

}  // namespace gyrefs::cluster
