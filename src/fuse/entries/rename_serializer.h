#pragma once

#include "fs/node.h"
#include "fuse/caller/call_tracker.h"

namespace gyrefs::fuse {

// Lets one node at a time rename directories that other nodes watch.
//
// A kernel holds its rename locks until its RENAME is answered, and the notice of another node's rename needs
// them. So a RENAME that finds the MovePermit in use fails with ESTALE, and the kernel's retry waits for the
// permit at its first request, which precedes every lock.
//
// The reply to a RENAME makes the kernel add the entry again, even if a notice has dropped it. So the RMDIR
// of a directory whose rename is unanswered on another node waits for the permit in the same way.
class RenameSerializer {
 public:
  // Attempts the change. Its parameter is the value for fs::Credentials::movable_directories.
  using Attempt = std::function<Task<Status>(fs::MovableDirectories)>;

  RenameSerializer(const Environment& environment, fs::Node& node, NodeTable& nodes, CallTracker& calls)
      : environment_(environment), node_(node), nodes_(nodes), calls_(calls), tasks_(environment.tasks) {}

  // Returns the result of `attempt`, under a permit for the directories that it moves or removes. `entries`
  // are the source and the target of a RENAME, or the entry of an RMDIR.
  Task<Status> run_change(const Request& request, std::vector<Location> entries, Attempt attempt);
  // Precedes each GETATTR.
  Task<> wait_before_retry(const Request& request);

 private:
  Task<Result<std::shared_ptr<fs::MovePermit>>> acquire_permit(const Request& request,
                                                               fs::MovableDirectories directories);
  // Acquires the permit for the RENAME or RMDIR that follows `request`.
  Task<Status> reserve_permit(const Request& request, fs::KernelLocks locks);
  Task<> release_unused_permit(Request request, std::weak_ptr<fs::MovePermit> permit);
  // Returns true if the thread of `request` waits for a reply or for a kernel lock.
  Task<bool> is_blocked(const Request& request);
  Task<> wait_for_directory_update(const Request& request, std::shared_ptr<Event> update);

  Environment environment_;
  fs::Node& node_;
  NodeTable& nodes_;
  CallTracker& calls_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
