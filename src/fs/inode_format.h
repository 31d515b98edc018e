#pragma once

#include <string>

#include "base/key_encoding.h"
#include "base/range.h"
#include "base/result.h"
#include "fs/credentials.h"
#include "fs/file_time.h"
#include "fs/types.h"
#include "proto/fs_format.pb.h"
#include "proto/size.pb.h"

namespace gyrefs::fs {

// The first byte of each key in an inode's object.
enum class KeyPrefix : char {
  kAttributeBirth = 'B',     // + name -> StoredVersion without a value
  kCookie = 'C',             // + cookie -> DirectoryRecord, in listing order
  kName = 'D',               // + name -> DirectoryRecord without the name
  kPendingFrees = 'F',       // + counter -> PendingFrees
  kHeader = 'H',             // Only within the key of a version
  kMapping = 'M',            // + end offset -> FileMapping
  kPreallocation = 'P',      // + end offset -> FileMapping
  kRegistration = 'R',       // + death + inode -> VersionRegistration, in the root directory
  kSender = 'S',             // + incarnation -> SenderState
  kVersion = 'V',            // + key + 0 + death -> StoredVersion
  kExtendedAttribute = 'X',  // + name -> value
};

// The cookies of "." and "..". Stored entries have higher ones.
constexpr uint64_t kSelfCookie = 1;
constexpr uint64_t kParentCookie = 2;

inline std::string make_key(KeyPrefix prefix, const std::string& suffix = {}) {
  return static_cast<char>(prefix) + suffix;
}
inline std::string make_key(KeyPrefix prefix, uint64_t number) {
  return make_key(prefix, encode_key_number(number));
}
// Returns the first key after all keys with `prefix`.
inline std::string make_end_key(KeyPrefix prefix) {
  return {static_cast<char>(static_cast<char>(prefix) + 1)};
}

template <typename Message>
Result<Message> parse_stored(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    return make_error(EIO, "malformed stored " + message.GetTypeName());
  return message;
}

// The header of an inode's object. parse_inode fails with EIO if it is malformed.
std::string serialize_inode(proto::Inode record);
Result<proto::Inode> parse_inode(std::string_view header);
// Returns the offset from which the stored mappings and preallocations await their removal, or kInfinity.
uint64_t get_truncation_offset(const proto::Inode& record);

// Fails with EIO unless `value` is a non-empty extent or inline range that ends at the offset in `key`.
Result<proto::FileMapping> parse_block_map_entry(std::string_view key, std::string_view value);

Attributes make_attributes(InodeId inode, const proto::Inode& record);
// Returns true if the inode is deleted, but its object stays for its versions.
inline bool is_retained(const proto::Inode& record) { return record.is_deleted() && record.has_versions(); }
void set_permissions(proto::Inode& record, const Permissions& permissions);
// Counts the blocks of kSeekBlockSize bytes that `range` overlaps.
uint64_t count_touched_blocks(Range range);
// Adds the mappings of dirty writes to a copy of the record that is not stored.
void add_dirty_allocation(proto::Inode& record, const proto::DirtyState& dirty);

FileTime get_change_time(const proto::Inode& record);
// Returns the time for a change that the metanode executes, which is above the change time of `record`.
FileTime get_next_time(const proto::Inode& record, ClockReading clock);
// Advances the change time to `time`.
void record_change(proto::Inode& record, FileTime time);
void record_change(proto::Inode& record, ClockReading clock);
// Applies the size and time of a change of the contents. A default `time` leaves the times unchanged.
void record_modification(proto::Inode& record, FileTime time, uint64_t minimum_size = 0);

}  // namespace gyrefs::fs
