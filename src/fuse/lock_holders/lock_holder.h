#pragma once

#include "fuse/caller/descriptor_copies.h"

namespace gyrefs::fuse {

// Identifies the processes that may have the locks of one owner on one file. LockHolderFile stores its bytes.
struct LockHolder {
  FileIdentity file;
  // The result of read_superblock_id for file.device while the lock was granted.
  uint64_t superblock_id = 0;
  // The process that has requested the lock.
  uint32_t process_id = 0;
  // The thread that has opened the locked open file description. 0 for a POSIX lock, and up to release 0.5.0.
  uint32_t opener_id = 0;
  // A time of CLOCK_BOOTTIME at which the requester was running.
  TimePoint grant_time;
  // 1 for a POSIX lock. Any process with a descriptor or a mapping of the file may share another lock.
  uint32_t is_process_lock = 0;
  // The time from that open to grant_time.
  uint32_t open_age_milliseconds : 31 = 0;
  // 1 if the requester has a second open of the file, or has closed the first since the grant. Its
  // descriptors then need not have the open file description of the lock.
  uint32_t may_have_other_description : 1 = 0;
};

}  // namespace gyrefs::fuse
