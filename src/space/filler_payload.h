#pragma once

#include "base/buffer.h"

// A row of a widened region may combine live payloads with ones that were freed before the copy, and whose
// bytes are gone. Those hold filler, in valid sectors. File data may look like filler too, so filler only
// tells a reader to confirm that its extent is live.
namespace gyrefs::space {

// `size` is a multiple of kSectorPayloadSize.
Buffer make_filler(uint64_t size);
// Returns true if one of the whole sector `payloads` looks like filler.
bool contains_filler(const Buffer& payloads);

}  // namespace gyrefs::space
