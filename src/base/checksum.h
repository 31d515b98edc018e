#pragma once

#include <isa-l/crc.h>

#include <cstddef>
#include <cstdint>

namespace gyrefs {

// Returns the CRC32C of `size` bytes, continuing from the CRC32C `previous` of earlier bytes.
inline uint32_t compute_crc32c(const void* data, size_t size, uint32_t previous = 0) {
  return ~crc32_iscsi(static_cast<unsigned char*>(const_cast<void*>(data)), static_cast<int>(size),
                      ~previous);
}

}  // namespace gyrefs
