#pragma once

#include "fuse/session_context.h"

namespace gyrefs::fuse {

// Tells CallTimer whether a READ or WRITE belongs to a sendfile call that has stalled before. The requests of
// that call equal those of a loop of other calls, so their threads are inspected.
class SendfileTracker {
 public:
  explicit SendfileTracker(const SessionContext& context) : context_(context) {}

  // Runs beside `request`, and is cancelled with it. If it stalls in sendfile, this records the call.
  Task<> record_stalled_call(const Request& request);
  // Forgets the recorded call of the thread unless `request` belongs to it.
  Task<> confirm_call(const Request& request);

  static bool is_transfer(const Request& request) {
    return request.header.pid != 0 &&
           (request.header.opcode == FUSE_READ || request.header.opcode == FUSE_WRITE);
  }

 private:
  Task<std::optional<SendfileCall>> identify_call(const Request& request);

  SessionContext context_;
};

}  // namespace gyrefs::fuse
