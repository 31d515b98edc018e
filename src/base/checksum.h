#pragma once

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace gyrefs::inline base {

// Returns the CRC32C of `size` bytes, continuing from the CRC32C `previous` of earlier bytes.
inline uint32_t compute_crc32c(const void* data, size_t size, uint32_t previous = 0) {
  return ~crc32_iscsi(static_cast<unsigned char*>(const_cast<void*>(data)), static_cast<int>(size),
                      ~previous);
}

// Returns the CRC-64 (ECMA) of `size` bytes, continuing from the CRC-64 `previous` of earlier bytes.
inline uint64_t compute_crc64(const void* data, size_t size, uint64_t previous = 0) {
  return crc64_ecma_refl(previous, static_cast<const unsigned char*>(data), size);
}

// A sector of file data ends with the little-endian CRC32C of its other bytes, which continues from a seed.
constexpr size_t kSectorChecksumOffset = kSectorSize - sizeof(uint32_t);

inline void write_sector_checksum(uint8_t* sector, uint32_t seed) {
  boost::endian::store_little_u32(sector + kSectorChecksumOffset,
                                  compute_crc32c(sector, kSectorChecksumOffset, seed));
}

// Returns the one seed with which `sector` is valid, by running the CRC backwards.
inline uint32_t compute_sector_seed(const uint8_t* sector) {
  constexpr uint32_t kReflectedPolynomial = 0x82f63b78;
  uint32_t state = ~boost::endian::load_little_u32(sector + kSectorChecksumOffset);
  for (size_t offset = kSectorChecksumOffset; offset-- > 0; state ^= sector[offset]) {
    for (int bit = 0; bit < 8; ++bit)
      state = state >> 31 != 0 ? (state ^ kReflectedPolynomial) << 1 | 1 : state << 1;
  }
  return ~state;
}

inline bool has_valid_sector_checksum(const uint8_t* sector, uint32_t seed) {
  return boost::endian::load_little_u32(sector + kSectorChecksumOffset) ==
         compute_crc32c(sector, kSectorChecksumOffset, seed);
}

}  // namespace gyrefs::inline base
