#include "cluster/cluster_admin.h"

#include <fmt/format.h>

#include "cluster/leader_client.h"
#include "cluster/view_codec.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

template <typename Reply, typename Request>
Task<Result<Reply>> call_cluster_manager(Environment environment, rpc::RpcClient& rpc, Request request,
                                         Duration timeout) {
  LeaderClient leader(environment, rpc);
  auto reply = co_await run_with_timeout(environment.runtime, timeout,
                                         leader.call<Reply>([&request] { return request; }));
  if (reply) co_return std::move(reply->message);
  co_return make_error(ETIMEDOUT,
                       fmt::format("no answer from a cluster manager within {} ms", timeout / 1ms));
}

using ViewResult = Result<proto::FetchClusterViewReply>;

Task<std::vector<ViewResult>> call_all_managers(Environment environment, rpc::RpcClient& rpc,
                                                Duration timeout) {
  const proto::FetchClusterViewRequest request;
  std::vector<Task<ViewResult>> calls;
  calls.reserve(environment.config.managers.size());
  for (const ManagerConfig& manager : environment.config.managers) {
    calls.push_back(
        rpc.call<proto::FetchClusterViewReply>(rpc::Peer{manager.address}, request, {.timeout = timeout}));
  }
  co_return co_await collect_all(environment.runtime, std::move(calls));
}

}  // namespace

Task<Result<MembershipStatus>> fetch_membership_status(Environment environment, rpc::RpcClient& rpc,
                                                       Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto reply, co_await call_cluster_manager<proto::FetchClusterViewReply>(
                                            environment, rpc, proto::FetchClusterViewRequest(), timeout));
  MembershipStatus status;
  CO_ASSIGN_OR_RETURN(status.view, decode_view(reply.view()));
  environment.disk_directory.adopt_table(status.view.disk_table);
  for (const auto& lease : reply.leases()) {
    status.leases[lease.incarnation()] = {Duration(lease.silence()), Duration(lease.remaining_time()),
                                          lease.expulsion_reason(), lease.problem(), lease.program_version()};
  }
  for (const int64_t latency : reply.disk_latencies()) status.disk_latencies.emplace_back(latency);
  status.disk_latencies.resize(status.view.disks.size());
  co_return status;
}

Task<Result<ClusterView>> fetch_cluster_view(Environment environment, rpc::RpcClient& rpc, Duration timeout) {
  CO_ASSIGN_OR_RETURN(MembershipStatus status, co_await fetch_membership_status(environment, rpc, timeout));
  co_return std::move(status.view);
}

Task<> wait_for_recovery(Environment environment, std::vector<Incarnation> incarnations) {
  rpc::RpcClient rpc(environment, kNoIncarnation);
  for (Backoff backoff(environment.runtime, kPeerRetry);; co_await backoff.wait_for_retry()) {
    const Result<ClusterView> view = co_await fetch_cluster_view(environment, rpc);
    const auto is_recovered = [&](Incarnation incarnation) {
      return view->get_state(incarnation) == MemberState::kRecovered;
    };
    if (view.ok() && std::ranges::all_of(incarnations, is_recovered)) co_return;
  }
}

Task<> release_lease(Environment environment, LeaseHolder holder) {
  rpc::RpcClient rpc(environment, kNoIncarnation);
  proto::ReleaseLeaseRequest request;
  request.set_incarnation(holder.incarnation);
  request.set_join_id(holder.join_id);
  std::ignore = co_await call_cluster_manager<proto::ReleaseLeaseReply>(environment, rpc, request,
                                                                        environment.config.lease_duration);
}

Task<bool> is_cluster_running(Environment environment, rpc::RpcClient& rpc, Duration timeout) {
  co_return std::ranges::any_of(co_await call_all_managers(environment, rpc, timeout), &ViewResult::ok);
}

Task<bool> is_manager_running(Environment environment, rpc::RpcClient& rpc, Duration timeout) {
  co_return std::ranges::any_of(
      co_await call_all_managers(environment, rpc, timeout),
      [](const ViewResult& reply) { return reply.ok() || has_error(reply, ClusterError::kNotLeader); });
}

Task<Status> expel_member(Environment environment, rpc::RpcClient& rpc, Incarnation member,
                          Duration timeout) {
  CO_ASSIGN_OR_RETURN(const ClusterView view, co_await fetch_cluster_view(environment, rpc, timeout));
  if (member == kNoIncarnation || member >= view.next_incarnation) {
    co_return make_error(ENOENT, fmt::format("incarnation {} has never joined", member));
  }
  proto::ExpelMemberRequest request;
  request.set_incarnation(member);
  if (view.members.contains(member)) request.set_session_id(view.members.at(member).session_id);
  co_return (co_await call_cluster_manager<proto::ExpelMemberReply>(environment, rpc, request, timeout))
      .status();
}

Task<Status> change_disk(Environment environment, rpc::RpcClient& rpc, proto::ChangeDiskRequest request,
                         Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto reply, co_await call_cluster_manager<proto::ChangeDiskReply>(
                                            environment, rpc, std::move(request), timeout));
  co_return reply.error_code() == 0 ? Status() : make_error(reply.error_code(), reply.error_message());
}

}  // namespace gyrefs::cluster
