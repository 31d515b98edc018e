#pragma once

#include <map>
#include <string>
#include <vector>

namespace gyrefs::fuse {

struct MountRecord {
  std::string parent_id;
  // "MAJOR:MINOR".
  std::string device;
  // The directory of its file system that the mount shows.
  std::string root;
  std::string path;
  // That of the root directory to which `path` is relative, or empty if it is unknown.
  std::string root_directory_device;
};

// By mount id.
using MountRecords = std::map<std::string, MountRecord>;

struct MountNamespaces {
  std::vector<MountRecords> tables;
  // The kernel has listed every namespace of the machine.
  bool is_complete = false;
};

// Returns the mounts of each other mount namespace, also if it has no process. The result is empty before
// Linux 6.12. Blocks.
MountNamespaces read_mount_namespaces();

}  // namespace gyrefs::fuse
