#pragma once

#include "block/fence_table.h"
#include "block/sector_usage.h"
#include "rpc/rpc_server.h"
#include "runtime/disk.h"

namespace gyrefs::block {

// Writes an empty block server disk. Fails with EEXIST and writes nothing if the disk holds any data,
// GyreFS or foreign, unless `overwrite` is set. `cluster_id` is random, and equal for the disks of one
// cluster. A freshly formatted cluster has no versioned blocks.
Task<Status> format_disk(const Environment& environment, Disk& disk, DiskId disk_id, uint64_t cluster_id,
                         bool overwrite);

// Serves one disk: a data area of shards, and a metadata area that holds versioned blocks.
// It refuses all requests, except for the cluster record and catch-up, without a current lease.
class BlockServer {
 public:
  // Refuses a foreign disk, a newer format, and the disk of another cluster or block server, and writes
  // nothing to them. A zeroed disk is a replacement: it is formatted and catches up from its peers.
  // The disk takes the configured lease_duration, which the caller has confirmed with the cluster.
  // `disk_id` is the index in Config::block_servers. For an added server, the caller calls
  // set_served_disk.
  // The result serves nothing, and calls no peer, before `start`.
  static Task<Result<std::unique_ptr<BlockServer>>> load(Environment environment, Disk& disk, DiskId disk_id);
  // If `is_outdated`, each replica keeps its entries, but catches up like that of a zeroed disk.
  Task<Status> start(rpc::RpcServer& server, bool is_outdated);
  // Combines `load` and `start`, for a disk that is known to be current.
  static Task<Result<std::unique_ptr<BlockServer>>> open(Environment environment, rpc::RpcServer& server,
                                                         Disk& disk, DiskId disk_id);
  ~BlockServer();

  // Returns once `table` (or a newer one) is durable and the accepted I/O of fenced incarnations has drained.
  Task<> apply_fence_table(FenceTable table);
  Epoch get_fence_epoch() const;
  // Returns the stamp of the last fence table that is durable.
  const DiskStamp& get_stamp() const;
  // Records on the disk that a manager has found it outdated, until its next fence table.
  Task<> store_outdated_verdict();
  bool has_outdated_verdict() const;
  // Serves nodes until `deadline`. The caller has applied the current fence table.
  void extend_lease(TimePoint deadline);

  // Keeps get_disk_latency current while the disk is idle, and rewrites unreadable sectors that need no peer.
  void start_disk_probes();
  // Calls `read_usage` if the disk log is full while the shard table is incomplete or before a leader grants
  // page quota, and evicts into the unused sectors. That call must need neither a leader nor a write.
  void start_unused_sector_scans(std::function<Task<Result<SectorUsage>>()> read_usage);
  // The longest time that a disk operation has taken recently, or has been outstanding.
  Duration get_disk_latency() const;
  // True while writes to the data area are in progress.
  bool has_pending_writes() const;
  // Returns the rates since the last measurement.
  TransferRates measure_transfer_rates();
  // The disk has every write that it acknowledged before the AdvanceWriteCounterRequest for this value.
  uint64_t get_write_counter() const;

  // A random number that differs at each start.
  uint64_t get_boot_id() const;
  // True on the first start after format_disk.
  bool is_first_boot() const;
  bool is_caught_up() const;
  // Creates, splits and drops replicas as the table in the DiskDirectory of its process says, in the
  // background.
  void adopt_disk_table();
  bool has_lease() const;
  bool has_had_lease() const;
  // Returns 0 without a lease.
  Duration get_remaining_lease_time() const;
  // Returns the cause once the disk has failed a write or sync, or its peers have shown that it belongs to
  // another cluster of the same name. The process must then exit.
  Task<Status> wait_for_failure();

 private:
  struct Components;

  explicit BlockServer(std::unique_ptr<Components> components);

  std::unique_ptr<Components> components_;
};

}  // namespace gyrefs::block
