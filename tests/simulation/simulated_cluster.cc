#include "simulation/simulated_cluster.h"

#include "base/check.h"
#include "block/server/block_server.h"
#include "cluster/block_server_role.h"
#include "manager/manager_role.h"
#include "space/format_1_usage.h"
#include "space/mover/copy_service.h"

namespace gyrefs {
namespace {
constexpr uint16_t kPort = 7000;
}  // namespace

std::unique_ptr<rpc::RpcServer> create_server(SimulatedProcess& process, uint16_t port) {
  return rpc::RpcServer::create(process.get_environment(), {process.get_host(), port}).value();
}

Task<> run_simulated_block_server(SimulatedProcess& process, Config config, Disk& disk, size_t config_index) {
  const Environment base = process.get_environment();
  const Environment environment{base.runtime, base.tasks,  config,
                                base.metrics, base.logger, base.disk_directory};
  const auto server = create_server(process, config.block_servers[config_index].address.port);
  space::CopyService copy_service(environment, *server);
  const Status status = co_await cluster::run_block_server(environment, *server, disk, config_index,
                                                           space::read_format_1_usage);
  environment.logger.error("stopped: {}", status.ToString());
  environment.count_event("block_server_exit_count");
}

SimulatedCluster::SimulatedCluster(Simulator& simulator, size_t block_server_count, uint64_t disk_size,
                                   size_t manager_count, size_t group_count, size_t data_only_count) {
  Config& config = simulator.get_config();
  config.cluster_name = "simulation";
  for (size_t index = 0; index < block_server_count; ++index) {
    const std::string name = fmt::format("block-server-{}", index);
    config.block_servers.push_back({name, {name, kPort}, name, name, disk_size});
    config.block_servers.back().failure_group = config.block_servers[index % group_count].name;
    config.block_servers.back().is_data_only = index + data_only_count >= block_server_count;
    block_servers.push_back(&simulator.add_process(name));
    disks.push_back(&simulator.add_disk(disk_size));
  }
  for (size_t index = 0; index < manager_count; ++index) {
    const std::string name = fmt::format("manager-{}", index);
    config.managers.push_back({name, {name, kPort}});
    managers.push_back(&simulator.add_process(name));
  }
  for (DiskId id = 0; id < disks.size(); ++id) {
    GYREFS_CHECK(
        simulator.run(block::format_disk(simulator.get_environment(), *disks[id], id, 1, false)).ok());
  }
  for (DiskId id = 0; id < disks.size(); ++id) {
    block_servers[id]->start([process = block_servers[id], disk = disks[id], id](Environment environment) {
      return run_simulated_block_server(*process, environment.config, *disk, id);
    });
  }
  for (SimulatedProcess* process : managers) {
    process->start([process](Environment environment) -> Task<> {
      const auto server = create_server(*process, kPort);
      Event stop;
      co_await manager::run_manager(environment, *server, process->get_host(), stop);
    });
  }
}

}  // namespace gyrefs
