#pragma once

#include <memory>
#include <vector>

#include "base/result.h"

namespace gyrefs::fuse {

// Makes the kernel refuse the locks that it would grant without a request, and so for one node only: leases
// and delegations with EINVAL, and locks on anything but a regular file with ENOLCK.
//
// It consists of two BPF programs on security hooks, which match the file system subtype "gyrefs". A hook
// takes at most 38 programs, so all mounts of a machine share them. The kernel removes them when the last
// instance is destroyed, or its process ends.
class LocalLockFilter {
 public:
  // Fails without CAP_SYS_ADMIN, or if the kernel lacks the BPF security module. Blocks.
  static Result<std::unique_ptr<LocalLockFilter>> create();

  LocalLockFilter() = default;
  LocalLockFilter(const LocalLockFilter&) = delete;
  LocalLockFilter& operator=(const LocalLockFilter&) = delete;
  ~LocalLockFilter();

 private:
  std::vector<int> link_descriptors_;
};

}  // namespace gyrefs::fuse
