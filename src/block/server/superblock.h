#pragma once

#include "block/disk_layout.h"
#include "runtime/disk.h"
#include "runtime/environment.h"

namespace gyrefs::block {

struct DiskIdentity {
  // Zero on a replacement disk.
  uint64_t cluster_id = 0;
  DiskLayout layout;
  // The contents of both copies.
  Buffer superblock;
};

// The fields of a superblock that load_superblock replaces.
struct StoredSettings {
  // 0 for a zeroed disk and for format version 1.
  Duration lease_duration{};
  // False for a zeroed disk and for an earlier format version.
  bool has_current_format = false;
};

// Checks the superblock against the configuration, except for lease_duration, and writes nothing.
Task<Result<StoredSettings>> read_stored_settings(const Environment& environment, Disk& disk, DiskId disk_id);

// Makes the same checks. Then stores the current format version and the configured lease_duration in both
// copies of the superblock, or formats a zeroed disk as a replacement. Writes nothing to a disk that it
// refuses.
Task<Result<DiskIdentity>> load_superblock(const Environment& environment, Disk& disk, DiskId disk_id);

// Makes the checks of read_stored_lease_duration, and returns true if the disk is zeroed.
Task<Result<bool>> is_disk_blank(const Environment& environment, Disk& disk, DiskId disk_id);

}  // namespace gyrefs::block
