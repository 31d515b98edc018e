#pragma once

#include "fs/node_instance.h"
#include "fsck/findings.h"

namespace gyrefs::fsck {

// Replaces `ranges` of the mapping `version` of the inode `id`, and frees their extents. With `read_extent`,
// their bytes are copied into the inode's object. Without it, they become lost.
Task<Status> replace_version_ranges(
    fs::NodeInstance& node, InodeId id, fs::Version version, std::vector<Range> ranges,
    std::function<Task<Result<BufferList>>(space::Extent)> read_extent = nullptr);

}  // namespace gyrefs::fsck
