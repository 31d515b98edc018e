#include "fuse/entries/authorizer.h"

#include <sys/stat.h>

#include "fs/authorization.h"

namespace gyrefs::fuse {
namespace {

// Bounds the time from the kernel's check, or from a reply that it has yet to apply, to the next request of
// that thread.
constexpr Duration kApprovalDelay = 5s;

// The kernel fetches the attributes before each check but that of SETATTR, and no write makes it drop those
// of a directory.
bool has_received_permissions(const Request& request, const KernelNode& node) {
  return !(node.has_outdated_permissions || node.has_failed_permission_refresh) ||
         (S_ISDIR(node.attributes.mode) && request.header.opcode != FUSE_SETATTR);
}

void add_approval(fs::Credentials& caller, const KernelNode& node) {
  caller.approvals[node.attributes.inode] = fs::get_permissions(node.attributes);
}

Task<Status> make_finished_task(Status status) { co_return status; }

}  // namespace

// The kernel has fetched the attributes during this system call, so those of the node are recent enough.
Task<Status> Authorizer::verify_access(const Request& request, int mask) {
  if (is_checked_by_kernel(request, *request.node)) co_return Status();
  co_return co_await run_check(request, [&](const fs::Credentials& caller) {
    return fs::check_access(caller, request.node->attributes, mask);
  });
}

Task<Status> Authorizer::verify_open(const Request& request, uint32_t flags) {
  if (is_checked_by_kernel(request, *request.node)) co_return Status();
  co_return co_await run_check(request, [&](const fs::Credentials& caller) {
    return fs::check_open(caller, request.node->attributes, flags);
  });
}

Task<Status> Authorizer::check_existing_file(const Request& request, fs::Attributes file, uint32_t flags) {
  if (S_ISDIR(file.mode)) co_return make_error(EISDIR);
  // Only the kernel can follow a symbolic link or open a special file. It resolves the path again.
  if (!S_ISREG(file.mode)) co_return make_error(ESTALE);
  co_return co_await run_check(request, [&](const fs::Credentials& caller) {
    RETURN_IF_ERROR(fs::check_open_with_create(caller, request.node->attributes, file));
    return fs::check_open(caller, file, flags);
  });
}

Task<Status> Authorizer::run_check(const Request& request, Check check) {
  return authorize(request, {}, [check = std::move(check)](const fs::Credentials& caller) {
    return make_finished_task(check(caller));
  });
}

bool Authorizer::is_checked_by_kernel(const Request& request, KernelNode& node) const {
  const TimePoint now = environment_.runtime.get_time();
  if (node.approval_time == TimePoint::max()) node.approval_time = now + kApprovalDelay;
  return now >= node.approval_time && has_received_permissions(request, node);
}

fs::Credentials Authorizer::make_credentials(const Request& request, const AuthorizationScope& scope) const {
  fs::Credentials caller{
      request.header.uid, request.header.gid, std::nullopt, request.keeps_set_id_bits, {}, {}};
  for (KernelNode* node : {request.node.get(), scope.other_node.get()}) {
    if (node != nullptr && is_checked_by_kernel(request, *node)) add_approval(caller, *node);
  }
  return caller;
}

Task<bool> Authorizer::complete_credentials(const Request& request, const AuthorizationScope& scope,
                                            fs::Credentials& caller) {
  environment_.count_event("credential_read_count");
  Result<fs::Credentials> own_credentials = co_await callers_.inspect_caller(
      request,
      [reader = credential_reader_](const CallerThread& thread) { return reader.read_credentials(thread); });
  const bool is_exact = own_credentials.ok() && own_credentials->user_id == caller.user_id &&
                        own_credentials->group_id == caller.group_id;
  if (!is_exact) {
    environment_.count_event("assumed_credential_count");
    own_credentials = credential_reader_.assume_credentials(caller.user_id, caller.group_id);
    // Without these approvals, a caller that needs a supplementary group would fail again on every retry.
    for (const NodeReference& node : co_await find_scope_nodes(request, scope)) {
      if (has_received_permissions(request, *node)) add_approval(caller, *node);
    }
  }
  caller.privileges = std::move(own_credentials->privileges);
  if (!caller.keeps_set_id_bits) caller.keeps_set_id_bits = own_credentials->keeps_set_id_bits;
  co_return is_exact;
}

// A request does not name the nodes of its entries, so these are the nodes that lookups get now.
Task<std::vector<NodeReference>> Authorizer::find_scope_nodes(const Request& request,
                                                              const AuthorizationScope& scope) {
  std::vector<NodeReference> nodes{request.node, scope.other_node};
  for (const auto& entry : scope.entries) {
    const auto look_up = [entry](fs::FileSystem& file_system) {
      return file_system.lookup(entry.first, entry.second);
    };
    const Result<fs::Attributes> child = co_await node_.run(look_up, request.deadline);
    if (child.ok()) nodes.push_back(nodes_.find_current_node(child->inode));
  }
  std::erase(nodes, nullptr);
  co_return nodes;
}

// A refusal that rests on assumed privileges may be wrong. After ESTALE the kernel resolves the path again,
// and checks with the true ones. It does not repeat a call on a descriptor, which an attribute request may
// be.
bool Authorizer::needs_kernel_retry(const Request& request, const Status& status) {
  const uint32_t opcode = request.header.opcode;
  const bool may_lack_path = opcode == FUSE_SETATTR || opcode == FUSE_GETXATTR || opcode == FUSE_SETXATTR ||
                             opcode == FUSE_REMOVEXATTR;
  return !may_lack_path && (has_error(status, EACCES) || has_error(status, EPERM));
}

}  // namespace gyrefs::fuse
