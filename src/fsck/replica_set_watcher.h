#pragma once

#include "fsck/fsck.h"

namespace gyrefs::fsck {

// Polls the block servers for replica sets that have no complete replica, and so serve nothing. Without
// `repair_log`, it fails with EUCLEAN if there is one. With it, it has them serve the newest values that
// their replicas still hold, once no node is mounted. `server` is that of fsck's own member.
// Either way it fails with ENOSPC if a set keeps lacking a majority because of deferred entries.
Task<Status> watch_replica_sets(Environment environment, const rpc::RpcServer& server,
                                const RepairLog* repair_log);

}  // namespace gyrefs::fsck
