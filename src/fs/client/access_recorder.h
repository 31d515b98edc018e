#pragma once

#include "fs/client/inode_cache.h"

namespace gyrefs::fs {

// A read updates an access time of at least this age.
constexpr Duration kAccessTimeResolution = 24h;

inline bool is_access_time_outdated(WallTime access_time, WallTime now) {
  return access_time <= now - kAccessTimeResolution.count();
}

// Has the metanode update outdated access times in the background, so that no read waits or fails for that.
class AccessRecorder {
 public:
  AccessRecorder(const NodeContext& context, InodeCache& inodes)
      : context_(context), inodes_(inodes), tasks_(context.tasks) {}

  // Called after a read of the file, directory or symbolic link `id`.
  void record_access(InodeId id);
  Task<> wait_for_updates() { co_await tasks_.join(); }

 private:
  Task<> send_update(InodeReference inode, WallTime time);

  NodeContext context_;
  InodeCache& inodes_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
