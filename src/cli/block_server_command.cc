#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/local_address.h"
#include "cli/machine.h"
#include "cli/metrics_endpoint.h"
#include "cli/process_context.h"
#include "cli/readiness.h"
#include "cluster/block_server_role.h"
#include "cluster/stop_announcement.h"
#include "runtime/linux/linux_disk.h"
#include "runtime/linux/memory_lock.h"
#include "runtime/linux/thread_priority.h"
#include "space/format_1_usage.h"
#include "space/mover/copy_service.h"

namespace gyrefs::cli {
namespace {

struct BlockServerOptions {
  std::string config_path;
  std::string name;
};

Status serve_disk(const BlockServerOptions& options) {
  ASSIGN_OR_RETURN(const Config config, load_config(options.config_path));
  ASSIGN_OR_RETURN(const DiskId disk_id, find_block_server(config, options.name));
  const BlockServerConfig& server_config = config.block_servers[disk_id];
  ProcessContext context(config, options.name);
  raise_thread_priority();
  lock_program_pages();
  const Environment& environment = context.get_environment();
  ASSIGN_OR_RETURN(const auto disk,
                   open_disk(context.get_runtime(), server_config.disk_path, config.use_direct_io));
  ASSIGN_OR_RETURN(const auto server, create_server(environment, server_config.address));
  RETURN_IF_ERROR(start_metrics_endpoint(context, server->get_address().host, "block-server"));
  space::CopyService copy_service(environment, *server);
  MachineService machine_service(environment, *server);
  const auto announce_service = [&] {
    environment.logger.info("Serving {} on {}", server_config.disk_path, server->get_address().to_string());
    notify_readiness();
  };
  Status status = context.run_until_terminated(cluster::run_block_server(
      environment, *server, *disk, disk_id, space::read_format_1_usage, announce_service));
  if (status.ok()) context.get_runtime().run(cluster::announce_disk_stop(environment, disk_id));
  context.cancel_tasks();
  if (has_error(status, ClusterError::kDiskRemoved)) {
    environment.logger.warn("{}", std::string(status.message()));
    return {};
  }
  if (status.ok()) environment.logger.info("Stopped");
  return status;
}

}  // namespace

void add_block_server_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("block-server", "Run one block server in the foreground");
  const auto options = std::make_shared<BlockServerOptions>();
  add_config_argument(command, options->config_path);
  command.add_option("NAME", options->name, "The name of a [[block_server]] in CONFIG")->required();
  set_action(command, [options] { return serve_disk(*options); });
}

}  // namespace gyrefs::cli
