#include "fsck/replica_set_watcher.h"

#include "base/timeouts.h"
#include "block/client/disk_table_fetch.h"
#include "cluster/cluster_admin.h"
#include "cluster/damage_reporting.h"
#include "cluster/renewal_observer.h"
#include "fsck/checker.h"
#include "proto/block.pb.h"
#include "runtime/combinators.h"

namespace gyrefs::fsck {
namespace {

// Uses both the configuration, which may be outdated, and the disk table, which may be unavailable. Omits the
// block servers that do not answer.
template <typename Reply, typename Request>
Task<std::map<Address, Reply>> call_block_servers(const Environment& environment, rpc::RpcClient& rpc,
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
  const std::vector<Result<Reply>> results = co_await collect_all(environment.runtime, std::move(calls));
  std::map<Address, Reply> replies;
  for (size_t index = 0; const Address& address : addresses) {
    if (const Result<Reply>& result = results[index++]; result.ok()) replies[address] = *result;
  }
  co_return replies;
}

// Fails with ENOSPC if a placement group has a disk with deferred entries, which lists no keys, and no
// majority of other disks that answer.
Status check_groups_can_list(const DiskTable& table,
                             const std::map<Address, proto::BlockServerStatusReply>& replies) {
  for (const PlacementGroup& group : table.groups) {
    std::vector<std::string> full_servers;
    std::vector<std::string> stopped_servers;
    for (const ReplicaSlot& slot : group.slots) {
      const DiskEntry& disk = table.entries.at(slot.disk);
      const auto reply = replies.find(disk.address);
      if (reply == replies.end()) {
        stopped_servers.push_back(disk.name);
      } else if (reply->second.metadata_usage().has_deferred_entries()) {
        full_servers.push_back(disk.name);
      }
    }
    if (full_servers.empty() || full_servers.size() + stopped_servers.size() <= group.slots.size() / 2)
      continue;
    const std::string alternative =
        stopped_servers.empty() ? "" : fmt::format("start {}, or ", fmt::join(stopped_servers, ", "));
    return make_error(ENOSPC,
                      fmt::format("fsck needs metadata that {} has missed and has no space for; {}mount a "
                                  "node and delete large files",
                                  fmt::join(full_servers, ", "), alternative));
  }
  return {};
}

// Needs no leader. Fails with EBUSY if another node than that of `server` requests a lease.
Task<> check_renewals(const Environment& environment, rpc::RpcClient& rpc, const rpc::RpcServer& server,
                      Status& status) {
  Result<std::set<Incarnation>> nodes = co_await cluster::list_renewing_nodes(environment, rpc);
  status = nodes.status();
  if (!nodes.ok()) co_return;
  nodes->erase(server.get_incarnation());
  if (!nodes->empty()) status = make_mounted_node_error(fmt::format("with incarnation {}", *nodes->begin()));
}

// Fails with EBUSY if a node is mounted, and with ETIMEDOUT if no manager answers.
Task<Status> check_no_node_is_mounted(const Environment& environment, rpc::RpcClient& rpc,
                                      const rpc::RpcServer& server) {
  Status renewal_status;
  TaskGroup renewal_check(environment.runtime);
  renewal_check.spawn(check_renewals(environment, rpc, server, renewal_status));
  const Result<cluster::MembershipStatus> status = co_await cluster::fetch_membership_status(
      environment, rpc, LeaseTiming(environment.config).base_period / 2);
  if (!status.ok()) {
    // The election may need the merge.
    co_await renewal_check.join();
    co_return renewal_status;
  }
  for (const auto& [incarnation, lease] : status->leases) {
    // The commit of this expulsion may need the damaged set.
    if (!lease.expulsion_reason.empty() && lease.remaining_time == Duration::zero()) continue;
    const cluster::Member* member = status->view.find_active_member(incarnation);
    if (member != nullptr && member->role == cluster::MemberRole::kNode &&
        member->name != cluster::kRepairMemberName)
      co_return make_mounted_node_error(member->name);
  }
  co_return Status();
}

}  // namespace

Task<Status> watch_replica_sets(Environment environment, const rpc::RpcServer& server,
                                const RepairLog* repair_log) {
  rpc::RpcClient rpc(environment, kNoIncarnation);
  const proto::BlockServerStatusRequest status_request;
  const proto::SalvageMetadataRequest salvage_request;
  const TimePoint departure_deadline =
      environment.runtime.get_time() + get_departure_timeout(environment.config);
  TimePoint last_listable_time = environment.runtime.get_time();
  for (;; co_await environment.runtime.sleep_for(LeaseTiming(environment.config).base_period / 10)) {
    co_await block::fetch_disk_table(environment, rpc, environment.runtime.get_random_number());
    const auto replies =
        co_await call_block_servers<proto::BlockServerStatusReply>(environment, rpc, status_request);
    const Status listing_status = check_groups_can_list(environment.disk_directory.get_table(), replies);
    if (listing_status.ok()) last_listable_time = environment.runtime.get_time();
    if (!listing_status.ok() &&
        environment.runtime.get_time() > last_listable_time + 2 * LeaseTiming(environment.config).base_period)
      co_return listing_status;
    if (std::ranges::none_of(replies, [](const auto& entry) { return entry.second.needs_salvage(); }))
      continue;
    if (repair_log == nullptr) {
      co_return make_error(EUCLEAN,
                           "every replica of some metadata is damaged, so it cannot be checked; "
                           "gyrefs fsck --repair makes the rest of it available");
    }
    if (const Status status = co_await check_no_node_is_mounted(environment, rpc, server); !status.ok()) {
      if (has_error(status, EBUSY) && environment.runtime.get_time() > departure_deadline) co_return status;
      continue;
    }
    (*repair_log)("Merging the damaged replicas of some metadata: any file or directory may be outdated");
    co_await call_block_servers<proto::SalvageMetadataReply>(environment, rpc, salvage_request);
  }
}

}  // namespace gyrefs::fsck
