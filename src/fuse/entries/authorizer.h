#pragma once

#include "base/invariant.h"
#include "fs/credentials.h"
#include "fs/node.h"
#include "fuse/caller/call_tracker.h"
#include "fuse/node_table.h"

namespace gyrefs::fuse {

// Parses the content of /proc/TID/status. Returns the file system ids, the groups and the capabilities.
Result<fs::Credentials> parse_thread_status(const std::string& text);
// Parses the content of /proc/TID/uid_map or gid_map of a thread in another user namespace, and returns the
// mapped ids of this one.
std::vector<Range> parse_id_map(const std::string& text);

// Supplies the members of Credentials that a request lacks. Copied freely.
class CredentialReader {
 public:
  // Reads the sysctl settings, and the user namespace of this process.
  CredentialReader();

  // Reads the settings fs.protected_* again.
  void read_settings();
  // Returns the credentials of `thread` itself. The kernel may have overridden them for the request.
  Result<fs::Credentials> read_credentials(const CallerThread& thread) const;
  // For a caller that /proc does not describe: no supplementary group, and capabilities only for root.
  fs::Credentials assume_credentials(uint32_t user_id, uint32_t group_id) const;

 private:
  void apply_settings(fs::Privileges& privileges) const;

  fs::Privileges settings_;
  std::string own_user_id_map_;
};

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
  Authorizer(const Environment& environment, fs::Node& node, NodeTable& nodes, CallTracker& calls)
      : environment_(environment), node_(node), nodes_(nodes), calls_(calls) {}

  // Returns the result of attempt(Credentials), a Task of a Status or a Result. The first attempt gets only
  // what is known without /proc, and a second one follows if that is not enough.
  template <typename Attempt>
  std::invoke_result_t<Attempt, fs::Credentials> authorize(const Request& request, AuthorizationScope scope,
                                                           Attempt attempt) {
    fs::Credentials caller = make_credentials(request, scope);
    CO_RETURN_IF_ERROR(check_lock_session(request));
    auto result = co_await attempt(caller);
    if (!has_error(result, ClusterError::kIncompleteCredentials)) co_return result;
    const bool is_exact = co_await complete_credentials(request, scope, caller);
    CO_RETURN_IF_ERROR(check_lock_session(request));
    result = co_await attempt(caller);
    if (!is_exact && needs_kernel_retry(request, get_status(result))) co_return make_error(ESTALE);
    co_return result;
  }

  // Like authorize, for an `attempt` that changes the file system. Sets Request::is_committed.
  template <typename Attempt>
  std::invoke_result_t<Attempt, fs::Credentials> run_change(const Request& request, AuthorizationScope scope,
                                                            Attempt attempt) {
    GYREFS_CHECK_INVARIANT(I8, !request.is_committed);
    auto result = co_await authorize(request, std::move(scope), std::move(attempt));
    // These only clear the set-id bits here, which a local disk does not undo after an error either.
    request.is_committed =
        result.ok() && !request.has_opcode(FUSE_WRITE, FUSE_FALLOCATE, FUSE_COPY_FILE_RANGE);
    co_return result;
  }

  // run_change with Node::call within the deadline of `request`, for a method whose last parameter is the
  // caller's Credentials.
  auto call_as_caller(const Request& request, AuthorizationScope scope, auto method, auto... arguments) {
    return run_change(request, std::move(scope), [=, this, &request](const fs::Credentials& caller) {
      return node_.call(request.deadline, method, arguments..., caller);
    });
  }

  // Returns the complete credentials of the caller, without approvals, for a request that the kernel does not
  // check. Fails with EPERM unless /proc confirms the ids of `request`, which overlayfs replaces,
  // and with EIO if it cannot be read in time.
  Task<Result<fs::Credentials>> read_exact_credentials(const Request& request);
  // Checks `mask` (R_OK, W_OK, X_OK) on the inode of such a request.
  Task<Status> verify_query(const Request& request, int mask);

  // Repeats the kernel's check of `mask` (R_OK, W_OK, X_OK) on the node of `request`, unless that was up to
  // date.
  Task<Status> verify_access(const Request& request, int mask);
  // The same for the check of open(2) with `flags`.
  Task<Status> verify_open(const Request& request, uint32_t flags);
  // Makes the checks that the kernel omits when a CREATE with `flags` opens the existing `file`.
  Task<Status> check_existing_file(const Request& request, fs::Attributes file, uint32_t flags);

 private:
  using Check = std::function<Status(const fs::Credentials&)>;

  Status check_lock_session(const Request& request) const {
    if (request.lock_session == kNoIncarnation || request.lock_session == node_.get_session()) return {};
    return make_error(EIO, "the node has lost its file locks during the request");
  }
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
  CallTracker& calls_;
  CredentialReader credential_reader_;
};

}  // namespace gyrefs::fuse
