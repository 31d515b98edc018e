#pragma once

#include <string>
#include <vector>

#include "runtime/environment.h"

namespace gyrefs::cluster {

// Implements `gyrefs disk confirm` (docs/internals/disk-stamps.md). Lets the disks that were down before the
// cluster stopped start without the missing ones, and returns their names once they have left their wait.
// Fails without a change if more than fault_tolerance failure groups are down, blank or outdated.
Task<Result<std::vector<std::string>>> confirm_waiting_disks(Environment environment);

}  // namespace gyrefs::cluster
