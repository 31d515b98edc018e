#include "cluster/stop_announcement.h"

#include "base/timeouts.h"
#include "cluster/view_codec.h"
#include "rpc/rpc_client.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

// A manager without the role may get it, as when the leader stops with the same machine.
Task<> call_manager(Environment environment, rpc::RpcClient& rpc, rpc::Peer manager,
                    const proto::AnnounceDiskStopRequest& request, Event& accepted) {
  while (true) {
    const auto reply = co_await rpc.call<proto::AnnounceDiskStopReply>(manager, request);
    if (reply.ok()) accepted.set();
    if (!has_error(reply, ClusterError::kNotLeader)) co_return;
    co_await environment.runtime.sleep_for(LeaseTiming(environment.config).retry_interval);
  }
}

}  // namespace

Task<> announce_disk_stop(Environment environment, size_t config_index) {
  proto::AnnounceDiskStopRequest request;
  *request.mutable_disk() =
      encode_disk_entry(make_disk_entry(environment.config.block_servers[config_index]));
  rpc::RpcClient rpc(environment, kNoIncarnation);
  Event finished;
  TaskGroup calls(environment.runtime);
  for (const ManagerConfig& manager : environment.config.managers)
    calls.spawn(call_manager(environment, rpc, {manager.address}, request, finished));
  TaskGroup observer(environment.runtime);
  observer.spawn(set_event_after(calls.join(), &finished));
  co_await finished.wait_until(environment.runtime.get_time() + kStopAnnouncementTimeout);
}

}  // namespace gyrefs::cluster
