#pragma once

#include "fs/node.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/channel/request.h"
#include "fuse/entries/credential_reader.h"
#include "fuse/node_table.h"

namespace gyrefs::fuse {

// What the permission for a request depends on, besides its caller and its node.
struct AuthorizationScope {
  // The source of a link, or the target directory of a rename.
  NodeReference other_node;
  // The directory and the name of each entry that the request removes or moves.
  std::vector<std::pair<InodeId, std::string>> entries;
};

// Supplies the Credentials of requests. docs/internals/authorization.md explains the method. Event loop only.
class Authorizer {
 public:
  Authorizer(const Environment& environment, fs::Node& node, NodeTable& nodes, CallerInspector& callers)
      : environment_(environment), node_(node), nodes_(nodes), callers_(callers) {}

  // Returns the result of attempt(Credentials), a Task of a Status or a Result. The first attempt gets only
  // what is known without /proc, and a second one follows if that is not enough.
  template <typename Attempt>
  std::invoke_result_t<Attempt, fs::Credentials> authorize(const Request& request, AuthorizationScope scope,
                                                           Attempt attempt) {
    fs::Credentials caller = make_credentials(request, scope);
    auto result = co_await attempt(caller);
    if (!has_error(result, ClusterError::kIncompleteCredentials)) co_return result;
    const bool is_exact = co_await complete_credentials(request, scope, caller);
    result = co_await attempt(caller);
    if (!is_exact && needs_kernel_retry(request, get_status(result))) co_return make_error(ESTALE);
    co_return result;
  }

  // Repeats the kernel's check of `mask` (R_OK, W_OK, X_OK) on the node of `request`, unless that was up to
  // date.
  Task<Status> verify_access(const Request& request, int mask);
  // The same for the check of open(2) with `flags`.
  Task<Status> verify_open(const Request& request, uint32_t flags);
  // Makes the checks that the kernel omits when a CREATE with `flags` opens the existing `file`.
  Task<Status> check_existing_file(const Request& request, fs::Attributes file, uint32_t flags);

 private:
  using Check = std::function<Status(const fs::Credentials&)>;

  // True if the kernel has checked `request` against the latest known permissions of `node`.
  bool is_checked_by_kernel(const Request& request, KernelNode& node) const;
  fs::Credentials make_credentials(const Request& request, const AuthorizationScope& scope) const;
  // Returns false if /proc does not describe the caller, so that its privileges are assumed.
  Task<bool> complete_credentials(const Request& request, const AuthorizationScope& scope,
                                  fs::Credentials& caller);
  Task<std::vector<NodeReference>> find_scope_nodes(const Request& request, const AuthorizationScope& scope);
  static bool needs_kernel_retry(const Request& request, const Status& status);
  Task<Status> run_check(const Request& request, Check check);

  Environment environment_;
  fs::Node& node_;
  NodeTable& nodes_;
  CallerInspector& callers_;
  CredentialReader credential_reader_;
};

}  // namespace gyrefs::fuse
