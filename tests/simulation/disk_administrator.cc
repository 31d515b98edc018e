#include "simulation/disk_administrator.h"

namespace gyrefs {

DiskAdministrator::DiskAdministrator(Simulator& simulator, SimulatedCluster& cluster,
                                     std::optional<DiskId> movable_disk, bool is_any_disk_dispensable)
    : simulator_(simulator),
      process_(simulator.add_process("administrator")),
      is_any_disk_dispensable_(is_any_disk_dispensable) {
  const Config& config = simulator.get_config();
  for (const char* name : {"block-server-a", "block-server-b"}) {
    BlockServerConfig settings =
        config.block_servers[simulator.get_random_below(config.block_servers.size())];
    settings.name = settings.address.host = name;
    settings.is_added = true;
    settings.is_data_only = simulator.get_random_bool(0.3);
    if (simulator.get_random_bool(0.5)) settings.failure_group = name;
    Server& server =
        servers_.emplace_back(simulator.add_process(name), config, config.block_servers.size(), false);
    server.config.block_servers.push_back(settings);
    start_process(server, simulator.add_disk(settings.disk_size));
  }
  if (movable_disk) {
    Server& server =
        servers_.emplace_back(*cluster.block_servers[*movable_disk], config, *movable_disk, true);
    server.process.crash();
    start_process(server, *cluster.disks[*movable_disk]);
  }
  process_.start([this](Environment environment) { return run(environment); });
}

void DiskAdministrator::start_process(Server& server, SimulatedDisk& disk) {
  server.process.start([&server, &disk](Environment) -> Task<> {
    if (server.is_enabled)
      co_await run_simulated_block_server(server.process, server.config, disk, server.config_index);
  });
}

void DiskAdministrator::restart_process(Server& server, bool is_enabled) {
  server.is_enabled = is_enabled;
  if (server.process.is_crashed()) return;
  server.process.crash();
  server.process.restart();
}

Task<> DiskAdministrator::run(Environment environment) {
  manager::DiskOperations operations(environment, [](const manager::DiskProgress&) {});
  const Duration lease = environment.config.lease_duration;
  while (!is_stopping_) {
    Server& server = servers_[simulator_.get_random_below(servers_.size())];
    const bool is_initial = server.get_settings().is_initial();
    if (is_initial && !server.is_enabled) continue;
    // An address change stops the server, which counts toward fault_tolerance if it holds metadata.
    const bool may_stop =
        server.is_enabled && (is_initial || is_any_disk_dispensable_ || server.get_settings().is_data_only);
    if (may_stop && simulator_.get_random_bool(is_initial ? 0.5 : 0.3)) {
      co_await change_address(operations, server);
    } else if (!server.is_enabled || simulator_.get_random_bool(0.2)) {
      co_await add_disk(operations, server);
    } else {
      // The timeout stands for an administrator who interrupts the command.
      const auto status = co_await run_with_timeout(process_, simulator_.get_random_duration(0s, 2 * lease),
                                                    operations.remove_disk(server.get_settings().name));
      if (status && status->ok()) {
        environment.count_event("probe_disk_removed");
        restart_process(server, false);
      }
    }
    co_await process_.sleep_for(simulator_.get_random_duration(0s, lease / 4));
  }
  is_finished_ = true;
}

Task<> DiskAdministrator::add_disk(manager::DiskOperations& operations, Server& server) {
  while (!(co_await operations.add_disk(make_disk_entry(server.get_settings()), false)).ok()) {
    // An initial disk cannot return once it is removed.
    if (server.get_settings().is_initial()) co_return;
    co_await process_.sleep_for(1s);
  }
  process_.get_environment().count_event("probe_disk_added");
  restart_process(server, true);
}

Task<> DiskAdministrator::change_address(manager::DiskOperations& operations, Server& server) {
  restart_process(server, false);
  DiskEntry entry = make_disk_entry(server.get_settings());
  ++entry.address.port;
  // After a timeout, the request may still take effect.
  bool is_in_doubt = false;
  while (true) {
    const Status status = co_await operations.replace_disk(entry, false);
    const ErrorCode error = get_error_code(status);
    is_in_doubt |= error == ETIMEDOUT;
    if (status.ok() || error == ClusterError::kDiskRemoved || !is_in_doubt) {
      if (status.ok()) {
        server.get_settings().address = entry.address;
        process_.get_environment().count_event("probe_disk_address_changed");
      }
      co_return restart_process(server, error != ClusterError::kDiskRemoved);
    }
    co_await process_.sleep_for(1s);
  }
}

}  // namespace gyrefs
