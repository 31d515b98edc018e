#include "fs/disk_link_wait.h"

#include <absl/strings/str_join.h>

#include "block/disk_peer.h"
#include "block/placement.h"
#include "cluster/cluster_admin.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

// The replicas of a disk that stays down move to other disks.
bool has_replica(const Config& config, const DiskTable& table, DiskId disk) {
  const block::Placement placement(config);
  return std::ranges::any_of(placement.get_groups(table),
                             [disk](const PlacementGroup& group) { return group.has_disk(disk); });
}

Task<bool> is_disk_reachable(const Environment& environment, rpc::RpcClient& rpc,
                             const cluster::ClusterView& view, DiskId disk) {
  if (!view.disks.at(disk).is_up()) co_return false;
  // This request needs no incarnation and no disk access.
  proto::FetchDiskTableRequest request;
  request.set_known_epoch(view.disk_table.epoch);
  const auto reply = co_await rpc.call<proto::FetchDiskTableReply>(
      block::get_disk_peer(environment.config, view.disk_table, disk), request);
  co_return !has_error(reply, ClusterError::kUnreachable);
}

}  // namespace

Task<> wait_for_disk_links(Environment environment, std::vector<DiskId> blocking_disks) {
  if (blocking_disks.size() <= environment.config.fault_tolerance) co_return;
  rpc::RpcClient rpc(environment, kNoIncarnation);
  std::vector<std::string> logged_names;
  for (Backoff backoff(environment.runtime, kSlowRetry);; co_await backoff.wait_for_retry()) {
    const Result<cluster::ClusterView> view = co_await cluster::fetch_cluster_view(environment, rpc);
    // The standby managers detect an unreachable leader by the join requests.
    if (!view.ok()) co_return;
    std::erase_if(blocking_disks, [&](DiskId disk) { return disk >= view->disks.size(); });
    std::vector<Task<bool>> probes;
    probes.reserve(blocking_disks.size());
    for (const DiskId disk : blocking_disks)
      probes.push_back(is_disk_reachable(environment, rpc, *view, disk));
    const std::vector<bool> is_reachable = co_await collect_all(environment.runtime, std::move(probes));
    size_t unreachable_count = 0;
    std::vector<std::string> awaited_names;
    for (size_t index = 0; index < blocking_disks.size(); ++index) {
      const DiskId disk = blocking_disks[index];
      if (is_reachable[index] || !has_replica(environment.config, view->disk_table, disk)) continue;
      ++unreachable_count;
      if (view->disks[disk].is_up()) awaited_names.push_back(view->disk_table.entries.at(disk).name);
    }
    if (unreachable_count <= environment.config.fault_tolerance || awaited_names.empty()) co_return;
    if (std::exchange(logged_names, awaited_names) != awaited_names) {
      environment.logger.warn("the join waits for unreachable block servers that are up: {}",
                              absl::StrJoin(awaited_names, ", "));
    }
  }
}

}  // namespace gyrefs::fs
