#pragma once

#include <spdlog/logger.h>

#include <string>

#include "base/result.h"

namespace gyrefs::fuse {

inline const std::string kMaxPagesLimitPath = "/proc/sys/fs/fuse/max_pages_limit";

// Makes the kernel deliver a write of `atomic_write_size` bytes as one request to mounts made from now on,
// and returns the max_pages for INIT. Raises the limit in the file `limit_path` if need be, and never lowers
// it.
Result<uint16_t> ensure_max_pages(uint64_t atomic_write_size, spdlog::logger& logger,
                                  const std::string& limit_path = kMaxPagesLimitPath);

}  // namespace gyrefs::fuse
