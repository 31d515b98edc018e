#include "fuse/entries/mount_search.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <set>
#include <sstream>

#include "fuse/channel/mount_table.h"
#include "fuse/entries/mount_namespaces.h"
#include "runtime/linux/descriptor_table.h"

namespace gyrefs::fuse {
namespace {

MountRecords parse_mount_records(std::istream& table, const std::string& root_directory_device) {
  MountRecords records;
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 5) continue;
    MountRecord record{
        .parent_id = fields[1], .device = fields[2], .root_directory_device = root_directory_device};
    if (absl::CUnescape(fields[3], &record.root) && absl::CUnescape(fields[4], &record.path))
      records.emplace(fields[0], std::move(record));
  }
  return records;
}

// Returns an empty string if the daemon may not read the link.
std::string read_link(const std::string& path) {
  std::error_code error;
  return std::filesystem::read_symlink(path, error).string();
}

// Returns an empty string if the daemon may not follow the link. Sends no request to a FUSE daemon.
std::string read_root_directory_device(int process_id) {
  return read_cached_device(absl::StrCat("/proc/", process_id, "/root"));
}

Result<std::vector<MountRecords>> read_process_tables(const std::vector<int>& process_ids,
                                                      const CallerThread& observer) {
  std::vector<MountRecords> tables;
  // Processes with one mount namespace and one root directory have one table.
  std::set<std::pair<std::string, std::string>> searched_keys;
  std::set<std::string> searched_namespaces;
  std::set<std::string> table_texts;
  for (const int process_id : process_ids) {
    const std::string namespace_name = read_link(absl::StrCat("/proc/", process_id, "/ns/mnt"));
    if (searched_namespaces.contains(namespace_name)) continue;
    const std::string root = read_link(absl::StrCat("/proc/", process_id, "/root"));
    if (searched_keys.contains({namespace_name, root})) continue;
    const Result<std::string> text = observer.get_other_thread(process_id).read_file("mountinfo");
    if (has_error(text, ECANCELED)) return text.status();
    // The process has ended.
    if (!text.ok() || text->empty()) continue;
    if (table_texts.insert(*text).second) {
      std::istringstream table(*text);
      tables.push_back(parse_mount_records(table, read_root_directory_device(process_id)));
    }
    if (namespace_name.empty() || root.empty()) continue;
    searched_keys.emplace(namespace_name, root);
    if (root == "/") searched_namespaces.insert(namespace_name);
  }
  return tables;
}

MountPaths collect_mount_paths(const std::vector<MountRecords>& tables, const std::string& device) {
  MountPaths paths;
  std::set<std::string> resolved_ids;
  for (const MountRecords& records : tables) {
    for (const auto& [id, record] : records) {
      // The table of a process omits the mount that contains its root directory after a chroot.
      const auto entry = records.find(record.parent_id);
      if (entry == records.end()) continue;
      resolved_ids.insert(id);
      const MountRecord& parent = entry->second;
      if (parent.device != device) continue;
      paths.complete_paths.insert(absl::StrCat(
          parent.root, "/", record.path.substr(std::min(parent.path.size(), record.path.size()))));
    }
  }
  for (const MountRecords& records : tables) {
    for (const auto& [id, record] : records) {
      if (!record.root_directory_device.empty() && record.root_directory_device != device) continue;
      if (!resolved_ids.contains(id)) paths.partial_paths.insert(record.path);
    }
  }
  return paths;
}

}  // namespace

bool has_component(const std::set<std::string>& paths, const std::string& name) {
  return std::ranges::any_of(paths, [&](const std::string& path) {
    return absl::StrContains(absl::StrCat("/", path, "/"), absl::StrCat("/", name, "/"));
  });
}

Result<MountPaths> read_mount_paths(const std::string& device, const CallerThread& observer) {
  // A descriptor, or a mount of its file in /proc, keeps a namespace without a process alive.
  MountNamespaces namespaces = read_mount_namespaces();
  // A rename can wait for this search, so it avoids a pass over all processes if it can.
  std::vector<int> process_ids{1};
  if (!namespaces.is_complete || !absl::SimpleAtoi(read_link("/proc/self"), &process_ids.emplace_back())) {
    ASSIGN_OR_RETURN(process_ids, list_numbered_entries("/proc"));
  }
  ASSIGN_OR_RETURN(std::vector<MountRecords> tables, read_process_tables(process_ids, observer));
  std::ranges::move(namespaces.tables, std::back_inserter(tables));
  return collect_mount_paths(tables, device);
}

}  // namespace gyrefs::fuse
