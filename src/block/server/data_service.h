#pragma once

#include "block/server/access_control.h"
#include "block/server/background_throttle.h"
#include "block/server/monitored_disk.h"
#include "block/server/shard_table.h"
#include "rpc/rpc_server.h"
#include "runtime/batcher.h"
#include "runtime/range_cache.h"

namespace gyrefs::block {

// Serves the rows of the shards to BlockClient.
class DataService {
 public:
  DataService(const Environment& environment, rpc::RpcServer& server, MonitoredDisk& disk,
              const DiskLayout& layout, MetadataStore& store, AccessControl& access, ShardTable& shards);

  // Returns the rates between the last two measurements, which are at least kMinLoadInterval apart.
  TransferRates measure_transfer_rates();

 private:
  // Bounds the device queue in front of a commit of the disk log.
  static constexpr uint64_t kMaxWriteBytesInFlight = 16 * kMiB;
  static constexpr uint64_t kMaxReadBytesInFlight = 32 * kMiB;
  // A cache entry is sent without a copy from this read on. With fewer, the copies cost less than new pages
  // do.
  static constexpr uint64_t kZeroCopyReadCount = 4;

  Task<Result<proto::SectorsReply>> write_rows(const proto::WriteRowsRequest& request,
                                               rpc::CallContext& context);
  Task<Result<proto::SectorsReply>> read_rows(const proto::ReadRowsRequest& request,
                                              rpc::CallContext& context);
  // Validates the rows of a request, and waits for its turn and for the lease.
  Task<Result<Range>> admit_request(uint64_t first_row, uint64_t row_count, bool is_background,
                                    const rpc::CallContext& context);
  // True if a direct write of `runs` logs the sectors that await a write-back, instead of waiting for it.
  bool should_replace_buffered_sectors(const std::vector<ShardRun>& runs) const;
  // Writes `data`, whose first sector is that of the first run. Returns once it is durable.
  Task<Status> write_runs(const std::vector<ShardRun>& runs, Buffer data, Incarnation caller,
                          bool is_background);
  Task<Result<BufferList>> read_run(ShardRun run, bool use_cache);
  // Returns the offsets of `run` on the disk.
  Range get_byte_range(const ShardRun& run) const;
  Task<Result<RangeCache::Blocks>> read_from_disk(Range range);
  Task<Status> sync_disk(std::monostate, const Batcher<>::Batch& writes);

  Environment environment_;
  MonitoredDisk& disk_;
  DiskLayout layout_;
  MetadataStore& store_;
  AccessControl& access_;
  ShardTable& shards_;
  BackgroundThrottle throttle_{environment_};
  Semaphore read_budget_{kMaxReadBytesInFlight};
  RangeCache cache_;
  Semaphore write_budget_{kMaxWriteBytesInFlight};
  Batcher<> syncs_;
  // The writes in progress that bypass the sector log, including those that wait for their sync.
  size_t direct_write_count_ = 0;
  TransferRates rates_;
  TimePoint measurement_time_ = environment_.runtime.get_time();
  uint64_t unmeasured_write_bytes_ = 0;
  uint64_t unmeasured_read_bytes_ = 0;
  uint64_t& served_write_bytes_ = environment_.metrics.get_counter("served_write_bytes");
  uint64_t& served_read_bytes_ = environment_.metrics.get_counter("served_read_bytes");
  Histogram& write_latency_ = environment_.metrics.get_histogram("served_write_latency");
  Histogram& read_latency_ = environment_.metrics.get_histogram("served_read_latency");
  rpc::RpcService service_;
};

}  // namespace gyrefs::block
