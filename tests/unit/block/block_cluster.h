#pragma once

#include "block/client/block_client.h"
#include "block/client/versioned_client.h"
#include "block/server/block_server.h"
#include "simulator/assertions.h"
#include "simulator/simulator.h"

namespace gyrefs::block {

struct BlockClusterOptions {
  uint64_t seed = 1;
  uint32_t fault_tolerance = 1;
  DiskId server_count = 3;
  uint64_t disk_size = 16 * kMiB;
};

Config make_block_config(const BlockClusterOptions& options);

// The shard of BlockCluster::allocate_data_area.
constexpr ShardId kTestShard{1, 1};

// The clients of one incarnation.
struct BlockClients {
  BlockClients(const Environment& environment, Incarnation incarnation)
      : rpc(environment, incarnation), sectors(environment, rpc), blocks(environment, rpc) {}

  rpc::RpcClient rpc;
  BlockClient sectors;
  VersionedClient blocks;
};

// Formatted and started block servers, each in its own failure group, and clients in the driver process.
struct BlockCluster {
  struct Server {
    SimulatedProcess& process;
    SimulatedDisk& disk;
    // Null unless the process has opened its disk.
    BlockServer* block_server = nullptr;
    // Why the process stopped serving.
    Status exit_status;
  };

  explicit BlockCluster(const BlockClusterOptions& options = {});
  ~BlockCluster();

  bool is_caught_up() const;
  Task<> wait_until_caught_up();
  // Lets the replica sets end their catch-ups beyond the fault tolerance, as a repair does.
  Task<> salvage_until_caught_up();
  // Gives kTestShard every sector of the empty data area of `disk`, row r in sector r.
  void allocate_data_area(DiskId disk);
  // From now on gives each server the page quota that it asks for, as the leader would.
  void grant_page_quotas();
  // Crashes every running server with a power loss, and restarts all.
  void restart_all();
  void restart_with_snapshot(DiskId disk, SimulatedDisk::Snapshot snapshot);
  // Flips a bit in each copy of `bytes` on the disk, and returns the number of copies.
  size_t corrupt_bytes(DiskId disk, std::string_view bytes);
  uint64_t get_counter(std::string_view name) const { return simulator.get_counter_total(name); }

  Simulator simulator;
  std::vector<Server> servers;
  // The lease of a server that starts.
  Duration lease_duration = 24h;
  // If set, each block server that starts passes it to start_unused_sector_scans.
  std::function<Task<Result<SectorUsage>>()> read_usage;
  BlockClients clients;

 private:
  Task<> run_server(Environment environment, DiskId disk_id);
  Task<> grant_page_quota(DiskId disk);

  std::optional<rpc::RpcClient> quota_rpc_;
  TaskGroup tasks_{simulator.get_driver()};
};

inline BlockKey make_object_key(uint64_t owner, uint64_t index = 0) {
  return {KeySpace::kObject, owner, index};
}

}  // namespace gyrefs::block
