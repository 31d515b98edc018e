#include "space/filler_payload.h"

#include <algorithm>

#include "space/region_layout.h"

namespace gyrefs::space {
namespace {

constexpr std::string_view kFillerPrefix = "GyreFS filler 01";

}  // namespace

Buffer make_filler(uint64_t size) {
  Buffer payloads = Buffer::allocate_zeroed(size);
  for (uint64_t offset = 0; offset < size; offset += kSectorPayloadSize) {
    std::ranges::copy(kFillerPrefix, payloads.data() + offset);
  }
  return payloads;
}

bool contains_filler(const Buffer& payloads) {
  for (uint64_t offset = 0; offset < payloads.size(); offset += kSectorPayloadSize) {
    if (payloads.get_view().substr(offset).starts_with(kFillerPrefix)) return true;
  }
  return false;
}

}  // namespace gyrefs::space
