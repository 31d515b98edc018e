#include "fsck/snapshot_paths.h"

#include <absl/strings/escaping.h>
#include <sys/stat.h>

#include <deque>

#include "fs/snapshot/snapshot_browser.h"

namespace gyrefs::fsck {
namespace {

// Returns the entries that `directory` has in the snapshot `id`.
std::vector<proto::DirectoryRecord> list_snapshot_entries(const CheckedInode& directory,
                                                          cluster::SnapshotId id) {
  std::vector<proto::DirectoryRecord> entries;
  std::ranges::copy_if(directory.entries, std::back_inserter(entries),
                       [&](const proto::DirectoryRecord& entry) { return entry.birth() < id; });
  for (const fs::Version& version : directory.entry_versions) {
    proto::DirectoryRecord entry;
    if (id <= version.birth || id > version.death || !entry.ParseFromString(version.value)) continue;
    entry.set_name(version.key.substr(1));
    entries.push_back(std::move(entry));
  }
  return entries;
}

void add_damaged_paths(const Findings& findings, const cluster::Snapshot& snapshot,
                       std::map<InodeId, std::string>& paths) {
  if (!findings.inodes.contains(snapshot.directory)) return;
  EntryReference top{.directory = snapshot.directory};
  top.entry.set_name(fmt::format("{}/{}", fs::kSnapshotDirectoryName, snapshot.name));
  std::deque<std::pair<InodeId, std::string>> queue{{snapshot.directory, findings.get_path(top)}};
  // Damage can leave a cycle.
  for (std::set<InodeId> visited_ids{snapshot.directory}; !queue.empty(); queue.pop_front()) {
    const auto& [directory, directory_path] = queue.front();
    for (const proto::DirectoryRecord& entry :
         list_snapshot_entries(findings.inodes.at(directory), snapshot.id)) {
      const auto make_path = [&] { return directory_path + '/' + absl::Utf8SafeCEscape(entry.name()); };
      const auto child = findings.inodes.find(entry.inode());
      const bool is_missing = child == findings.inodes.end();
      if (is_missing || child->second.lost_version_birth.value_or(kInfinity) < snapshot.id)
        paths.try_emplace(entry.inode(), make_path());
      if (!is_missing && S_ISDIR(entry.type()) && visited_ids.insert(entry.inode()).second)
        queue.emplace_back(entry.inode(), make_path());
    }
  }
}

}  // namespace

std::map<InodeId, std::string> find_damaged_snapshot_paths(const Findings& findings,
                                                           const cluster::SnapshotList& snapshots) {
  std::map<InodeId, std::string> paths;
  for (const cluster::Snapshot& snapshot : snapshots.entries) {
    if (snapshot.is_ready()) add_damaged_paths(findings, snapshot, paths);
  }
  for (const EntryReference& reference : findings.dangling_entries) paths.erase(reference.entry.inode());
  return paths;
}

}  // namespace gyrefs::fsck
