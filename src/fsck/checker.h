#pragma once

#include "fs/node_context.h"
#include "fsck/findings.h"

namespace gyrefs::fsck {

// Returns the time after which a node that is still an active member is mounted, and not dead.
Duration get_departure_timeout(const Config& config);
Status make_mounted_node_error(const std::string& name);

// Waits until the cluster is idle, and checks its stored state. Fails with EBUSY if a node is mounted.
// The sectors of `verified_regions` are not read, and the regions whose sectors are valid are added.
Task<Result<Findings>> run_check(const fs::NodeContext& context, std::set<RegionId>& verified_regions);

}  // namespace gyrefs::fsck
