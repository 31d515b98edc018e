#pragma once

#include "fs/change_outcome.h"
#include "fs/client/inode_cache.h"

namespace gyrefs::fs {

// Leaves each of `outcomes` in the state kWithoutEffect, kApplied or kUnknown. Their incarnations must be
// recovered, and lapsed until this returns.
Task<> resolve_outcomes(const NodeContext& context, InodeCache& inodes,
                        std::vector<std::shared_ptr<ChangeOutcome>> outcomes);

}  // namespace gyrefs::fs
