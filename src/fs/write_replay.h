#pragma once

#include "fs/client/inode_cache.h"

namespace gyrefs::fs {

// Seals the write ring of the fenced incarnation `writer`, sends its dirty writes to their metanodes as it
// would have, and releases its regions. Needs no token but metanode tokens (I12). Repeatable with a higher
// `epoch`. Returns EIO, after replaying what is readable, if the ring is damaged.
Task<Status> replay_write_log(const NodeContext& context, InodeCache& inodes, Incarnation writer,
                              Epoch epoch);

}  // namespace gyrefs::fs
