#pragma once

#include "block/client/block_client.h"
#include "space/server/region_table.h"

// What repair and widening have in common.
namespace gyrefs::space {

// The rows that they, and fsck, read at once.
constexpr uint64_t kRowsPerBatch = 256;

// Called after a batch that began at `start_time`. While nodes are writing, it sleeps for the duration of the
// batch, so that a copy uses the disks for at most half of the time.
inline Task<> throttle_copy(Runtime& runtime, const RegionTable& table, TimePoint start_time) {
  if (!table.get_open_regions().empty()) co_await runtime.sleep_for(runtime.get_time() - start_time);
}

// Unpins `sectors` of `disk` once no failed write of `blocks` can reach them (I3).
inline Task<> unpin_after_drain(block::BlockClient& blocks, RegionTable& table, DiskId disk, Range sectors) {
  co_await blocks.drain_writes(disk);
  table.get_disk_space(disk).unpin(sectors);
}

}  // namespace gyrefs::space
