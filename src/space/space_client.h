#pragma once

#include <set>

#include "cluster/leader_call.h"
#include "cluster/membership.h"
#include "proto/space.pb.h"
#include "runtime/backoff.h"

namespace gyrefs::space {

// Calls the SpaceManager at ClusterView::leader. Adds retries to cluster::call_leader, for a member.
//
// It does not use Membership::call_member: a new leader refuses these requests until it has opened the region
// table, which is no reason to report it as unreachable.
class SpaceClient {
 public:
  SpaceClient(const Environment& environment, cluster::Membership& membership)
      : runtime_(environment.runtime), membership_(membership) {}

  // One attempt. After a failure it returns with a delay, or once the view changes.
  template <typename Reply, typename Request>
  Task<Result<Reply>> call_once(const Request& request) {
    const cluster::ClusterView& view = membership_.get_view();
    const Incarnation leader = view.leader;
    // A deposed leader may still answer keepalives, and never the request.
    Result<Reply> reply = co_await run_until_first(
        runtime_, cluster::call_leader<Reply>(membership_.get_rpc_client(), view, request),
        fail_on_leader_change<Reply>(leader));
    if (reply.ok() || view.leader != leader) {
      backoff_.reset();
    } else {
      co_await membership_.get_view_condition().wait_until(backoff_.take_retry_time());
    }
    co_return reply;
  }

  // Retries the idempotent `request` until a leader answers it.
  template <typename Reply = proto::SpaceEmptyReply, typename Request>
  Task<Reply> call(Request request) {
    for (;;) {
      Result<Reply> reply = co_await call_once<Reply>(request);
      if (reply.ok()) co_return *std::move(reply);
    }
  }

 private:
  template <typename Reply>
  Task<Result<Reply>> fail_on_leader_change(Incarnation leader) {
    while (membership_.get_view().leader == leader) co_await membership_.get_view_condition().wait();
    co_return make_error(ClusterError::kUnreachable, "the leader has changed");
  }

  Runtime& runtime_;
  cluster::Membership& membership_;
  Backoff backoff_{runtime_, kPeerRetry};
};

// Asks the active member `member` to release its regions. One attempt of bounded duration.
Task<Status> request_region_return(cluster::Membership& membership, Incarnation member,
                                   bool is_short_of_space);
// Makes that attempt for all `owners` at once.
Task<> request_region_closure(Runtime& runtime, cluster::Membership& membership,
                              std::set<Incarnation> owners);

}  // namespace gyrefs::space
