#pragma once

#include "fuse/requests/session_context.h"

namespace gyrefs::fuse {

// Tells CallTimer exactly which requests belong to a stalled sendfile. They equal those of a loop of writes.
class CallWatcher {
 public:
  explicit CallWatcher(const SessionContext& context) : context_(context) {}

  // Precedes CallTimer::begin_request for a thread with a watch. Ends that call unless `request` belongs to
  // it.
  Task<> confirm_call(const Request& request);
  bool can_start_watch(const Request& request) const;
  // Runs beside `request`, and is cancelled with it. Starts no watch if the thread cannot be inspected.
  Task<> watch_stalled_call(const Request& request);

 private:
  // Returns nullopt unless the thread of `request` is in sendfile.
  Task<Result<std::optional<CallWatch>>> inspect_call(const Request& request);

  SessionContext context_;
};

}  // namespace gyrefs::fuse
