#pragma once

#include <memory>

#include "space/packed_ranges.h"

namespace gyrefs::space {

// Returns a packing within PackedRanges::kMaxEncodedSize that includes `live_bytes`, and few other bytes of
// their superset `readable_bytes`. Returns null if even `readable_bytes` exceed that size.
std::shared_ptr<const PackedRanges> make_bounded_packing(const RangeSet& live_bytes,
                                                         const RangeSet& readable_bytes);

}  // namespace gyrefs::space
