#pragma once

#include <vector>

#include "runtime/environment.h"
#include "runtime/task.h"

namespace gyrefs::fs {

// Delays the next join of an expelled node, which would otherwise take roles that it cannot serve.
// `blocking_disks` are the replicas of one set that it could not reach. Returns once at most fault_tolerance
// of them are unreachable, all unreachable ones are down in the leader's view, or no leader answers.
Task<> wait_for_disk_links(Environment environment, std::vector<DiskId> blocking_disks);

}  // namespace gyrefs::fs
