#pragma once

#include <map>

#include "fs/file_system.h"

// The equivalents of `gyrefs snapshot`, and a reader of whole trees.
namespace gyrefs {

// Calls with an equal `name` and `request_index` count as repetitions of one request.
Task<Status> create_snapshot(fs::FileSystem& file_system, InodeId directory, std::string name,
                             uint64_t request_index = 0);
// Does not wait for the purge. Succeeds if there is no such snapshot.
Task<Status> delete_snapshot(fs::FileSystem& file_system, std::string name);
// Returns the inode at `path`, which is relative to `directory`.
Task<Result<InodeId>> resolve_path(fs::FileSystem& file_system, InodeId directory, std::string path);

// For each path in a tree, a text with its attributes, extended attributes and a hash of its contents.
using TreeState = std::map<std::string, std::string>;
// The paths start with ".". It omits the times, which a stat may advance.
Task<Result<TreeState>> read_tree_state(fs::FileSystem& file_system, InodeId directory);

}  // namespace gyrefs
