#pragma once

#include "fsck/fsck.h"

// The part of fsck that talks to the block servers directly, because a loss beyond the fault tolerance may
// prevent the election of a leader.
namespace gyrefs::fsck {

struct RepairOptions {
  RepairLog log;
  // The names of the block servers that need not answer.
  std::set<std::string> absent_disks;
};

// Waits briefly until each block server answers or is in RepairOptions::absent_disks. Fails with EHOSTDOWN
// otherwise, and with EINVAL if the cluster lacks one of those names.
Task<Status> wait_for_block_servers(Environment environment, const RepairOptions& repair);

// Polls the block servers for disks whose admission is blocked, and for replica sets that serve nothing
// because more than fault_tolerance replicas are incomplete. If `repair` is nullptr, it then fails with
// EUCLEAN. Otherwise it expels every node, admits the disks, and lets the sets serve the newest values that
// they still hold. Either way it fails with ENOSPC if a set keeps lacking a majority because of deferred
// entries. It returns only after a failure.
Task<Status> watch_replica_sets(Environment environment, const RepairOptions* repair);

// A replica asks for its merge only kCatchUpTimeout after its admission, so a short repair can end earlier.
// Waits while a replica may still ask, and returns true if one does.
Task<bool> wait_for_salvage_request(Environment environment);

// Ends the block servers' report that metadata may be lost, if there is one.
Task<Status> acknowledge_metadata_loss(Environment environment, const RepairOptions& repair);

}  // namespace gyrefs::fsck
