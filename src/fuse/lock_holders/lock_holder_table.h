#pragma once

#include <set>

#include "fs/node.h"
#include "fuse/caller/call_tracker.h"
#include "fuse/lock_holders/fork_recorder.h"
#include "fuse/lock_holders/lock_holder_file.h"
#include "fuse/open_file_table.h"

namespace gyrefs::fuse {

// The locks that applications have been granted and have not given up. An expulsion or a restart of the
// daemon releases them without notice, so their holders must not change any file afterwards. See
// docs/internals/lost-locks.md. Event loop only.
class LockHolderTable {
 public:
  // `device` has the format "MAJOR:MINOR". Adopts the holders of earlier daemons on `mount_path`.
  LockHolderTable(const Environment& environment, const fs::Node& node, OpenFileTable& files,
                  CallTracker& calls, const std::string& mount_path, const std::string& device);

  // Precedes the reply that grants a lock to `owner`.
  void add_holder(const Request& request, const std::shared_ptr<LockOwner>& owner);
  // Follows add_holder. If the open of the locked description precedes the recording of forks, reads the
  // forks since that open from /proc.
  Task<> record_forks_since_open(const Request& request, LockOwner& owner);
  // For a FLUSH, which shows that its caller has had the description, and thereby its flock and OFD locks. It
  // reads nothing from /proc, which would wait for a caller in execve.
  void record_close(const Request& request);
  // For the owner's last unlock or its close, also if that fails.
  void remove_holder(uint64_t owner_id);
  // Fails with EIO if the caller of `request`, which changes or opens for writing, relies on a lost lock.
  // Sets request.lock_incarnation.
  Task<Status> verify_caller(Request& request);
  // Fails with EIO if the process of the READ `request` has lost a POSIX lock on its file, and has not
  // requested those ranges again. Such a lock covers each descriptor of the process, also a later one.
  Status verify_reader(const Request& request);
  // Returns true if the data that the READ `request` has found needs verify_read_version.
  bool needs_version_check(const Request& request);
  // Fails with EIO if the caller of the READ `request` is known to rely on a lost lock whose grant precedes
  // `content_time`, which is that of its file after the read. The next holder may have written that data.
  Task<Status> verify_read_version(const Request& request, WallTime content_time);
  // For a `lock` that fails with EAGAIN, which shows its caller that the file has another holder. If a lost
  // POSIX lock of its process covers it, that error reports the loss.
  void record_conflict(const Request& request, const token::FileLock& lock, LockScope scope);
  FileIdentity identify_file(InodeId inode) const { return {device_, inode}; }

 private:
  struct StoredHolder {
    LockHolder holder;
    size_t slot_index = 0;
  };

  struct Entry {
    LockHolder holder;
    size_t slot_index = 0;
    // kNoIncarnation for the holder of an earlier daemon.
    Incarnation incarnation = kNoIncarnation;
    uint64_t file_number = 0;
    // Null for the holder of an earlier daemon.
    std::shared_ptr<const LockOwner> owner;
    // Those of record_conflict.
    RangeSet reported_ranges;
    // The other lockers of a description, oldest first.
    std::vector<StoredHolder> later_holders;
    // Of the callers outside the PID namespace that have closed a descriptor of the description.
    std::set<uint32_t> closing_user_ids;
    // See LostLock.
    std::shared_ptr<std::atomic<TimePoint>> next_search_time = std::make_shared<std::atomic<TimePoint>>();
  };

  // Returns true if `entry` may be a POSIX lock of the process of `request` on its file.
  static bool is_lock_of_caller(const Entry& entry, const Request& request);
  static std::vector<LockHolder> list_holders(const Entry& entry);
  // Returns the owner ids of the new entries.
  std::vector<uint64_t> adopt_previous_holders();
  // For the daemons on the same path that were still running at the start of this one.
  void adopt_holders_of_exited_daemons();
  void record_closing_user(const Request& request, uint64_t file_number);
  void add_later_holder(Entry& entry, TaskIdentity locker);
  Task<Result<bool>> inspect_dependence(const Request& request, LostLocks locks);
  bool is_lost(Incarnation incarnation) const;
  bool has_lost_locks() const;
  LostLocks list_lost_locks() const;
  // Of the flock and OFD locks. Includes their openers.
  std::vector<TaskIdentity> list_lockers() const;
  bool is_exempt(const Request& request, const LostLocks& locks) const;
  bool has_expired_handle(uint64_t file_number) const;
  Task<> load_start_times();
  Task<> remove_ended_holders(std::vector<uint64_t> owner_ids);

  Environment environment_;
  const fs::Node& node_;
  OpenFileTable& files_;
  CallTracker& calls_;
  const uint64_t device_;
  LockHolderFile file_;
  // By LockOwner::id.
  std::map<uint64_t, Entry> entries_;
  std::map<Incarnation, size_t> entry_counts_;
  ForkRecorder forks_{environment_, file_.get_fork_file_path(), [this] { return !entries_.empty(); },
                      [this] { tasks_.spawn(load_start_times()); }, [this] { return list_lockers(); }};
  std::shared_ptr<const ProcessStartTimes> start_times_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
