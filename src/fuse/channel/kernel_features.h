#pragma once

#include <spdlog/logger.h>

namespace gyrefs::fuse {

// The behaviour of the running kernel that neither its version nor INIT shows.
struct KernelFeatures {
  // An io_uring request on a FOPEN_DIRECT_IO file advances its offset: without and with O_DIRECT.
  bool advances_ring_offset = false;
  bool advances_direct_ring_offset = false;
};

// Tests the kernel on a private FUSE file system that is attached to no directory, and logs the result. That
// needs CAP_SYS_ADMIN and io_uring; without them, all features count as missing. Blocks for milliseconds.
KernelFeatures probe_kernel_features(spdlog::logger& logger);

}  // namespace gyrefs::fuse
