#include "fs/inode_format.h"

#include <algorithm>

namespace gyrefs {

Attributes make_attributes(InodeId inode, const proto::Inode& record) {
  return {.inode = inode,
          .mode = record.mode(),
          .user_id = record.user_id(),
          .group_id = record.group_id(),
          .link_count = record.link_count(),
          .device = record.device(),
          .size = record.size(),
          .allocated_bytes = std::min(record.allocated_bytes(), record.size()),
          .access_time = record.access_time(),
          .modification_time = record.modification_time(),
          .change_time = record.change_time()};
}

void record_change(proto::Inode& record, WallTime time) {
  record.set_change_time(std::max(record.change_time(), time));
}

void record_modification(proto::Inode& record, WallTime time, uint64_t minimum_size) {
  record.set_size(std::max(record.size(), minimum_size));
  if (time == 0) return;
  if (record.has_explicit_time() || record.modification_time() < time) record.set_modification_time(time);
  record.set_has_explicit_time(false);
  record_change(record, time);
}

}  // namespace gyrefs
