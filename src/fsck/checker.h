#pragma once

#include "fs/node_context.h"
#include "fsck/findings.h"

namespace gyrefs::fsck {

// Waits until the cluster is idle, and checks its stored state. Fails with EBUSY if a node is mounted.
// The sectors of `verified_regions` are not read, and the regions whose sectors are valid are added.
Task<Result<Findings>> run_check(const fs::NodeContext& context, std::set<RegionId>& verified_regions);

}  // namespace gyrefs::fsck
