#pragma once

#include "cluster/cluster_view.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {

// Keeps state that is read without a lease check, such as the kernel's pages, within the lease.
class LeaseListener {
 public:
  virtual ~LeaseListener() = default;

  // The state must be dropped from `end` on. Others may change it after LeaseTiming::cache_margin and the
  // granted invalidation time.
  virtual void set_lease_end(TimePoint end) = 0;
  // Drops the state now. Awaited before the member gives up its lease.
  virtual Task<> end_lease() = 0;

  // Returns the time beyond cache_margin that dropping the state may take, up to kMaxInvalidationTime, once
  // it differs from `previous_time`.
  virtual Task<Duration> wait_for_invalidation_time(Duration previous_time) {
    Condition never_notified;
    co_await never_notified.wait();
    co_return previous_time;
  }
  // Every present and future leader waits at least `time`.
  virtual void set_granted_invalidation_time(Duration /*time*/) {}
};

// Declares, until destruction, that a node waits for its own kernel or for a calling thread. Any user can
// prolong such a wait, and an expulsion would not end it.
struct KernelWait : ListHook {
  TimePoint start_time;
};

// One incarnation's lease and view of the cluster. Views arrive promptly and in epoch order, but some may be
// skipped.
class Membership {
 public:
  virtual ~Membership() = default;

  virtual Incarnation get_incarnation() const = 0;
  // Returns Member::join_id.
  virtual uint64_t get_join_id() const = 0;
  // Of the newest view that a leader with this incarnation's history has sent.
  virtual StampId get_stamp_id() const = 0;
  // Returns Member::session_id.
  virtual uint64_t get_session_id() const = 0;
  // The client whose requests carry this incarnation.
  virtual rpc::RpcClient& get_rpc_client() = 0;

  // The reference stays valid, but the contents change at any suspension point.
  virtual const ClusterView& get_view() const = 0;
  // Notified after each change of the view.
  virtual Condition& get_view_condition() = 0;
  Task<> wait_for_epoch(Epoch epoch) {
    while (get_view().epoch < epoch) co_await get_view_condition().wait();
  }

  // `listener` may be null. It is removed before `leave`.
  virtual void set_lease_listener(LeaseListener* listener) = 0;
  virtual bool has_lease() = 0;
  // Returns when the last granted lease ends. After wait_for_lease, that is later than any time that was read
  // before the call, even if the process has paused since.
  virtual TimePoint get_lease_end() const = 0;
  // Returns at once while the lease is valid, and never if the incarnation is expelled. An answer that was
  // computed from cached state before this call may be given after it (I7).
  virtual Task<> wait_for_lease() = 0;
  // Returns once the incarnation has learned that it is expelled.
  virtual Task<> wait_until_expelled() = 0;

  // Reports that calls to the active member `peer` keep failing although the caller needs it. Cheap; callers
  // repeat it after each failed attempt. If the reports persist while both renew their leases, the cluster
  // manager expels one of the two: the one that fewer other members can reach.
  virtual void report_unreachable(Incarnation peer) = 0;
  // Reports that the active member `peer` has blocked others for a long time, and names no cause other than
  // itself. Cheap; the caller repeats it every few seconds while that lasts. The cluster manager expels
  // `peer` unless the whole cluster is, or recently was, impaired: more than f failure groups down, a
  // recovery in progress, or a change of the cluster manager. Nor does it if `peer` has had a KernelWait.
  virtual void report_stalled(Incarnation peer) = 0;
  void begin_kernel_wait(KernelWait& wait) {
    wait.start_time = runtime_.get_time();
    kernel_waits_.push_back(wait);
  }
  // Each renewal carries `problem` to the cluster manager, for `gyrefs status`. Empty if there is none.
  void set_problem(std::string problem) { problem_ = std::move(problem); }
  // Ends the lapses of this incarnation's predecessors, which releases what they have retained. Returns once
  // that is committed, and never if this incarnation ends first.
  virtual Task<> finish_resumption(bool has_resumed) = 0;
  // Gives up the lease and asks for expulsion without delay. Returns when that is committed, or after a
  // timeout.
  virtual Task<> leave() = 0;

  // Calls the member `target` once. Fails with kUnreachable if it is not active, or stops being active during
  // the call. Waits briefly for a newer view if `target` is newer than the view. After a connection failure,
  // reports the peer as unreachable and delays the return, so that the caller may retry in a plain loop.
  template <typename Reply, typename Request>
  Task<Result<Reply>> call_member(Incarnation target, const Request& request, rpc::CallOptions options = {});

 protected:
  // A call_member in progress.
  struct MemberCall : ListHook {
    Incarnation target = kNoIncarnation;
    // Notified when the call finishes or `target` stops being active.
    Condition finished;
  };

  explicit Membership(Runtime& runtime) : runtime_(runtime) {}

  // Ends the calls whose target is no longer active. Called after each change of the view.
  void interrupt_member_calls();
  const std::string& get_problem() const { return problem_; }
  bool has_kernel_wait_since(TimePoint time) const {
    return !kernel_waits_.empty() && kernel_waits_.front().start_time <= time;
  }

 private:
  // Returns once the view lists `target` or shows that it is not active, or after a timeout.
  Task<> wait_for_member(Incarnation target);
  // Returns the error of a call to `target`, after the delay for a retry. `cause` is the connection failure,
  // or success if `target` is not active.
  Task<Status> fail_member_call(Incarnation target, Status cause);

  Runtime& runtime_;
  IntrusiveList<MemberCall> member_calls_;
  // Oldest first.
  IntrusiveList<KernelWait> kernel_waits_;
  std::string problem_;
};

template <typename Reply, typename Request>
Task<Result<Reply>> Membership::call_member(Incarnation target, const Request& request,
                                            rpc::CallOptions options) {
  if (target >= get_view().next_incarnation) co_await wait_for_member(target);
  std::optional<Result<Reply>> result;
  if (const Member* member = get_view().find_active_member(target)) {
    MemberCall call;
    call.target = target;
    member_calls_.push_back(call);
    TaskGroup group(runtime_);
    group.spawn(internal::store_result(
        get_rpc_client().call<Reply>(rpc::Peer{member->address, target}, request, std::move(options)), result,
        &call.finished));
    co_await call.finished.wait();
  }
  if (!result || get_view().find_active_member(target) == nullptr) {
    co_return co_await fail_member_call(target, absl::OkStatus());
  }
  if (!result->ok() && has_error(*result, ClusterError::kUnreachable)) {
    co_return co_await fail_member_call(target, result->status());
  }
  co_return std::move(result).value();
}

// Joins as a new incarnation, retrying until a cluster manager admits it, which takes longer after repeated
// failures of a node (AdmissionControl). Sets the incarnation of `server`, whose address is published, so
// that it refuses the requests of expelled members. `name` is the name in Config::managers for a manager. A
// manager's lease never outlasts the cluster manager's own, so it lapses briefly during a failover.
// `session_id` is the Member::session_id of a lapsed incarnation that the new one tries to continue, or 0.
Task<std::unique_ptr<Membership>> join_cluster(Environment environment, rpc::RpcServer& server,
                                               std::string name, MemberRole role, uint64_t session_id = 0);

}  // namespace gyrefs::cluster
