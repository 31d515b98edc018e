#include <absl/cleanup/cleanup.h>

#include <boost/asio/ip/host_name.hpp>

#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/local_address.h"
#include "cli/metrics_endpoint.h"
#include "cli/process_context.h"
#include "cli/readiness.h"
#include "cli/value_parser.h"
#include "cluster/settings_check.h"
#include "fuse/agent_process.h"
#include "fuse/mount.h"
#include "fuse/mount_point.h"

namespace gyrefs {
namespace {

constexpr Duration kJoinWarningInterval = 10s;

struct MountOptions {
  std::string config_path;
  std::string mount_point;
  std::string name = boost::asio::ip::host_name();
  std::string listen_address;
};

Result<Address> select_listen_address(const MountOptions& options, const Config& config) {
  if (options.listen_address.empty()) {
    ASSIGN_OR_RETURN(const std::string host, find_local_host(config));
    return Address{host, 0};
  }
  return parse_address(options.listen_address, /*requires_port=*/false);
}

Task<> warn_while_joining(Environment environment) {
  while (true) {
    co_await environment.runtime.sleep_for(kJoinWarningInterval);
    environment.logger.warn("Still joining cluster {}; it needs one manager and most of the block servers",
                            environment.config.cluster_name);
  }
}

Task<> wait_for_cluster(Environment environment, Node& node) {
  TaskGroup warnings(environment.runtime);
  warnings.spawn(warn_while_joining(environment));
  co_await node.wait_until_ready();
}

// Returns after a termination signal or an unmount.
Status serve_mount(ProcessContext& context, Node& node, const std::string& mount_point) {
  const Environment& environment = context.get_environment();
  context.run_until_terminated(wait_for_cluster(environment, node));
  if (context.get_termination_event().is_set()) return {};
  ASSIGN_OR_RETURN(const auto mount, Mount::create(environment, node, mount_point));
  environment.logger.info("Mounted at {}", mount_point);
  notify_readiness();
  context.run_until_terminated(mount->wait_until_unmounted());
  context.get_runtime().run(mount->unmount());
  return {};
}

Status run_node(const MountOptions& options) {
  ASSIGN_OR_RETURN(const Config config, load_config(options.config_path));
  ASSIGN_OR_RETURN(const Address address, select_listen_address(options, config));
  ProcessContext context(config, options.name);
  const Environment& environment = context.get_environment();
  RETURN_IF_ERROR(fuse::check_mount_point(options.mount_point, environment.logger));
  RETURN_IF_ERROR(context.run_until_terminated(SettingsCheck(environment).wait_for_acceptance()));
  ASSIGN_OR_RETURN(const auto server, RpcServer::create(environment, address));
  RETURN_IF_ERROR(start_metrics_endpoint(context, server->get_address().host, "node"));
  environment.logger.info("Listening on {}", server->get_address().to_string());
  Node node(environment, *server, options.name);
  const absl::Cleanup cancel_tasks = [&] { context.cancel_tasks(); };
  Status status = serve_mount(context, node, options.mount_point);
  context.get_runtime().run(node.shut_down());
  if (status.ok()) environment.logger.info("Stopped");
  return status;
}

// Only a mount daemon runs this command, so the empty group hides it from the help.
void add_agent_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(fuse::kAgentCommandName)->group("");
  const auto arguments = std::make_shared<std::pair<std::string, std::string>>();
  command.add_option("MOUNT_POINT_AND_DEVICE", *arguments)->required();
  command.callback([arguments] { fuse::run_agent_process(arguments->first, arguments->second); });
}

}  // namespace

void add_mount_command(CLI::App& parent) {
  add_agent_command(parent);
  CLI::App& command =
      *parent.add_subcommand("mount", "Run a node in the foreground, until umount or SIGTERM");
  const auto options = std::make_shared<MountOptions>();
  add_config_argument(command, options->config_path);
  command.add_option("MOUNT_POINT", options->mount_point, "An existing directory")->required();
  command.add_option("--name", options->name, "The node's name in logs; the host name by default");
  command
      .add_option("--listen", options->listen_address,
                  "The address that other nodes connect to; by default a free port on the interface that "
                  "routes to the managers")
      ->type_name("HOST[:PORT]");
  set_action(command, [options] { return run_node(*options); });
}

}  // namespace gyrefs
