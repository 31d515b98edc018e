#pragma once

#include <cstdint>

namespace gyrefs::block {

// The blocks of a recovery log from this index on hold its snapshot. That of a metadata log has the usage
// totals, which no trim frees, so a block server counts it as permanent bytes.
constexpr uint64_t kFirstLogSnapshotBlock = uint64_t{1} << 62;

}  // namespace gyrefs::block
