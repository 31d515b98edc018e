#pragma once

#include <set>
#include <string>

#include "fuse/caller/caller_thread.h"

// The kernel drops a cached entry whose revalidation fails or gives another node id, and detaches every mount
// at or below that entry, in all mount namespaces. No request reports such a mount, so it is found in /proc.
namespace gyrefs::fuse {

// The mount points in one file system.
struct MountPaths {
  // Relative to its root.
  std::set<std::string> complete_paths;
  // Relative to the root directory of a process after a chroot, which may be in this file system.
  std::set<std::string> partial_paths;
};

bool has_component(const std::set<std::string>& paths, const std::string& name);

// Returns the mount points in the file system `device` ("MAJOR:MINOR"), from the mount table of each process
// in /proc, and from the other mount namespaces if the kernel lists them. Blocks.
Result<MountPaths> read_mount_paths(const std::string& device, const CallerThread& observer);

}  // namespace gyrefs::fuse
