#pragma once

#include <atomic>
#include <map>

#include "fuse/caller/caller_thread.h"
#include "fuse/caller/descriptor_copies.h"
#include "fuse/lock_holders/fork_table.h"

namespace gyrefs::fuse {

// Identifies the processes that have the locks of one owner on one file. LockHolderFile stores its bytes.
struct LockHolder {
  FileIdentity file;
  // A process that has requested the lock or had its description, and the thread that has opened the file.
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
  // Until this time, no process from before the open is assumed to have the lock. May be null.
  std::shared_ptr<std::atomic<TimePoint>> next_search_time = nullptr;
};

// By process id.
using ProcessStartTimes = absl::flat_hash_map<uint64_t, TimePoint>;

struct LostLocks {
  // A lock has one entry for each of its lockers.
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
  // See OpenFile::closing_thread_ids.
  std::vector<uint32_t> closing_thread_ids;
};

// A longer ForkSearch::closing_thread_ids is incomplete, and stands for any thread.
constexpr size_t kMaxClosingThreadCount = 64;

// Returns the id of the first process in `forks` through which holder.locker can have inherited its
// descriptor. That is the opener's, unless a fork since the open has no record.
uint64_t find_origin_id(const LockHolder& holder, const ForkTable& forks);

// Returns true if the process of `thread`, or one of its ancestors, has one of `locks`. An ancestor that only
// `forks` shows counts if it had the lock at its fork. It also counts if the lock's open precedes that fork,
// and the orphan follows the grant, or is a locker or an ancestor of one. The exited origin of a locker
// stands for the opener. After a gap in `forks`, a holder from which an orphan may descend counts too. Fails
// if /proc does not show `thread`. Blocks.
Result<bool> depends_on_lost_lock(const CallerThread& thread, const LostLocks& locks, const ForkTable& forks);
// Returns the records that `forks` lacks for the processes that may have inherited the descriptor of
// search.opener: the process of `locker`, its ancestors since the open, and the descendants of those and of
// the opener. Blocks.
std::vector<ForkRecord> read_forks_since_open(const CallerThread& locker, const ForkSearch& search,
                                              const ForkTable& forks);
// Reads all processes in /proc. Blocks.
Result<ProcessStartTimes> read_process_start_times(const CallerThread& observer);
// Returns those of `holders`, which are on dead mounts, whose lock no process of the machine has. Blocks.
LockHoldersByOwner find_ended_holders(const CallerThread& observer, LockHoldersByOwner holders,
                                      const ForkTable& forks);

}  // namespace gyrefs::fuse
