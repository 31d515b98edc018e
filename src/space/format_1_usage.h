#pragma once

#include "base/result.h"
#include "block/sector_usage.h"
#include "runtime/environment.h"
#include "runtime/task.h"

namespace gyrefs::space {

// The block::SectorUsageReader of a block server. Derives the usage from the stored region table and its
// unreplayed changes. Fails if these are damaged, or if a checkpoint of the table intervenes.
// See docs/disk-format.md.
Task<Result<block::SectorUsage>> read_format_1_usage(Environment environment, size_t config_index);

}  // namespace gyrefs::space
