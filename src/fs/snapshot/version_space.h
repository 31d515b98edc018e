#pragma once

#include "fs/client/inode_cache.h"
#include "fs/metanode/growth_reservation.h"

namespace gyrefs::fs {

// Reserves the metadata space for the versions that a write of `range` stores.
// Such a call cannot fail once it is committed, and replaces any number of mappings. Fails only with ENOSPC,
// or at the deadline of the call. The caller holds no pin (I6), and keeps the result until the change is
// applied.
Task<Result<block::MetadataReservation>> reserve_for_versions(const NodeContext& context,
                                                              InodeReference inode, Range range);
// The same for a hole punch. For many mappings, it first asks the disks and the leader.
Task<Result<block::MetadataReservation>> reserve_for_removal(const NodeContext& context, InodeReference inode,
                                                             Range range);
// The same for a truncation to `size`. Its commit uses `reservation` too, and may extend it.
Task<Status> reserve_for_truncation(const NodeContext& context, InodeReference inode, uint64_t size,
                                    GrowthReservation& reservation);

}  // namespace gyrefs::fs
