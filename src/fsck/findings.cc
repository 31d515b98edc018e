#include "fsck/findings.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

namespace gyrefs::fsck {

std::string DamagedFile::describe() const {
  if (kind == Kind::kLostContents) return path + ": the contents are lost or incomplete";
  if (kind == Kind::kLostInode) return path + ": the inode is lost";
  if (kind == Kind::kSuspect) return path + ": the last changes may be lost";
  if (kind == Kind::kLostInSnapshot) return path + ": data in a snapshot is lost";
  std::string text = path + ": lost bytes";
  for (const Range& range : ranges) text += fmt::format(" [{}, {})", range.begin, range.end);
  return text;
}

void Findings::add_problem(InodeId id, std::string_view problem) {
  report.problems.push_back(fmt::format("inode {}: {}", id, problem));
}

std::string Findings::get_path(InodeId id) const {
  std::string path;
  for (auto inode = inodes.find(id); inode != inodes.end() && inode->second.directory != 0;
       inode = inodes.find(id)) {
    path.insert(0, "/" + absl::Utf8SafeCEscape(inode->second.name));
    id = inode->second.directory;
  }
  if (id != kRootInode) return fmt::format("#{}{}", id, path);
  return path.empty() ? "/" : path;
}

std::string Findings::get_path(const EntryReference& reference) const {
  return (reference.directory == kRootInode ? "" : get_path(reference.directory)) + "/" +
         absl::Utf8SafeCEscape(reference.entry.name());
}

}  // namespace gyrefs::fsck
