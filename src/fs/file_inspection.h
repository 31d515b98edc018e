#pragma once

#include <optional>

#include "fs/mapping.h"
#include "space/region_layout.h"
#include "token/waiter_list.h"

namespace gyrefs::fs {

// What `gyrefs inspect` shows about one inode.
struct FileInspection {
  static constexpr size_t kMaxMappingCount = 32;

  // Names the members and disks below.
  cluster::ClusterView view;
  std::vector<token::HolderDescription> holders;
  // The committed block map of a regular file, from the requested offset on.
  std::vector<Mapping> mappings;
  // Where the block map continues, if it has more than kMaxMappingCount mappings.
  std::optional<uint64_t> next_offset;
  // For the regions of `mappings`, except those that were freed meanwhile.
  std::map<RegionId, space::RegionLayout> layouts;
};

}  // namespace gyrefs::fs
