#include "space/filler_payload.h"

#include "space/region_layout.h"

namespace gyrefs::space {

bool contains_filler(const Buffer& payloads) {
  for (uint64_t offset = 0; offset < payloads.size(); offset += kSectorPayloadSize) {
    if (payloads.get_view().substr(offset).starts_with(kFillerPrefix)) return true;
  }
  return false;
}

}  // namespace gyrefs::space
