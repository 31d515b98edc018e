#pragma once

#include "fuse/session_context.h"

namespace gyrefs::fuse {

// Lets one node at a time rename directories that other nodes watch.
//
// A kernel holds its rename locks until its RENAME is answered, and the notice of another node's rename needs
// them. So a RENAME that finds the MovePermit in use fails with ESTALE, and the kernel's retry waits for the
// permit at its first request, which precedes every lock.
class RenameSerializer {
 public:
  // Attempts the rename. Its parameter is the value for fs::Credentials::movable_directories.
  using Attempt = std::function<Task<Status>(fs::MovableDirectories)>;

  explicit RenameSerializer(const SessionContext& context) : context_(context), tasks_(context.tasks) {}

  // Returns the result of `attempt`, under a permit for the directories that it moves. `entries` are the
  // source and the target of `request`.
  Task<Status> run_rename(const Request& request, std::vector<Location> entries, Attempt attempt);
  // Precedes each GETATTR.
  Task<> wait_before_retry(const Request& request);

 private:
  Task<Result<std::shared_ptr<fs::MovePermit>>> acquire_permit(const Request& request,
                                                               fs::MovableDirectories directories);
  // Acquires the permit for the RENAME that follows `request`.
  Task<> reserve_permit(const Request& request, fs::KernelLocks locks);
  Task<> release_unused_permit(fuse_in_header header, std::weak_ptr<fs::MovePermit> permit);
  Task<> wait_for_directory_update(const Request& request, std::shared_ptr<Event> update);
  // The reference is valid until the caller suspends.
  CallRetry& get_retry(const Request& request) { return context_.threads.get_state(request).retry; }

  SessionContext context_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
