#pragma once

#include "fs/node_instance.h"
#include "fsck/findings.h"

// Replaces the damaged extents of mappings that a snapshot contains. Each keeps its birth, so the file and
// its snapshots still share one copy.
namespace gyrefs::fsck {

using ExtentReader = std::function<Task<Result<BufferList>>(space::Extent)>;

// Replaces the ascending `ranges` of the mapping `version` of the inode `id`, and frees their extents. With
// `read_extent`, their bytes are copied. Without it, they become lost.
Task<Status> replace_version_ranges(fs::NodeInstance& node, InodeId id, fs::Version version,
                                    std::vector<Range> ranges, ExtentReader read_extent = nullptr);
// Copies the ascending `ranges` of the block map of the inode `id`, which may be deleted, and frees their
// extents.
Task<Status> copy_shared_ranges(fs::NodeInstance& node, InodeId id, std::vector<Range> ranges,
                                ExtentReader read_extent);

}  // namespace gyrefs::fsck
