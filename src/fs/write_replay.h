#pragma once

#include <set>

#include "fs/client/inode_cache.h"

namespace gyrefs::fs {

// The state of one replay_write_log.
struct ReplayProgress {
  // The inodes with records that are not applied yet. nullopt until the ring is read, and if it is damaged.
  std::optional<std::set<InodeId>> unreplayed_inodes;
  // Set when a batch first waits for a removal, because a metadata area is overfull.
  Event space_wait_started;
};

// Seals the write ring of the fenced incarnation `writer`, sends its dirty writes to their metanodes as it
// would have, and releases its regions. Needs no token but metanode tokens (I12). Repeatable with a higher
// `epoch`. Returns EIO, after replaying what is readable, if the ring is damaged.
Task<Status> replay_write_log(const NodeContext& context, InodeCache& inodes, Incarnation writer, Epoch epoch,
                              ReplayProgress& progress);

}  // namespace gyrefs::fs
