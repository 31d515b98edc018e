#pragma once

#include <map>

#include "fuse/caller/caller_thread.h"
#include "fuse/caller/descriptor_copies.h"
#include "fuse/lock_holders/fork_table.h"

namespace gyrefs::fuse {

// Identifies the processes that have the locks of one owner on one file. LockHolderFile stores its bytes.
struct LockHolder {
  FileIdentity file;
  // The process that has requested the lock, and the thread that has opened the file.
  TaskIdentity locker;
  TaskIdentity opener;
  uint32_t user_id = 0;
  // 1 for a POSIX lock. Other locks belong to each process with a descriptor of their open file description.
  uint32_t is_process_lock = 0;
};

// By LockOwner::id.
using LockHoldersByOwner = std::map<uint64_t, LockHolder>;

struct LostLock {
  LockHolder holder;
  // The number in OpenFileTable of the locked file, if that is on the current mount.
  uint64_t file_number = 0;
};

// By process id.
using ProcessStartTimes = absl::flat_hash_map<uint64_t, TimePoint>;

struct LostLocks {
  std::vector<LostLock> entries;
  // Of the current mount. No request reports the close of a file on another device.
  uint64_t mount_device = 0;
  // See ForkRecorder::get_gap_time.
  TimePoint fork_gap_time = TimePoint::max();
  // Of the processes at the start of the daemon. May be null.
  std::shared_ptr<const ProcessStartTimes> start_times;
};

// The parameters of read_forks_since_open.
struct ForkSearch {
  FileIdentity file;
  TaskIdentity opener;
  // The start of the recording, which bounds each ForkRecord::ancestor.time.
  TimePoint recording_time;
  // False if an earlier search has recorded the descendants of `opener`.
  bool includes_opener = true;
};

// Returns true if the process of `thread`, or one of its ancestors, has one of `locks`. An ancestor that only
// `forks` shows counts if it had the lock at its fork. It also counts if the lock's open precedes that fork,
// and the orphan follows the grant, or is the locker or an ancestor of it. After a gap in `forks`, so does a
// holder from which an orphan may descend. Fails if /proc does not show `thread`. Blocks.
Result<bool> depends_on_lost_lock(const CallerThread& thread, const LostLocks& locks, const ForkTable& forks);
// Returns the records that `forks` lacks for the processes that may have inherited the descriptor of
// search.opener: the process of `locker`, its ancestors since the open, and the descendants of those and of
// the opener. Blocks.
std::vector<ForkRecord> read_forks_since_open(const CallerThread& locker, const ForkSearch& search,
                                              const ForkTable& forks);
// Reads all processes in /proc. Blocks.
Result<ProcessStartTimes> read_process_start_times(const CallerThread& observer);
// Returns those of `holders`, which are on dead mounts, whose lock no process of the machine has. Blocks.
LockHoldersByOwner find_ended_holders(const CallerThread& observer, LockHoldersByOwner holders);

}  // namespace gyrefs::fuse
