#pragma once

#include <memory>
#include <string>

#include "base/result.h"

namespace gyrefs::fuse {

// Makes F_SETLEASE fail with EINVAL on a kernel that refuses LocalLockFilter, by clearing the sysctl
// fs.leases-enable. That affects all file systems of the machine, so the last instance on the machine
// restores the setting. If its process is killed, the supervisor calls restore_if_unused.
class FileLeaseSwitch {
 public:
  struct Paths {
    std::string setting = "/proc/sys/fs/leases-enable";
    // Each instance holds a shared lock on this file. It is not empty while the setting has to be restored.
    std::string state = "/run/gyrefs-file-leases";
  };

  // Fails if file leases are enabled and the process may not disable them. Blocks.
  static Result<std::unique_ptr<FileLeaseSwitch>> create(Paths paths);
  // Restores the setting if an instance has cleared it and no instance exists any more.
  static void restore_if_unused(const Paths& paths);

  FileLeaseSwitch(const FileLeaseSwitch&) = delete;
  FileLeaseSwitch& operator=(const FileLeaseSwitch&) = delete;
  ~FileLeaseSwitch();

 private:
  FileLeaseSwitch(Paths paths, int state_descriptor)
      : paths_(std::move(paths)), state_descriptor_(state_descriptor) {}

  const Paths paths_;
  const int state_descriptor_;
};

}  // namespace gyrefs::fuse
