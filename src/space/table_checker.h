#pragma once

#include "space/region_table_format.h"

namespace gyrefs::space {

// Checks for fsck. Each returns one description for each problem.

// Finds what a salvage repairs: closed regions without live bytes, pending trims of live rows, and index
// entries and counters that do not follow from the regions.
std::vector<std::string> check_table_consistency(const RegionTableContents& table);
// Finds shards on removed disks or in the failure group of another, and disks with more live rows than
// sectors.
std::vector<std::string> check_table_placement(const DiskTable& disks, uint32_t fault_tolerance,
                                               const RegionTableContents& table);

}  // namespace gyrefs::space
