#pragma once

#include <istream>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

// The mounts in the mount namespace of this process. A device is "MAJOR:MINOR", and is unique while its
// superblock exists.
namespace gyrefs::fuse {

// The source of the empty, read-only tmpfs that protects a mount point without an immutable flag.
constexpr const char* kProtectiveMountSource = "gyrefs-mount-point";

struct MountTableEntry {
  std::string device;
  std::string type;
  bool is_protective = false;

  bool operator==(const MountTableEntry&) const = default;
};

// Returns the topmost mount at the canonical `path`. `table` has the format of /proc/self/mountinfo.
std::optional<MountTableEntry> find_mount(std::istream& table, const std::string& path);
std::optional<MountTableEntry> find_current_mount(const std::string& path);
// Returns the paths at which the root directory of `device` is mounted. Blocks.
Result<std::vector<std::string>> list_root_mount_paths(const std::string& device);
// Returns once that list is empty.
Task<> wait_for_last_unmount(Runtime& runtime, std::string device);
// Returns the device of `path`, or an empty string after an error. Causes no GETATTR.
std::string read_cached_device(const std::string& path);

}  // namespace gyrefs::fuse
