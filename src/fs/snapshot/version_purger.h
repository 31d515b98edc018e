#pragma once

#include "fs/metanode/inode_owner.h"

namespace gyrefs::fs {

// At the metanode: removes the versions of `id` that no snapshot contains, and turns their extents into
// pending frees. It does the same with the block map of a deleted inode. It reads more than the header
// versions only if one of those is such a version, or if the deletion is unfinished.
Task<Status> purge_versions(const NodeContext& context, InodeOwner& owner, InodeId id);

}  // namespace gyrefs::fs
