#pragma once

#include "space/region_table_format.h"

namespace gyrefs::space {

// For fsck. Describes each closed region without live bytes, each shard on a removed disk or in the failure
// group of another, each disk with more live rows than sectors, each pending trim of live rows, and each
// index entry or counter that does not follow from the regions.
std::vector<std::string> check_region_table(const DiskTable& disks, const RegionTableContents& table);

}  // namespace gyrefs::space
