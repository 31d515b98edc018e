#pragma once

#include "block/server/access_control.h"
#include "block/server/monitored_disk.h"
#include "rpc/rpc_server.h"
#include "runtime/batcher.h"
#include "runtime/range_cache.h"

namespace gyrefs::block {

// Serves the data area to BlockClient.
class DataService {
 public:
  DataService(const Environment& environment, rpc::RpcServer& server, MonitoredDisk& disk,
              const DiskLayout& layout, MetadataStore& store, AccessControl& access);

 private:
  // Bounds the device queue in front of a commit of the metadata log.
  static constexpr uint64_t kMaxWriteBytesInFlight = 16 * kMiB;
  static constexpr uint64_t kMaxReadBytesInFlight = 32 * kMiB;
  // A cache entry is sent without a copy from this read on. With fewer, the copies cost less than new pages
  // do.
  static constexpr uint64_t kZeroCopyReadCount = 4;

  Task<Result<proto::SectorsReply>> write_sectors(const proto::WriteSectorsRequest& request,
                                                  rpc::CallContext& context);
  Task<Result<proto::SectorsReply>> read_sectors(const proto::ReadSectorsRequest& request,
                                                 rpc::CallContext& context);
  Result<Range> get_byte_range(uint64_t first_sector, uint64_t sector_count) const;
  Task<Result<Buffer>> read_from_disk(Range range);
  Task<Status> sync_disk(std::monostate, const Batcher<>::Batch& writes);

  Environment environment_;
  MonitoredDisk& disk_;
  DiskLayout layout_;
  MetadataStore& store_;
  AccessControl& access_;
  Semaphore read_budget_{kMaxReadBytesInFlight};
  RangeCache cache_;
  Semaphore write_budget_{kMaxWriteBytesInFlight};
  Batcher<> syncs_;
  uint64_t& served_write_bytes_ = environment_.metrics.get_counter("served_write_bytes");
  uint64_t& served_read_bytes_ = environment_.metrics.get_counter("served_read_bytes");
  Histogram& write_latency_ = environment_.metrics.get_histogram("served_write_latency");
  Histogram& read_latency_ = environment_.metrics.get_histogram("served_read_latency");
  rpc::RpcService service_;
};

}  // namespace gyrefs::block
