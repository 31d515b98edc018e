#pragma once

#include <spdlog/logger.h>

#include <filesystem>

#include "fuse/lock_holders/lock_holder.h"

namespace gyrefs::fuse {

// Keeps the lock holders of a mount in a local file, for the next daemon on its mount point. The file is an
// array of LockHolder, in which a free slot has zeros. It need not survive a reboot, so it is never synced.
class LockHolderFile {
 public:
  LockHolderFile(const std::string& mount_path, spdlog::logger& logger);
  LockHolderFile(const LockHolderFile&) = delete;
  LockHolderFile& operator=(const LockHolderFile&) = delete;
  // Removes the file if it has no holder.
  ~LockHolderFile();

  // Calls `adopt` for each holder that earlier daemons have left, and then removes their files. The first
  // call includes the daemons that are still running, but leaves their files. The first call after the exit
  // of such a daemon reads its file again.
  void take_previous_holders(const std::function<void(const LockHolder&)>& adopt);
  // Returns the slot index.
  size_t add_holder(const LockHolder& holder);
  void remove_holder(size_t slot_index);
  // Returns the path for the ForkRecorder of the mount point, or an empty one if no directory is usable.
  std::filesystem::path get_fork_file_path() const;

 private:
  struct PreviousFile {
    std::filesystem::path path;
    int descriptor = -1;
    bool is_read = false;
  };

  void open_own_file();
  void open_previous_files();
  void write_slot(size_t slot_index, const LockHolder& holder);

  spdlog::logger& logger_;
  // Empty if no directory is usable.
  std::filesystem::path directory_;
  // Common to the files of all daemons on the mount point.
  std::string name_prefix_;
  std::filesystem::path path_;
  // Has an exclusive flock lock, which shows a successor that this daemon is running.
  int descriptor_ = -1;
  std::vector<PreviousFile> previous_files_;
  size_t slot_count_ = 0;
  std::vector<size_t> free_slot_indexes_;
  bool has_logged_failure_ = false;
};

}  // namespace gyrefs::fuse
