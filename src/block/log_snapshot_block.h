#pragma once

#include <cstdint>

namespace gyrefs::block {

// The header block of a recovery log holds the start of its snapshot, and the blocks from
// kFirstLogSnapshotBlock on the rest. That of a metadata log has the usage totals, which no trim frees, so a
// block server counts it as permanent bytes.
constexpr uint64_t kLogHeaderBlock = 0;
constexpr uint64_t kFirstLogSnapshotBlock = uint64_t{1} << 62;

}  // namespace gyrefs::block
