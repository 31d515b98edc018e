#pragma once

#include "block/client/versioned_client.h"
#include "cluster/membership.h"

namespace gyrefs::fs {

// Has this member expelled if it renews its lease, but `blocks` cannot reach the disks. It would otherwise
// block every user of its inodes and tokens. Runs until it is cancelled.
Task<> watch_for_isolation(Environment environment, cluster::Membership& membership,
                           const block::VersionedClient& blocks);

}  // namespace gyrefs::fs
