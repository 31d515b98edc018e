#pragma once

#include "block/client/block_client.h"
#include "space/region_table_format.h"

// Read-only checks for fsck, on the result of parse_region_table.
// Each returns one description for each problem.
namespace gyrefs::space {

struct RegionCheck {
  std::vector<std::string> problems;
  // The bytes of the rows that have too few valid sectors, even if all unreachable ones are valid.
  RangeSet lost_row_bytes;
  // The part of them whose own sectors are invalid.
  RangeSet unreadable_bytes;
};

// Verifies the checksum, the identity and the parity of every sector of the live rows. The live bytes of an
// open region include unwritten ones, so the caller first restricts them to those that files refer to.
Task<RegionCheck> check_region_data(Runtime& runtime, block::BlockClient& blocks, Region region);

}  // namespace gyrefs::space
