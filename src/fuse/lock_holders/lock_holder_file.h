#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "fuse/lock_holders/lock_holder.h"

namespace gyrefs::fuse {

// Keeps the lock holders of a mount in a local file, for the next daemon on its mount point. The file is an
// array of LockHolder, in which a free slot has zeros. It need not survive a reboot, so it is never synced.
class LockHolderFile {
 public:
  explicit LockHolderFile(const std::string& mount_path);
  LockHolderFile(const LockHolderFile&) = delete;
  LockHolderFile& operator=(const LockHolderFile&) = delete;
  // Removes the file if it has no holder.
  ~LockHolderFile();

  // Calls `adopt` for each holder in the files of exited daemons. Removes each file for which all calls have
  // returned true.
  void take_previous_holders(const std::function<bool(const LockHolder&)>& adopt);
  // Returns the slot index.
  Result<size_t> add_holder(const LockHolder& holder);
  void update_holder(size_t slot_index, const LockHolder& holder);
  void remove_holder(size_t slot_index);

 private:
  Status write_slot(size_t slot_index, const LockHolder& holder);

  // Empty if no directory is usable.
  std::filesystem::path directory_;
  // Common to the file names of all daemons on the mount point.
  std::string mount_key_;
  std::filesystem::path path_;
  // Has an exclusive flock lock, because a daemon in another mount namespace can have the same mount_key_.
  int descriptor_ = -1;
  size_t slot_count_ = 0;
  std::vector<size_t> free_slot_indexes_;
};

}  // namespace gyrefs::fuse
