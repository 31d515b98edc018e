#pragma once

#include <cstring>
#include <span>

#include "fs/file_system.h"
#include "fuse/channel/request.h"

// Conversions between the structures of the kernel and those of FileSystem.
namespace gyrefs::fuse {

// All cache timeouts are zero.
fuse_attr_out encode_attributes(const fs::Attributes& attributes);
fuse_entry_out encode_entry(uint64_t node_id, const fs::Attributes& attributes);
// Encodes as many of `entries` as fit into `max_size` bytes.
std::string encode_directory_entries(std::span<const fs::DirectoryEntry> entries, size_t max_size);
fuse_lk_out encode_lock(const std::optional<token::FileLock>& lock);

// The first buffer of `reply` holds a `Structure`.
template <typename Structure>
Structure decode_reply(const BufferList& reply) {
  Structure structure{};
  std::memcpy(&structure, reply.front().data(), sizeof(structure));
  return structure;
}
// `reply` holds the result of encode_entry.
uint64_t decode_entry_node_id(const BufferList& reply);
fs::AttributeChanges decode_attribute_changes(const fuse_setattr_in& input);
token::FileLock decode_lock(InodeId inode, const fuse_lk_in& input);

// The reply to GETXATTR or LISTXATTR with a buffer of `capacity` bytes. A capacity of 0 asks for the size.
Reply make_sized_reply(std::string_view value, uint32_t capacity);

}  // namespace gyrefs::fuse
