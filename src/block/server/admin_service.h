#pragma once

#include "block/server/replica.h"
#include "block/server/structure_scrubber.h"
#include "rpc/rpc_server.h"

namespace gyrefs::block {

// Reports the state of a block server, and scrubs its metadata area on request and once in each
// Config::scrub_interval. Each start of the block server verifies the disk log too.
class AdminService {
 public:
  AdminService(const Environment& environment, rpc::RpcServer& server, MonitoredDisk& disk,
               MetadataStore& store, StructureScrubber& scrubber, ReplicaTable& replicas, uint64_t boot_id,
               std::function<bool()> is_caught_up);

 private:
  Task<Result<proto::BlockServerStatusReply>> handle_status(const proto::BlockServerStatusRequest& request,
                                                            rpc::CallContext& context);
  Task<Result<proto::ScrubMetadataReply>> handle_scrub(const proto::ScrubMetadataRequest& request,
                                                       rpc::CallContext& context);
  Task<Result<proto::AcknowledgeMetadataLossReply>> acknowledge_loss(
      const proto::AcknowledgeMetadataLossRequest& request, rpc::CallContext& context);
  bool has_loss() const;
  Task<Result<proto::AdvanceWriteCounterReply>> advance_write_counter(
      const proto::AdvanceWriteCounterRequest& request, rpc::CallContext& context);
  uint64_t count_unreadable_sectors() const {
    return disk_.get_unreadable_ranges().get_total_length() / kSectorSize;
  }
  Task<proto::ScrubMetadataReply> run_scrub_step(proto::ScrubMetadataRequest request, TimePoint deadline);
  // Verifies the pages from `cursor` on until `deadline`, and advances it. Returns true after the last one.
  Task<bool> scrub_pages(proto::PageCursor& cursor, TimePoint deadline, proto::ScrubMetadataReply& reply);
  // Verifies the resident entries at the log `positions`, one at a time, until `deadline`.
  // Returns the position that it has reached.
  Task<uint64_t> scrub_entries(Range positions, TimePoint deadline, proto::ScrubMetadataReply& reply);
  Task<> run_background_scrubs();

  Environment environment_;
  MonitoredDisk& disk_;
  MetadataStore& store_;
  StructureScrubber& scrubber_;
  ReplicaTable& replicas_;
  uint64_t boot_id_;
  std::function<bool()> is_caught_up_;
  GaugeRegistration gauges_;
  TaskGroup tasks_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::block
