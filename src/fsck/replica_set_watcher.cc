#include "fsck/replica_set_watcher.h"

#include "base/timeouts.h"
#include "block/client/disk_table_fetch.h"
#include "cluster/cluster_admin.h"
#include "cluster/damage_reporting.h"
#include "fsck/checker.h"
#include "proto/block.pb.h"
#include "runtime/combinators.h"

namespace gyrefs::fsck {
namespace {

// Uses both the configuration, which may be outdated, and the disk table, which may be unavailable.
template <typename Reply, typename Request>
Task<std::vector<Result<Reply>>> call_block_servers(const Environment& environment, rpc::RpcClient& rpc,
                                                    const Request& request) {
  std::set<Address> addresses;
  for (const BlockServerConfig& server : environment.config.block_servers) addresses.insert(server.address);
  for (const DiskEntry& entry : environment.disk_directory.get_table().entries) {
    if (entry.has_address()) addresses.insert(entry.address);
  }
  std::vector<Task<Result<Reply>>> calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses) {
    calls.push_back(rpc.call<Reply>(rpc::Peer{address}, request,
                                    {.timeout = LeaseTiming(environment.config).base_period}));
  }
  return collect_all(environment.runtime, std::move(calls));
}

// Returns the name of a node that the leader takes for mounted.
Task<std::optional<std::string>> find_mounted_node(const Environment& environment, rpc::RpcClient& rpc) {
  const Result<cluster::MembershipStatus> status = co_await cluster::fetch_membership_status(
      environment, rpc, LeaseTiming(environment.config).base_period / 2);
  if (!status.ok()) co_return std::nullopt;
  for (const auto& [incarnation, lease] : status->leases) {
    // The commit of this expulsion may need the damaged set.
    if (!lease.expulsion_reason.empty() && lease.remaining_time == Duration::zero()) continue;
    const cluster::Member* member = status->view.find_active_member(incarnation);
    if (member != nullptr && member->role == cluster::MemberRole::kNode &&
        member->name != cluster::kRepairMemberName)
      co_return member->name;
  }
  co_return std::nullopt;
}

}  // namespace

Task<Status> watch_replica_sets(Environment environment, const RepairLog* repair_log) {
  rpc::RpcClient rpc(environment, kNoIncarnation);
  const proto::BlockServerStatusRequest status_request;
  const proto::SalvageMetadataRequest salvage_request;
  const TimePoint departure_deadline =
      environment.runtime.get_time() + get_departure_timeout(environment.config);
  for (;; co_await environment.runtime.sleep_for(LeaseTiming(environment.config).base_period / 10)) {
    co_await block::fetch_disk_table(environment, rpc, environment.runtime.get_random_number());
    const auto replies =
        co_await call_block_servers<proto::BlockServerStatusReply>(environment, rpc, status_request);
    if (std::ranges::none_of(replies, [](const auto& reply) { return reply.ok() && reply->needs_salvage(); }))
      continue;
    if (repair_log == nullptr) {
      co_return make_error(EUCLEAN,
                           "every replica of some metadata is damaged, so it cannot be checked; "
                           "gyrefs fsck --repair makes the rest of it available");
    }
    if (const std::optional<std::string> name = co_await find_mounted_node(environment, rpc)) {
      if (environment.runtime.get_time() > departure_deadline) co_return make_mounted_node_error(*name);
      continue;
    }
    (*repair_log)("Merging the damaged replicas of some metadata: any file or directory may be outdated");
    co_await call_block_servers<proto::SalvageMetadataReply>(environment, rpc, salvage_request);
  }
}

}  // namespace gyrefs::fsck
