#pragma once

#include "fuse/requests/lock_requests.h"

namespace gyrefs::fuse {

// Serves the requests that open, flush and close files and directories.
class OpenRequests {
 public:
  OpenRequests(const SessionContext& context, LockRequests& locks)
      : context_(context), locks_(locks), tasks_(context.tasks) {}

  Task<Reply> open_existing_file(const Request& request);
  // Opens `node` with the open(2) `flags`, for an OPEN or CREATE request.
  Task<Result<fuse_open_out>> open_file(const Request& request, NodeReference node, uint32_t flags);
  Task<Reply> open_directory(const Request& request);
  Task<Reply> flush_file(const Request& request);
  Task<Reply> synchronize_file(const Request& request);
  Task<> release_file(uint64_t number);
  // Keeps `file` open for the requests that follow its lookup.
  void retain_file(fs::FileHandle file);

 private:
  Task<> release_after_delay(uint64_t number);
  Task<> release_locks(fs::FileHandle file, OpenFileTable::LockOwner owner);

  SessionContext context_;
  LockRequests& locks_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
