#pragma once

#include "block/disk_layout.h"
#include "runtime/disk.h"
#include "runtime/environment.h"

namespace gyrefs {

struct DiskIdentity {
  // Zero on a replacement disk.
  uint64_t cluster_id = 0;
  DiskLayout layout;
};

// Checks the superblock against the configuration, and restores a damaged copy of it. Formats a zeroed disk
// as a replacement. Writes nothing to a disk that it refuses.
Task<Result<DiskIdentity>> load_superblock(const Environment& environment, Disk& disk, DiskId disk_id);

}  // namespace gyrefs
