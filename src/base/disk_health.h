#pragma once

#include <array>
#include <cstdint>

namespace gyrefs::inline base {

// The states of a disk, from the best to the worst.
enum class DiskHealth : uint8_t {
  kHealthy,
  // It is much slower than the other disks, so it is used only where none of them can replace it.
  kSlow,
  // Its block server runs, but the disk does not complete its I/O in time. It is out of service.
  kHung,
  // Its block server does not answer.
  kDown,
};

// Indexed by the enumerators, for logs and metrics.
constexpr std::array kDiskHealthNames{"healthy", "slow", "hung", "down"};

}  // namespace gyrefs::inline base
