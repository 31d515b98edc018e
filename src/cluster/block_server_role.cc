#include "cluster/block_server_role.h"

#include "block/block_server.h"
#include "cluster/leader_client.h"
#include "cluster/vote_service.h"

namespace gyrefs {
namespace {

Task<> renew_disk_lease(Environment environment, BlockServer& block_server, DiskId disk_id) {
  const LeasePeriod period = LeaseTiming(environment.config).disk;
  RpcClient rpc(environment, kNoIncarnation);
  LeaderClient leader(environment, rpc);
  TimePoint lease_end = environment.runtime.get_time();
  Epoch applied_epoch = 0;
  const GaugeRegistration registration = environment.metrics.register_gauges([&](GaugeList& gauges) {
    gauges.add("lease_margin_seconds", std::max(lease_end - environment.runtime.get_time(), 0ns));
  });
  const auto make_request = [&] {
    proto::RenewDiskLeaseRequest request;
    request.set_disk(disk_id);
    request.set_boot_id(block_server.get_boot_id());
    request.set_fence_epoch(applied_epoch);
    request.set_max_wait_time(period.get_max_wait_time(lease_end - environment.runtime.get_time()).count());
    return request;
  };
  while (true) {
    const auto [reply, send_time] =
        co_await leader.call<proto::RenewDiskLeaseReply>(make_request, period.renewal_interval);
    if (reply.lease_duration() > 0) {
      lease_end =
          std::max(lease_end, send_time + std::min(Duration(reply.lease_duration()), period.duration));
      block_server.extend_lease(lease_end);
    }
    if (reply.has_fence()) {
      const auto& fence = reply.fence();
      co_await block_server.apply_fence_table(
          {fence.epoch(), fence.next_incarnation(), {fence.active().begin(), fence.active().end()}});
      applied_epoch = std::max(applied_epoch, fence.epoch());
    } else {
      co_await environment.runtime.sleep_until(send_time + period.renewal_interval / 16);
    }
  }
}

}  // namespace

Task<Status> run_block_server(Environment environment, RpcServer& server, Disk& disk, DiskId disk_id,
                              std::function<void()> on_open) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<BlockServer> block_server,
                      co_await BlockServer::open(environment, server, disk, disk_id));
  if (on_open) on_open();
  VoteService votes(environment, server);
  TaskGroup group(environment.tasks);
  group.spawn(renew_disk_lease(environment.with_tasks(group), *block_server, disk_id));
  co_return co_await block_server->wait_for_failure();
}

}  // namespace gyrefs
