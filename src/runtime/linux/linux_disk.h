#pragma once

#include <memory>
#include <string>

#include "runtime/disk.h"
#include "runtime/linux/linux_runtime.h"

namespace gyrefs::inline runtime {

// Creates the directory `path` and its missing ancestors, durably.
Status create_directories_durably(const std::string& path);

// Creates a zeroed file with `size` bytes preallocated, durably. Fails with EEXIST if `path` exists.
// `size` is a positive multiple of kSectorSize.
Status create_disk_file(const std::string& path, uint64_t size);
// Preallocates the first `size` bytes of an existing file, durably. Its contents stay.
Status extend_disk_file(const std::string& path, uint64_t size);

// Opens a disk file or block device, and locks it until the Disk is destroyed. Fails with EBUSY if it is
// already open. Every error message names `path`.
Result<std::unique_ptr<Disk>> open_disk(LinuxRuntime& runtime, const std::string& path, bool use_direct_io);

}  // namespace gyrefs::inline runtime
