#pragma once

#include "fuse/session_context.h"

namespace gyrefs::fuse {

// Lets one node at a time rename directories that other nodes watch.
//
// A kernel holds its rename locks until its RENAME is answered, and the notice of another node's rename needs
// them. So a RENAME must not wait for the MovePermit. It fails with ESTALE, and the kernel's retry waits at
// its first request, which precedes every lock.
class RenameSerializer {
 public:
  explicit RenameSerializer(const SessionContext& context) : context_(context) {}

  // Returns null if `request` may go on without a permit, or has to because its call has no retry left.
  Task<Result<std::shared_ptr<fs::MovePermit>>> begin_rename(const Request& request,
                                                             std::vector<Location> entries);
  // Precedes each GETATTR.
  Task<> wait_before_retry(const Request& request);

 private:
  SessionContext context_;
};

}  // namespace gyrefs::fuse
