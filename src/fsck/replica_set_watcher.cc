#include "fsck/replica_set_watcher.h"

#include "base/timeouts.h"
#include "cluster/cluster_admin.h"
#include "cluster/damage_reporting.h"
#include "proto/block.pb.h"
#include "runtime/combinators.h"

namespace gyrefs::fsck {
namespace {

// The replies are indexed like Config::block_servers, because the disk table may be unavailable.
template <typename Reply, typename Request>
Task<std::vector<Result<Reply>>> call_block_servers(const Environment& environment, rpc::RpcClient& rpc,
                                                    const Request& request) {
  std::vector<Task<Result<Reply>>> calls;
  calls.reserve(environment.config.block_servers.size());
  for (const BlockServerConfig& server : environment.config.block_servers) {
    calls.push_back(rpc.call<Reply>(rpc::Peer{server.address}, request,
                                    {.timeout = LeaseTiming(environment.config).base_period}));
  }
  return collect_all(environment.runtime, std::move(calls));
}

Task<bool> is_any_node_mounted(const Environment& environment, rpc::RpcClient& rpc) {
  const Result<cluster::MembershipStatus> status = co_await cluster::fetch_membership_status(
      environment, rpc, LeaseTiming(environment.config).base_period / 2);
  co_return status.ok() && std::ranges::any_of(status->leases, [&](const auto& entry) {
    const auto& [incarnation, lease] = entry;
    // The commit of this expulsion may need the damaged set.
    if (!lease.expulsion_reason.empty() && lease.remaining_time == Duration::zero()) return false;
    const cluster::Member* member = status->view.find_active_member(incarnation);
    return member != nullptr && member->role == cluster::MemberRole::kNode &&
           member->name != cluster::kRepairMemberName;
  });
}

}  // namespace

Task<Status> watch_replica_sets(Environment environment, const RepairLog* repair_log) {
  rpc::RpcClient rpc(environment, kNoIncarnation);
  const proto::BlockServerStatusRequest status_request;
  const proto::SalvageMetadataRequest salvage_request;
  for (;; co_await environment.runtime.sleep_for(LeaseTiming(environment.config).base_period / 10)) {
    const auto replies =
        co_await call_block_servers<proto::BlockServerStatusReply>(environment, rpc, status_request);
    if (std::ranges::none_of(replies, [](const auto& reply) { return reply.ok() && reply->needs_salvage(); }))
      continue;
    if (repair_log == nullptr) {
      co_return make_error(EUCLEAN,
                           "every replica of some metadata is damaged, so it cannot be checked; "
                           "gyrefs fsck --repair makes the rest of it available");
    }
    if (co_await is_any_node_mounted(environment, rpc)) continue;
    (*repair_log)("Merging the damaged replicas of some metadata: any file or directory may be outdated");
    co_await call_block_servers<proto::SalvageMetadataReply>(environment, rpc, salvage_request);
  }
}

}  // namespace gyrefs::fsck
