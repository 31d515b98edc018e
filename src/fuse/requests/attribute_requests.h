#pragma once

#include "fuse/requests/session_context.h"

namespace gyrefs::fuse {

// Serves the requests for the attributes and extended attributes of inodes, and STATFS.
class AttributeRequests {
 public:
  explicit AttributeRequests(const SessionContext& context) : context_(context) {}

  Task<Reply> get_attributes(const Request& request);
  Task<Reply> set_attributes(const Request& request);
  Task<Reply> get_extended_attribute(const Request& request);
  Task<Reply> list_extended_attributes(const Request& request);
  // SETXATTR and REMOVEXATTR.
  Task<Reply> set_extended_attribute(const Request& request);
  Task<Reply> get_space_usage(const Request& request);

 private:
  Task<Status> publish_cached_size(const Request& request, fs::SizeVersion published, Mutex::Permit& lock);
  Task<fs::AttributeChanges> get_requested_changes(const Request& request);
  Task<bool> is_requested_truncation(const Request& request, uint64_t size);

  SessionContext context_;
};

}  // namespace gyrefs::fuse
