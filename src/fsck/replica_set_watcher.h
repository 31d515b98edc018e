#pragma once

#include "fsck/fsck.h"

namespace gyrefs::fsck {

// Polls the block servers for replica sets that have no complete replica, and so serve nothing. Without
// `repair_log`, it fails with EUCLEAN if there is one. With it, it has them serve the newest values that
// their replicas still hold, once no node is mounted, and never returns.
Task<Status> watch_replica_sets(Environment environment, const RepairLog* repair_log);

}  // namespace gyrefs::fsck
