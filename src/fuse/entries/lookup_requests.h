#pragma once

#include "fuse/requests/open_requests.h"

namespace gyrefs::fuse {

// Serves LOOKUP, and selects the node id of its result.
class LookupRequests {
 public:
  LookupRequests(const SessionContext& context, OpenRequests& opens) : context_(context), opens_(opens) {}

  Task<Reply> look_up_entry(const Request& request);

 private:
  Task<Result<NodeReference>> look_up_node(const Request& request);
  // Fails with kConflict if the lookup of `attributes` must be repeated.
  Task<Status> check_result(const Request& request, const fs::Attributes& attributes, bool& needs_private_id);
  Task<Status> retain_file(const Request& request, InodeId inode);
  // Returns true if the lookup of `target` is for a rename that the kernel would wrongly skip. Fails if the
  // rename's source or the target's directory is gone, and with kConflict if `target` is outdated.
  Task<Result<bool>> check_rename_target(const Request& request, InodeId target);
  Task<bool> is_creation_at_moved_directory(const Request& request, InodeId inode);
  NodeReference add_lookup(const Request& request, const fs::Attributes& attributes, bool needs_private_id);

  SessionContext context_;
  OpenRequests& opens_;
};

}  // namespace gyrefs::fuse
