#pragma once

#include "block/server/metadata_store.h"
#include "block/server/monitored_disk.h"

namespace gyrefs::block {

// Makes space in a full disk log while the shard table is incomplete, as on a disk of format 1. The leader
// completes that table only after a catch-up and a replay, which may need more space than the log has.
//
// Any sector may then hold file data, except one that has only zeros. This gives such sectors, and the quota
// for them, to the PageArea of `store`.
Task<> run_zero_sector_scan(Environment environment, const MonitoredDisk& disk, DiskLayout layout,
                            MetadataStore& store);

}  // namespace gyrefs::block
