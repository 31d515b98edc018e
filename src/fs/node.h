#pragma once

#include <functional>
#include <type_traits>

#include "fs/file_system.h"
#include "rpc/rpc_server.h"

namespace gyrefs::cluster {
class LeaseListener;
}  // namespace gyrefs::cluster

namespace gyrefs::fs {

class NodeInstance;

// A file system node for the life of a process. It joins the cluster, and rejoins as a new incarnation after
// an expulsion.
class Node {
 public:
  // Runs in each incarnation, and is cancelled when that ends.
  using Service = std::function<Task<>(NodeInstance&)>;

  Node(const Environment& environment, rpc::RpcServer& server, std::string name,
       cluster::MemberRole role = cluster::MemberRole::kNode, Service service = nullptr);

  void set_kernel_cache_listener(KernelCacheListener* listener);
  void set_lease_listener(cluster::LeaseListener* listener);
  // As in Membership, for this incarnation and all later ones.
  void set_problem(std::string problem);
  // Returns kNoIncarnation while the node is no member.
  Incarnation get_incarnation() const;
  // Returns Member::join_id of that incarnation, or 0.
  uint64_t get_join_id() const;
  // Waits until the node has joined and the root directory exists.
  Task<> wait_until_ready();
  // Called after a read of `inode`. Updates its access time in the background if that is outdated.
  void record_access(InodeId inode);
  // Hands over every role, and leaves the cluster. Bounded in time. Later operations fail with EIO.
  // Those that it interrupts fail at their deadlines, because this node does not learn of its own recovery.
  Task<> shut_down();

  // Runs operation(FileSystem&), which returns Task<Status> or Task<Result<T>>, in the current incarnation,
  // and returns its result once the lease is confirmed (I7). Fails with EIO at `deadline`, or if the
  // incarnation ends first. A change has then taken effect already, or never does (I14).
  // `operation` may be a lambda coroutine. It may outlive the call, so it captures by value.
  template <typename Operation>
  std::invoke_result_t<Operation, FileSystem&> run(Operation operation, TimePoint deadline) {
    using Value = typename std::invoke_result_t<Operation, FileSystem&>::Value;
    if (!co_await wait_for_instance(deadline)) co_return make_error(EIO, "the node is not a cluster member");
    const auto result = std::make_shared<std::optional<Value>>();
    if (co_await run_in_instance(execute(std::move(operation), result), deadline))
      co_return std::move(**result);
    co_await wait_for_pending_changes(deadline);
    co_return make_error(EIO, "the operation timed out, or the node was expelled");
  }
  // The deadline is Config::operation_timeout from now.
  template <typename Operation>
  std::invoke_result_t<Operation, FileSystem&> run(Operation operation) {
    return run(std::move(operation), environment_.runtime.get_time() + environment_.config.operation_timeout);
  }
  // Runs one method of FileSystem, with copies of `arguments`.
  template <typename Method, typename... Arguments>
  auto call(TimePoint deadline, Method method, Arguments... arguments) {
    return run([=](FileSystem& file_system) { return (file_system.*method)(arguments...); }, deadline);
  }

 private:
  template <typename Operation, typename Value>
  Task<> execute(Operation operation, std::shared_ptr<std::optional<Value>> result) {
    result->emplace(co_await operation(get_file_system()));
    co_await confirm_lease();
  }

  Task<> run_incarnations();
  Task<bool> wait_for_instance(TimePoint deadline);
  // Returns true if `task` finishes before the deadline and the end of the incarnation.
  Task<bool> run_in_instance(Task<> task, TimePoint deadline);
  // Waits until no change of an earlier incarnation can take effect any more, or until `deadline` (I14).
  Task<> wait_for_pending_changes(TimePoint deadline);
  Task<> watch_write_replay(Incarnation incarnation);
  FileSystem& get_file_system();
  Task<> confirm_lease();

  Environment environment_;
  rpc::RpcServer& server_;
  std::string name_;
  cluster::MemberRole role_;
  Service service_;
  KernelCacheListener* listener_ = nullptr;
  cluster::LeaseListener* lease_listener_ = nullptr;
  std::string problem_;
  NodeInstance* instance_ = nullptr;
  Condition instance_changed_;
  // Of the incarnations that have ended.
  TimePoint last_request_lease_end_ = TimePoint::min();
  // The expelled incarnations that had dirty writes, and are not known to be recovered.
  size_t pending_replay_count_ = 0;
  bool is_shut_down_ = false;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
