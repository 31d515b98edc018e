#pragma once

#include <functional>
#include <type_traits>

#include "cluster/cluster_view.h"
#include "fs/change_outcome.h"
#include "fs/file_system.h"
#include "fs/silence_clock.h"
#include "fs/snapshot/snapshot_ids.h"
#include "rpc/rpc_server.h"

namespace gyrefs::cluster {
class LeaseListener;
}  // namespace gyrefs::cluster

namespace gyrefs::fs {

class CacheExporter;
class NodeInstance;
struct SessionState;

// A file system node for the life of a process. It joins the cluster, and rejoins as a new incarnation after
// the end of a lease. A session is the series of incarnations from a join to an expulsion: each resumes after
// the lapse of the previous one, with its handles, claims, locks and calls.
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
  // Returns kNoIncarnation while no incarnation serves calls.
  Incarnation get_incarnation() const;
  // Returns the first incarnation of the session, or kNoIncarnation between an expulsion and the next join.
  Incarnation get_session() const { return session_; }
  // Counts the sessions that have begun on disks which lack the history of the previous one, for example
  // after the restore of images. An inode number may then name another file.
  uint64_t get_history_change_count() const { return history_change_count_; }
  // Returns Member::join_id of that incarnation, or 0.
  uint64_t get_join_id() const;
  // Waits until the node has joined and the root directory exists.
  Task<> wait_until_ready();
  // Called after a read of `inode`. Updates its access time in the background if that is outdated.
  void record_access(InodeId inode);
  // Returns null while no incarnation serves calls. The result is valid until the next suspension.
  CacheExporter* find_cache_exporter() const;
  // Hands over every role, and leaves the cluster. Bounded in time. Later operations fail with EIO.
  // Those that it interrupts fail at their deadlines, because this node does not learn of its own recovery.
  Task<> shut_down();

  // Runs operation(FileSystem&), which returns Task<Status> or Task<Result<T>>, in the current incarnation,
  // and returns its result once the lease is confirmed (I7). Fails with EIO at `deadline`, or if the session
  // ends first. A change has then taken effect already, or never does (I14).
  // After a lapse, `operation` runs again, and skips a change that has taken effect. One that has begun
  // several changes fails instead, and so does one with a deadline if the lapse has lost a claim. So an
  // operation without a deadline, such as a release, must rely on a claim only through a handle.
  // It may be a lambda coroutine. It may outlive the call, so it captures by
  // value.
  template <typename Operation>
  std::invoke_result_t<Operation, FileSystem&> run(Operation operation, TimePoint deadline) {
    using Value = typename std::invoke_result_t<Operation, FileSystem&>::Value;
    if (is_shut_down_) co_return make_error(EIO, "the node is not a cluster member");
    const auto result = std::make_shared<std::optional<Value>>();
    const auto call = add_call(
        [this, owned_operation = std::move(operation), result] { return execute(owned_operation, *result); },
        deadline);
    CO_RETURN_IF_ERROR(co_await wait_for_result(*call));
    co_return std::move(**result);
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

  // FileSystem::release_lock, which takes effect after a lapse even if the call has timed out by then.
  Task<Status> release_lock(token::FileLock lock, TimePoint deadline);

 private:
  // Is in calls_ while it has a caller and no result.
  struct Call : ListHook, std::enable_shared_from_this<Call> {
    void end() {
      unlink();
      ended.set();
    }

    std::function<Task<>()> execute;
    TimePoint deadline;
    ChangeOutcome outcome;
    Event ended;
    bool has_started = false;
    bool is_finished = false;
  };

  // The session has lost an incarnation, and has not resumed yet.
  struct Lapse {
    std::shared_ptr<const SessionState> state;
    // cluster::Member::session_id.
    uint64_t session_id = 0;
    StampId stamp_id;
    // The last incarnation that has served calls, and those that have tried to resume. `holder` is the
    // newest.
    std::set<Incarnation> incarnations;
    cluster::LeaseHolder holder;
  };

  template <typename Operation, typename Value>
  Task<> execute(const Operation& operation, std::optional<Value>& result) {
    result.emplace(co_await operation(get_file_system()));
    co_await confirm_lease();
  }

  Task<> run_incarnations();
  // Makes `instance` the current one, and starts the calls in their order.
  void start_serving(NodeInstance& instance);
  std::shared_ptr<Call> add_call(std::function<Task<>()> execute, TimePoint deadline);
  void start_call(Call& call);
  static Task<> run_call(std::shared_ptr<Call> call);
  // Returns true if `call` finishes before its deadline and the end of the session.
  static Task<bool> wait_for_call(Call& call);
  Task<Status> wait_for_result(Call& call);
  void fail_calls();
  // Waits until no change of an earlier incarnation can take effect any more, or until `deadline` (I14).
  Task<> wait_for_pending_changes(TimePoint deadline);
  Task<> watch_write_replay(Incarnation incarnation);
  FileSystem& get_file_system();
  Task<> confirm_lease();

  // node_resumption.cc
  Task<> run_silence_clock();
  // Begins or continues a lapse, or ends the session.
  void record_end_of_incarnation(NodeInstance& instance);
  bool can_resume(const cluster::ClusterView& view);
  Task<> resume_session(NodeInstance& instance);
  // Turns the lapse into an expulsion.
  void end_session();

  Environment environment_;
  rpc::RpcServer& server_;
  std::string name_;
  cluster::MemberRole role_;
  Service service_;
  KernelCacheListener* listener_ = nullptr;
  cluster::LeaseListener* lease_listener_ = nullptr;
  std::string problem_;
  NodeInstance* instance_ = nullptr;
  Incarnation session_ = kNoIncarnation;
  std::optional<Lapse> lapse_;
  // The last stamp of the previous session.
  StampId previous_stamp_id_;
  uint64_t history_change_count_ = 0;
  SnapshotIds snapshot_ids_;
  SilenceClock silence_clock_{environment_};
  // Oldest first.
  IntrusiveList<Call> calls_;
  Condition replay_finished_;
  // Of the incarnations that have ended.
  TimePoint last_request_lease_end_ = TimePoint::min();
  // The expelled incarnations that had dirty writes, and are not known to be recovered.
  size_t pending_replay_count_ = 0;
  bool is_shut_down_ = false;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
