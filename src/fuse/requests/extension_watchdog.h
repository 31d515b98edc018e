#pragma once

#include "fuse/requests/session_context.h"

namespace gyrefs::fuse {

// An extension that times out may have taken effect, although no kernel has its size. Asynchronous reads and
// copies would still end at the old size, and the change would seem to take effect later (I14). So the
// watchers of the file are told before the call fails. See docs/internals/sizes.md.
class ExtensionWatchdog {
 public:
  explicit ExtensionWatchdog(const SessionContext& context) : context_(context) {}

  static bool may_change_size(const Request& request);
  // Returns handle_request(), during which request.deadline is slightly earlier.
  Task<Reply> run_request(Request& request, std::function<Task<Reply>()> handle_request);

 private:
  Task<> report_change(InodeId inode, TimePoint start_time);

  SessionContext context_;
};

}  // namespace gyrefs::fuse
