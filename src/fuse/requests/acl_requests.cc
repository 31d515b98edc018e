#include "fuse/requests/acl_requests.h"

#include <absl/cleanup/cleanup.h>
#include <sys/syscall.h>

#include "fs/acl.h"
#include "fuse/channel/conversions.h"

namespace gyrefs::fuse {
namespace {

constexpr std::string_view kAccessAclAttribute = "system.posix_acl_access";
constexpr std::string_view kDefaultAclAttribute = "system.posix_acl_default";
// Bounds the time from the kernel's read of the mode to the arrival of its fetch of the access ACL.
constexpr Duration kAclTransitionDuration = 5s;
// getxattrat, of Linux 6.13, has this number on every supported architecture.
constexpr int kGetxattratNumber = 464;
constexpr std::array<int, 4> kGetxattrCalls{SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, kGetxattratNumber};

std::string get_fetched_name(const Request& request) { return request.get_string(sizeof(fuse_getxattr_in)); }

}  // namespace

bool is_acl_attribute(std::string_view name) {
  return name == kAccessAclAttribute || name == kDefaultAclAttribute;
}

std::string list_acl_attributes(const fs::Attributes& attributes) {
  std::string list;
  if (!attributes.access_acl.empty()) list.append(kAccessAclAttribute).push_back('\0');
  if (!attributes.default_acl.empty()) list.append(kDefaultAclAttribute).push_back('\0');
  return list;
}

bool is_acl_fetch(const Request& request) {
  return request.has_opcode(FUSE_GETXATTR) && is_acl_attribute(get_fetched_name(request));
}

Task<Status> set_acl(const HandlerContext& context, const Request& request, std::string name,
                     std::string acl) {
  fs::AttributeChanges changes;
  (name == kAccessAclAttribute ? changes.access_acl : changes.default_acl) = std::move(acl);
  CO_ASSIGN_OR_RETURN(
      const fs::Attributes attributes,
      co_await context.call_as_caller(request, {}, &fs::FileSystem::set_attributes, request.inode, changes));
  // The reply carries no attributes, so the kernel learns of the new mode as of a change by another node.
  request.node->record_attributes(attributes);
  (co_await context.cache.synchronize_permissions(request.node, request.deadline)).IgnoreError();
  co_return Status();
}

void AclFetchServer::serve_fetch(Request request, TaskGroup& tasks) {
  ++fetch_count_;
  const KernelNode& node = *request.node;
  if (get_fetched_name(request) == kDefaultAclAttribute)
    return send_acl(request, node.attributes.default_acl);
  if (node.attributes.access_acl.empty() && context_.runtime.get_time() < node.acl_transition_end)
    return tasks.spawn(serve_fetch_in_transition(std::move(request)));
  send_acl(request, node.attributes.access_acl);
}

void AclFetchServer::handle_change(KernelNode& node) {
  node.acl_transition_end = context_.runtime.get_time() + kAclTransitionDuration;
  // This also drops the cached ACLs, and prevents the caching of the replies that are not applied yet.
  write_attribute_invalidation(device_.get_descriptor(), node.id);
}

// After ENODATA, a permission check would use the mode that it has read, whose group bits may be the mask of
// a removed ACL. It gets the ACL that is equivalent to the current mode instead, and then ignores that mode.
Task<> AclFetchServer::serve_fetch_in_transition(Request request) {
  const SharedState::RequestEntry entry(*device_.get_shared_state(), request.header.unique);
  absl::Cleanup fail_request = [&] {
    device_.send_reply(request.header.unique, make_error(ENOTCONN)).IgnoreError();
  };
  context_.count_event("acl_transition_fetch_count");
  const bool is_explicit = co_await context_.calls.is_in_system_call(request, kGetxattrCalls);
  std::move(fail_request).Cancel();
  // The other kind of call must not find this reply in the kernel's cache.
  write_attribute_invalidation(device_.get_descriptor(), request.node->id);
  const fs::Attributes& attributes = request.node->attributes;
  const bool needs_equivalent_acl = attributes.access_acl.empty() && !is_explicit;
  send_acl(request, needs_equivalent_acl ? fs::encode_mode_as_acl(attributes.mode) : attributes.access_acl);
}

void AclFetchServer::send_acl(const Request& request, std::string_view acl) {
  const Reply reply = acl.empty() ? Reply(make_error(ENODATA))
                                  : make_sized_reply(acl, request.get_argument<fuse_getxattr_in>().size);
  device_.send_reply(request.header.unique, reply).IgnoreError();
}

}  // namespace gyrefs::fuse
