#pragma once

#include <cstdint>

#include "block/log_snapshot_block.h"

namespace gyrefs::storage {

// The block indexes of a log ring. Only the header and the loss stamp are written twice.
constexpr uint64_t kLogHeaderBlock = block::kLogHeaderBlock;
constexpr uint64_t kFirstRecordBlock = 1;
constexpr uint64_t kFirstSnapshotBlock = block::kFirstLogSnapshotBlock;
// Its version counter is the total loss count of the replica set after which the ring is complete.
constexpr uint64_t kLossStampBlock = kFirstSnapshotBlock - 1;

}  // namespace gyrefs::storage
