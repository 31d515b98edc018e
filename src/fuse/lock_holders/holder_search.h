#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "fuse/caller/caller_thread.h"
#include "fuse/lock_holders/lock_holder.h"

// Finds the processes that keep lost locks, and signals them. See docs/internals/lost-locks.md.
namespace gyrefs::fuse {

// Never names another process, even after the reuse of `id`.
struct ProcessIdentity {
  auto operator<=>(const ProcessIdentity&) const = default;

  uint32_t id = 0;
  TimePoint start_time;
};

struct FoundProcess {
  ProcessIdentity identity;
  std::string name;
  // The locked file that the process or its ancestor has open or mapped.
  std::string file_path;
};

struct SearchedLock {
  LockHolder holder;
  // The number in OpenFileTable through which the lock was requested. Empty for the lock of an earlier
  // daemon.
  std::optional<uint64_t> file_number;
  // HolderSearchResult::bystanders of the earlier searches.
  std::set<ProcessIdentity> bystanders;
};

struct FoundHolders {
  // The process that has requested the lock if it still has the file, or else one that may have the lock.
  FoundProcess first_holder;
  // The processes that have the lock, or else those that may have it, and their descendants.
  std::vector<FoundProcess> targets;
  // False if `targets` only may have the lock.
  bool is_certain = true;
};

struct HolderSearchResult {
  // By the key of the lock. Omits the locks that no process has.
  std::map<uint64_t, FoundHolders> locks;
  // By the key of an adopted lock: the processes that have its file only through other open file
  // descriptions.
  std::map<uint64_t, std::set<ProcessIdentity>> bystanders;
  // The signalled processes that have not exited, and their descendants.
  std::vector<FoundProcess> survivors;
};

// The kernel gives the device number of a dead mount to a later one, which may show the same inodes. Returns
// a number that differs between the two, or 0 if sysfs does not show `device`.
uint64_t read_superblock_id(uint64_t device);

// Omits the first process of the PID namespace, the daemon, and the daemon's descendants. Blocks.
Result<HolderSearchResult> find_holders(const CallerThread& observer,
                                        const std::map<uint64_t, SearchedLock>& locks,
                                        const std::vector<FoundProcess>& signalled_processes);

// Fails with ESRCH if `process` has exited. Blocks.
Status send_signal(const CallerThread& observer, ProcessIdentity process, int signal_number);

}  // namespace gyrefs::fuse
