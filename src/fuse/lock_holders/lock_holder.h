#pragma once

#include "fuse/caller/descriptor_copies.h"

namespace gyrefs::fuse {

// Identifies the processes that may have the locks of one owner on one file. LockHolderFile stores its bytes.
struct LockHolder {
  FileIdentity file;
  // The result of read_superblock_id for file.device while the lock was granted.
  uint64_t superblock_id = 0;
  // The process that has requested the lock, and a time of CLOCK_BOOTTIME at which it was running.
  uint64_t process_id = 0;
  TimePoint grant_time;
  // 1 for a POSIX lock. Any process with a descriptor or a mapping of the file may share another lock.
  uint64_t is_process_lock = 0;
};

}  // namespace gyrefs::fuse
