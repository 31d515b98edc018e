#pragma once

#include "base/buffer.h"

// A region that disk format 1 has widened may have rows that combine live payloads with ones that were freed
// before the copy, and whose bytes are gone. Those hold filler, in valid sectors. File data may look like
// filler too, so filler only tells a reader to confirm that its extent is live.
namespace gyrefs::space {

// A filler payload has zeros after this.
constexpr std::string_view kFillerPrefix = "GyreFS filler 01";

// Returns true if one of the whole sector `payloads` looks like filler.
bool contains_filler(const Buffer& payloads);

}  // namespace gyrefs::space
