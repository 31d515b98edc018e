#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/check.h"

namespace gyrefs::inline base {

// Returns 8 bytes whose lexicographic order is the numeric order of `value`.
inline std::string encode_key_number(uint64_t value) {
  std::string bytes(sizeof value, '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes.data()), value);
  return bytes;
}

inline uint64_t decode_key_number(std::string_view key, size_t offset) {
  GYREFS_CHECK(offset + sizeof(uint64_t) <= key.size());
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data() + offset));
}

}  // namespace gyrefs::inline base
