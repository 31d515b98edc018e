#pragma once

#include "block/server/access_control.h"
#include "block/server/monitored_disk.h"
#include "block/server/sector_cache.h"
#include "rpc/rpc_server.h"

namespace gyrefs::block {

// Serves the data area to BlockClient.
class DataService {
 public:
  DataService(const Environment& environment, rpc::RpcServer& server, MonitoredDisk& disk,
              const DiskLayout& layout, MetadataStore& store, AccessControl& access);

 private:
  // Bounds the device queue in front of a commit of the metadata log.
  static constexpr uint64_t kMaxWriteBytesInFlight = 16 * kMiB;

  Task<Result<proto::SectorsReply>> write_sectors(const proto::WriteSectorsRequest& request,
                                                  rpc::CallContext& context);
  Task<Result<proto::SectorsReply>> read_sectors(const proto::ReadSectorsRequest& request,
                                                 rpc::CallContext& context);
  Task<Result<proto::ProbeDiskReply>> probe_disk(const proto::ProbeDiskRequest& request,
                                                 rpc::CallContext& context);
  Result<Range> get_byte_range(uint64_t first_sector, uint64_t sector_count) const;
  // Waits for a sync that starts after the call. Concurrent callers share it.
  Task<Status> wait_for_sync();
  Task<> run_syncs();

  Environment environment_;
  MonitoredDisk& disk_;
  DiskLayout layout_;
  MetadataStore& store_;
  AccessControl& access_;
  SectorCache cache_;
  Semaphore write_budget_{kMaxWriteBytesInFlight};
  // Set when the next sync has finished. Null while no write waits for one.
  std::shared_ptr<Event> next_sync_;
  Condition sync_requested_;
  uint64_t& served_write_bytes_ = environment_.metrics.get_counter("served_write_bytes");
  uint64_t& served_read_bytes_ = environment_.metrics.get_counter("served_read_bytes");
  Histogram& write_latency_ = environment_.metrics.get_histogram("served_write_latency");
  Histogram& read_latency_ = environment_.metrics.get_histogram("served_read_latency");
  TaskGroup tasks_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::block
