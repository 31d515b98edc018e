#pragma once

#include "fs/node_context.h"

namespace gyrefs::manager {

// Called by a new leader before it starts the recovery and opens the region table. Both make a loss of
// metadata final, although the disks that have it may only have been swapped for zeroed ones. So if the
// region table is lost, or the logs of a node may refer to a lost replica set, this returns only once a node
// is running or the loss is acknowledged.
Task<> wait_while_disks_may_be_swapped(const fs::NodeContext& context);

}  // namespace gyrefs::manager
