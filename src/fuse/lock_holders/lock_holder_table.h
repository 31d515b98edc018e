#pragma once

#include <map>
#include <memory>
#include <set>

#include "fs/node.h"
#include "fs/snapshot/snapshot_ids.h"
#include "fuse/caller/call_tracker.h"
#include "fuse/lock_holders/lock_holder_file.h"
#include "fuse/lock_holders/lost_lock_monitor.h"
#include "fuse/open_file_table.h"

namespace gyrefs::fuse {

// The locks that applications have been granted and have not given up. After an expulsion, it reclaims them.
// A lock that it cannot reclaim, or that an earlier daemon has granted, is lost, and stops the mount until
// its release. See docs/internals/lost-locks.md. Event loop only.
class LockHolderTable {
 public:
  // `device` has the format "MAJOR:MINOR". Adopts the holders of earlier daemons on `mount_path`.
  LockHolderTable(const Environment& environment, fs::Node& node, OpenFileTable& files, CallTracker& calls,
                  const std::string& mount_path, const std::string& device);

  // Precedes the reply that grants `lock` to `owner` in the current incarnation. Fails with ENOLCK if the
  // next daemon would not know of it.
  Status add_holder(const Request& request, const std::shared_ptr<LockOwner>& owner,
                    const token::FileLock& lock);
  // Precedes the reply to `request`, which opens, closes or releases the file `file_number` of `inode`.
  // Updates LockHolder::may_have_other_description for the locks on that inode.
  void record_descriptor_change(const Request& request, InodeId inode, uint64_t file_number);
  // For the owner's last unlock or its close, also if that fails.
  void remove_holder(uint64_t owner_id);
  // For an expulsion. Each of `incarnations` may have inherited the locks.
  void start_reclaims(const std::set<Incarnation>& incarnations);

  // Waits for the reclaims, and fails with EIO if the mount is stopped. Succeeds at once for the requests
  // that a stopped mount serves.
  Task<Status> admit_request(const Request& request);
  // Waits for the reclaims, and fails with EIO unless the owner still has its locks.
  Task<Status> confirm_locks(uint64_t owner_id, TimePoint deadline);
  bool has_lost_locks(uint64_t owner_id) const { return monitor_.has_lock(owner_id); }
  // Fails with EIO if a session has ended since admit_request, and its locks are not all reclaimed.
  // Otherwise sets request.lock_session.
  Status bind_to_session(Request& request) const;
  FileIdentity identify_file(InodeId inode) const { return {device_, fs::get_inode_number(inode)}; }

 private:
  struct Entry {
    LockHolder holder;
    // Empty for an adopted holder that only the file of an earlier daemon has.
    std::optional<size_t> slot_index;
    // Null for an adopted holder.
    std::shared_ptr<LockOwner> owner;
    // The owner's properties in the lock protocol.
    token::FileLock lock;
    // The other open files of the inode that the requester has opened.
    std::set<uint64_t> other_file_numbers;
    // The requester has closed a descriptor that is not one of other_file_numbers.
    bool may_be_closed = false;
  };

  bool adopt_holder(const LockHolder& holder);
  Task<> reclaim_locks(Entry entry);
  // Returns false after `deadline`.
  Task<bool> wait_for_reclaims(TimePoint deadline);

  Environment environment_;
  fs::Node& node_;
  OpenFileTable& files_;
  CallTracker& calls_;
  const uint64_t device_;
  const uint64_t superblock_id_ = read_superblock_id(device_);
  LockHolderFile file_;
  // By LockOwner::id.
  std::map<uint64_t, Entry> entries_;
  // The owners whose locks are neither reclaimed nor lost yet.
  std::set<uint64_t> unconfirmed_owner_ids_;
  Condition reclaims_finished_;
  LostLockMonitor monitor_{environment_, node_, calls_,
                           std::bind_front(&LockHolderTable::remove_holder, this)};
  // Those for the current or the next incarnation.
  std::unique_ptr<TaskGroup> reclaim_tasks_;
};

}  // namespace gyrefs::fuse
