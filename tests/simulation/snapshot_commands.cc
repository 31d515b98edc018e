#include "simulation/snapshot_commands.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "fs/snapshot/snapshot_admin.h"

namespace gyrefs {
namespace {

size_t hash_text(std::string_view text) { return std::hash<std::string_view>()(text); }

Task<Result<size_t>> hash_file(fs::FileSystem& file_system, InodeId inode) {
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, co_await file_system.open(inode));
  const Result<BufferList> data = co_await file_system.read(file, 0, 64 * kMiB);
  CO_RETURN_IF_ERROR(co_await file_system.close(file));
  if (!data.ok()) co_return data.status();
  co_return hash_text(concatenate_buffers(*data).get_view());
}

Task<Status> add_tree_state(fs::FileSystem& file_system, fs::Attributes attributes, std::string path,
                            TreeState& state) {
  const InodeId inode = attributes.inode;
  std::string& text = state[path] =
      fmt::format("mode {:o}, {} links, {} bytes", attributes.mode, attributes.link_count, attributes.size);
  CO_ASSIGN_OR_RETURN(const auto names, co_await file_system.list_extended_attributes(inode));
  for (const std::string& name : names) {
    CO_ASSIGN_OR_RETURN(const std::string value, co_await file_system.get_extended_attribute(inode, name));
    text += fmt::format(", {} {:x}", name, hash_text(value));
  }
  if (S_ISREG(attributes.mode)) {
    CO_ASSIGN_OR_RETURN(const size_t hash, co_await hash_file(file_system, inode));
    text += fmt::format(", contents {:x}", hash);
  } else if (S_ISLNK(attributes.mode)) {
    CO_ASSIGN_OR_RETURN(const std::string target, co_await file_system.read_symlink(inode));
    text += ", target " + target;
  }
  for (uint64_t cookie = fs::kParentCookie; S_ISDIR(attributes.mode);) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await file_system.read_directory(inode, cookie, 3));
    if (entries.empty()) break;
    for (const fs::DirectoryEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const fs::Attributes child, co_await file_system.lookup(inode, entry.name));
      if (child.inode != entry.inode || (S_ISDIR(child.mode) && child.parent != inode))
        text += ", inconsistent entry " + entry.name;
      CO_RETURN_IF_ERROR(co_await add_tree_state(file_system, child, path + '/' + entry.name, state));
    }
    cookie = entries.back().cookie;
  }
  co_return Status();
}

}  // namespace

Task<Status> create_snapshot(fs::FileSystem& file_system, InodeId directory, std::string name,
                             uint64_t request_index) {
  proto::CreateSnapshotRequest request;
  request.set_directory(directory);
  request.set_request_id(hash_text(name) + request_index);
  request.set_name(std::move(name));
  return file_system.get_snapshot_admin().create_snapshot(std::move(request));
}

Task<Status> delete_snapshot(fs::FileSystem& file_system, std::string name) {
  for (const cluster::Snapshot& snapshot : file_system.get_snapshot_admin().list_snapshots()) {
    proto::DeleteSnapshotRequest request;
    request.set_id(snapshot.id);
    if (snapshot.name == name)
      CO_RETURN_IF_ERROR(co_await file_system.get_snapshot_admin().delete_snapshot(request));
  }
  co_return Status();
}

Task<Result<InodeId>> resolve_path(fs::FileSystem& file_system, InodeId directory, std::string path) {
  const std::vector<std::string> names = absl::StrSplit(path, '/');
  for (const std::string& name : names) {
    if (name == ".") continue;
    CO_ASSIGN_OR_RETURN(const fs::Attributes attributes, co_await file_system.lookup(directory, name));
    directory = attributes.inode;
  }
  co_return directory;
}

Task<Result<TreeState>> read_tree_state(fs::FileSystem& file_system, InodeId directory) {
  TreeState state;
  CO_ASSIGN_OR_RETURN(const fs::Attributes attributes, co_await file_system.get_attributes(directory));
  CO_RETURN_IF_ERROR(co_await add_tree_state(file_system, attributes, ".", state));
  co_return state;
}

}  // namespace gyrefs
