#pragma once

#include "fuse/session_context.h"

namespace gyrefs::fuse {

// Tells CallTimer exactly which requests belong to a slow system call. The requests of a path with "..", or
// of sendfile, equal those of a loop of calls, so the thread gets a ReturnBreakpoint.
class CallWatcher {
 public:
  explicit CallWatcher(const SessionContext& context) : context_(context) {}

  // Precedes CallTimer::begin_request for a thread with a watch. Ends that call unless `request` belongs to
  // it.
  Task<> confirm_call(const Request& request);
  bool can_start_watch(const Request& request) const;
  // Runs beside `request`, and is cancelled with it. Starts a watch if it lasts for CallTimer::kWatchDelay.
  Task<> watch_stalled_call(const Request& request);
  // Leaves the call to the inference of CallTimer if the thread cannot be traced.
  Task<> start_watch(const Request& request);

 private:
  Request make_inspection_request(const Request& request) const;
  Task<> release_watch(fuse_in_header header, std::shared_ptr<CallWatch> watch);

  SessionContext context_;
};

}  // namespace gyrefs::fuse
