#include "fs/inode_format.h"

#include <algorithm>

#include "base/range.h"

namespace gyrefs::fs {
namespace {

// The order of Inode.packed_fields. The allocated bytes are stored as their exclusive or with the size, and
// the access and change times as theirs with the modification time, which clears the high bits that they
// share.
enum PackedField : uint8_t {
  kMode,
  kUserId,
  kGroupId,
  kLinkCount,
  kSize,
  kAllocatedBytes,
  kModificationTime,
  kAccessTime,
  kChangeTime,
  kContentEpoch,
  kPackedFieldCount,
};

// Returns an upper bound of the blocks of kSeekBlockSize bytes that contain data.
uint64_t get_max_data_block_count(const proto::Inode& record) {
  return record.has_touched_block_count() ? record.touched_block_count() : record.allocated_bytes();
}

proto::Inode add_truncation_offset(proto::Inode record) {
  if (record.is_truncating() && !record.is_deleted() && !record.has_truncation_offset())
    record.set_truncation_offset(record.size());
  return record;
}

}  // namespace

std::string serialize_inode(proto::Inode record) {
  auto& fields = *record.mutable_packed_fields();
  fields.Resize(kPackedFieldCount, 0);
  fields[kMode] = record.mode();
  fields[kUserId] = record.user_id();
  fields[kGroupId] = record.group_id();
  fields[kLinkCount] = record.link_count();
  fields[kSize] = record.size();
  fields[kAllocatedBytes] = record.allocated_bytes() ^ record.size();
  fields[kModificationTime] = record.modification_time();
  fields[kAccessTime] = record.access_time() ^ record.modification_time();
  fields[kChangeTime] = record.change_time() ^ record.modification_time();
  fields[kContentEpoch] = record.content_epoch();
  set_permissions(record, {.mode = 0, .user_id = 0, .group_id = 0, .access_acl = record.access_acl()});
  record.clear_link_count();
  record.clear_size();
  record.clear_allocated_bytes();
  record.clear_modification_time();
  record.clear_access_time();
  record.clear_change_time();
  record.clear_content_epoch();
  return record.SerializeAsString();
}

Result<proto::Inode> parse_inode(std::string_view header) {
  ASSIGN_OR_RETURN(auto record, parse_stored<proto::Inode>(header));
  const auto& fields = record.packed_fields();
  // Disk format 1 packs no field.
  if (fields.empty()) return add_truncation_offset(std::move(record));
  if (fields.size() != kPackedFieldCount)
    return make_error(EIO, "a stored inode has " + std::to_string(fields.size()) + " packed fields");
  record.set_mode(fields[kMode]);
  record.set_user_id(fields[kUserId]);
  record.set_group_id(fields[kGroupId]);
  record.set_link_count(fields[kLinkCount]);
  record.set_size(fields[kSize]);
  record.set_allocated_bytes(fields[kAllocatedBytes] ^ fields[kSize]);
  record.set_modification_time(static_cast<WallTime>(fields[kModificationTime]));
  record.set_access_time(static_cast<WallTime>(fields[kAccessTime] ^ fields[kModificationTime]));
  record.set_change_time(static_cast<WallTime>(fields[kChangeTime] ^ fields[kModificationTime]));
  record.set_content_epoch(fields[kContentEpoch]);
  record.clear_packed_fields();
  return add_truncation_offset(std::move(record));
}

uint64_t get_truncation_offset(const proto::Inode& record) {
  return record.is_truncating() && !record.is_deleted() ? record.truncation_offset() : kInfinity;
}

Result<proto::FileMapping> parse_block_map_entry(std::string_view key, std::string_view value) {
  ASSIGN_OR_RETURN(auto mapping, parse_stored<proto::FileMapping>(value));
  // Format 1 also stores the offset, which follows from the key.
  if (mapping.offset() == 0 && key.size() == 1 + sizeof(uint64_t))
    mapping.set_offset(decode_key_number(key, 1) - mapping.length());
  const Range range{mapping.offset(), mapping.offset() + mapping.length()};
  if (range.is_empty() || key.empty() || key.substr(1) != encode_key_number(range.end) ||
      (!mapping.has_region() && mapping.data().size() != mapping.length())) {
    return make_error(EIO, "malformed block map entry at offset " + std::to_string(range.begin));
  }
  return mapping;
}

Attributes make_attributes(InodeId inode, const proto::Inode& record) {
  return {.inode = inode,
          .mode = record.mode(),
          .user_id = record.user_id(),
          .group_id = record.group_id(),
          .link_count = record.link_count(),
          .device = record.device(),
          .size = record.size(),
          .allocated_bytes = std::min(record.allocated_bytes(), record.size()) + record.preallocated_bytes(),
          .has_hole = get_max_data_block_count(record) < record.size() / kSeekBlockSize,
          .access_time = record.access_time(),
          .modification_time = record.modification_time(),
          .change_time = record.change_time(),
          .content_time = record.replaced_time() != 0 ? record.replaced_time() : record.modification_time(),
          .generation = record.generation(),
          .permission_version = record.permission_version(),
          .parent = record.parent(),
          .project = record.project(),
          .is_buffered = record.is_buffered(),
          .access_acl = record.access_acl(),
          .default_acl = record.default_acl()};
}

void set_permissions(proto::Inode& record, const Permissions& permissions) {
  record.set_mode(permissions.mode);
  record.set_user_id(permissions.user_id);
  record.set_group_id(permissions.group_id);
  record.set_access_acl(permissions.access_acl);
}

uint64_t count_touched_blocks(Range range) {
  return divide_rounding_up(range.end, kSeekBlockSize) - range.begin / kSeekBlockSize;
}

void add_dirty_allocation(proto::Inode& record, const proto::DirtyState& dirty) {
  record.set_touched_block_count(get_max_data_block_count(record) + dirty.touched_block_count());
  record.set_allocated_bytes(record.allocated_bytes() + dirty.byte_count());
}

FileTime get_change_time(const proto::Inode& record) {
  return {record.change_step_count(), record.change_time()};
}

FileTime get_next_time(const proto::Inode& record, ClockReading clock) {
  return get_change_time(record).get_successor().advance_to(clock);
}

void record_change(proto::Inode& record, FileTime time) {
  if (time < get_change_time(record)) return;
  record.set_change_step_count(time.step_count);
  record.set_change_time(time.wall_time);
}

void record_change(proto::Inode& record, ClockReading clock) {
  record_change(record, get_change_time(record).advance_to(clock));
}

void record_modification(proto::Inode& record, FileTime time, uint64_t minimum_size) {
  record.set_size(std::max(record.size(), minimum_size));
  if (time == FileTime()) return;
  const uint64_t step_count = record.modification_step_count();
  if (record.has_explicit_time())
    time = std::max(time, FileTime{step_count, record.explicit_change_time()}.get_successor());
  if (record.has_explicit_time() || FileTime{step_count, record.modification_time()} < time) {
    record.set_modification_step_count(time.step_count);
    record.set_modification_time(time.wall_time);
  }
  record.set_has_explicit_time(false);
  if (time.wall_time != record.replaced_time()) record.clear_replaced_time();
  record_change(record, time);
}

}  // namespace gyrefs::fs
