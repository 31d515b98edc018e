#pragma once

#include "base/disk_table.h"
#include "rpc/rpc_server.h"
#include "simulator/simulator.h"

namespace gyrefs {

// Formatted block servers and managers that run the real roles.
struct SimulatedCluster {
  // Adds them to the simulator's Config, and starts them. The block servers join the `group_count` failure
  // groups in turn, and the last `data_only_count` of them hold no metadata.
  SimulatedCluster(Simulator& simulator, size_t block_server_count, uint64_t disk_size, size_t manager_count,
                   size_t group_count = kMaxDiskCount, size_t data_only_count = 0);

  std::vector<SimulatedProcess*> block_servers;
  std::vector<SimulatedDisk*> disks;
  std::vector<SimulatedProcess*> managers;
};

// Runs the block server `config_index` of `config` in `process`, until it stops.
Task<> run_simulated_block_server(SimulatedProcess& process, Config config, Disk& disk, size_t config_index);

// Returns a server on a free port of `process`.
std::unique_ptr<rpc::RpcServer> create_server(SimulatedProcess& process, uint16_t port = 0);

}  // namespace gyrefs
