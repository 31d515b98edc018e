#pragma once

#include "fuse/requests/file_reopener.h"

namespace gyrefs::fuse {

// Serves the READs that fill the page cache, in agreement with the supervisor
// (docs/internals/supervisor.md).
class PageReadRequests {
 public:
  PageReadRequests(const SessionContext& context, SharedState& shared_state, FileReopener& reopener)
      : context_(context), shared_state_(shared_state), reopener_(reopener) {}

  // Returns data only under a valid lease. The caller replies without a suspension.
  Task<Reply> read_pages(const Request& request);
  // Called under a valid lease. Returns false if no cached size has been set to kSizeMarker since the last
  // call.
  bool remove_size_markers();
  // A READ that has to be repeated fails with ENOTCONN from now on.
  void shut_down() { is_shutting_down_ = true; }

 private:
  Task<Reply> read_data(const Request& request);

  SessionContext context_;
  SharedState& shared_state_;
  FileReopener& reopener_;
  bool is_shutting_down_ = false;
};

}  // namespace gyrefs::fuse
