#pragma once

#include <deque>

#include "manager/disk_operations.h"
#include "simulation/simulated_cluster.h"

namespace gyrefs {

// Adds, drains, removes and restarts disks, and removes or changes the address of one initial disk, at random
// times. Only the affected block server gets the new settings: every other process keeps the outdated Config.
class DiskAdministrator {
 public:
  // `movable_disk` may be absent without exceeding the fault tolerance. With `is_any_disk_dispensable`, so
  // may any other single disk.
  DiskAdministrator(Simulator& simulator, SimulatedCluster& cluster, std::optional<DiskId> movable_disk,
                    bool is_any_disk_dispensable);

  // Starts no more operations.
  void stop() { is_stopping_ = true; }
  bool is_finished() const { return is_finished_; }

 private:
  struct Server {
    SimulatedProcess& process;
    Config config;
    size_t config_index;
    bool is_enabled;

    BlockServerConfig& get_settings() { return config.block_servers[config_index]; }
  };

  static void start_process(Server& server, SimulatedDisk& disk);
  // Has no effect on a process that a fault has crashed, which restarts later.
  static void restart_process(Server& server, bool is_enabled);

  Task<> run(Environment environment);
  Task<> add_disk(manager::DiskOperations& operations, Server& server);
  Task<> change_address(manager::DiskOperations& operations, Server& server);

  Simulator& simulator_;
  SimulatedProcess& process_;
  const bool is_any_disk_dispensable_;
  // The added servers, then the movable one.
  std::deque<Server> servers_;
  bool is_stopping_ = false;
  bool is_finished_ = false;
};

}  // namespace gyrefs
