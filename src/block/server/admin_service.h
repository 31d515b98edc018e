#pragma once

#include "block/server/monitored_disk.h"
#include "block/server/replica.h"
#include "rpc/rpc_server.h"

namespace gyrefs::block {

// Reports the state of a block server, and scrubs its metadata area on request and once in each
// Config::scrub_interval. Each start of the block server verifies the metadata area too.
class AdminService {
 public:
  AdminService(const Environment& environment, rpc::RpcServer& server, MonitoredDisk& disk,
               MetadataStore& store, ReplicaTable& replicas, uint64_t boot_id,
               std::function<bool()> is_caught_up);

 private:
  Task<Result<proto::BlockServerStatusReply>> handle_status(const proto::BlockServerStatusRequest& request,
                                                            rpc::CallContext& context);
  Task<Result<proto::ScrubMetadataReply>> handle_scrub(const proto::ScrubMetadataRequest& request,
                                                       rpc::CallContext& context);
  Task<Result<proto::AcknowledgeMetadataLossReply>> acknowledge_loss(
      const proto::AcknowledgeMetadataLossRequest& request, rpc::CallContext& context);
  bool has_loss() const;
  // Verifies the entries at the log `positions`, one at a time, until `deadline`.
  Task<proto::ScrubMetadataReply> scrub_entries(Range positions, TimePoint deadline);
  Task<> run_background_scrubs();

  Environment environment_;
  MonitoredDisk& disk_;
  MetadataStore& store_;
  ReplicaTable& replicas_;
  uint64_t boot_id_;
  std::function<bool()> is_caught_up_;
  GaugeRegistration gauges_;
  TaskGroup tasks_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::block
