#pragma once

#include <string>
#include <vector>

namespace gyrefs::fuse {

// Returns paths below /proc that lead into the file system `device`, which is "MAJOR:MINOR", through other
// processes: first the mounts in their namespaces, and then their working directories. They reach a mount
// that has left the caller's namespace. A path may be outdated. Sends no request to a FUSE daemon. Blocks.
std::vector<std::string> list_paths_through_processes(const std::string& device);

}  // namespace gyrefs::fuse
