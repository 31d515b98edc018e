#pragma once

#include "fuse/channel/device.h"
#include "fuse/requests/handlers.h"

// The extended attributes system.posix_acl_access and system.posix_acl_default.
namespace gyrefs::fuse {

bool is_acl_attribute(std::string_view name);
// Returns the names of the ACLs that `attributes` has, each followed by NUL.
std::string list_acl_attributes(const fs::Attributes& attributes);

bool is_acl_fetch(const Request& request);
// Replaces the ACL with the attribute name `name`. An empty `acl` removes it.
Task<Status> set_acl(const HandlerContext& context, const Request& request, std::string name,
                     std::string acl);

// Answers the GETXATTR requests for ACLs from the attributes of their node, which the preceding GETATTR or
// LOOKUP has refreshed. The kernel reads the mode and the ACL of a permission check at different times, and
// this class makes the result that of one version. See docs/internals/authorization.md.
class AclFetchServer {
 public:
  AclFetchServer(const HandlerContext& context, const Device& device) : context_(context), device_(device) {}

  // Sends the reply at once, or from a new task of `tasks`.
  void serve_fetch(Request request, TaskGroup& tasks);
  // The AclListener.
  void handle_change(KernelNode& node);

 private:
  Task<> serve_fetch_in_transition(Request request);
  void send_acl(const Request& request, std::string_view acl);

  const HandlerContext& context_;
  const Device& device_;
  uint64_t& fetch_count_ = context_.metrics.get_counter("acl_fetch_count");
};

}  // namespace gyrefs::fuse
