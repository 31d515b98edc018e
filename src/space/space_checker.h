#pragma once

#include "block/client/block_client.h"
#include "space/region_table_format.h"

// Read-only checks for fsck, on the result of parse_region_table.
// Each returns one description for each problem.
namespace gyrefs::space {

// Verifies the checksum, the identity and the parity of every sector of the live rows. The live bytes of an
// open region include unwritten ones, so the caller first restricts them to those that files refer to.
Task<std::vector<std::string>> check_region_data(Runtime& runtime, block::BlockClient& blocks, Region region);

}  // namespace gyrefs::space
