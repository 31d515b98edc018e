#include "fuse/channel/process_paths.h"

#include <absl/strings/str_cat.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "fuse/channel/mount_point.h"
#include "runtime/linux/descriptor_table.h"

namespace gyrefs::fuse {

std::vector<std::string> list_paths_through_processes(const std::string& device) {
  std::vector<std::string> paths;
  std::vector<std::string> working_directories;
  std::set<std::filesystem::path> searched_namespaces;
  for (const int process_id : list_numbered_entries("/proc").value_or(std::vector<int>())) {
    const std::string directory = absl::StrCat("/proc/", process_id);
    if (read_cached_device(directory + "/cwd") == device) working_directories.push_back(directory + "/cwd");
    std::error_code error;
    const std::filesystem::path namespace_name = std::filesystem::read_symlink(directory + "/ns/mnt", error);
    if (error || !searched_namespaces.insert(namespace_name).second) continue;
    std::ifstream table(directory + "/mountinfo");
    for (const std::string& path : list_mount_paths(table, device, /*includes_subtrees=*/true))
      paths.push_back(absl::StrCat(directory, "/root", path));
  }
  paths.insert(paths.end(), working_directories.begin(), working_directories.end());
  return paths;
}

}  // namespace gyrefs::fuse
