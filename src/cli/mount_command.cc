#include <absl/cleanup/cleanup.h>

#include <boost/asio/ip/host_name.hpp>
#include <filesystem>

#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/local_address.h"
#include "cli/metrics_endpoint.h"
#include "cli/process_context.h"
#include "cli/readiness.h"
#include "cli/value_parser.h"
#include "cluster/disk_survey.h"
#include "cluster/settings_check.h"
#include "fsck/fsck.h"
#include "fuse/channel/agent_process.h"
#include "fuse/channel/kernel_agent.h"
#include "fuse/channel/mount_point.h"
#include "fuse/mount.h"
#include "runtime/linux/memory_lock.h"
#include "runtime/linux/thread_priority.h"

namespace gyrefs::cli {
namespace {

constexpr Duration kJoinWarningInterval = 10s;

struct MountOptions {
  std::string config_path;
  std::string mount_point;
  std::string name = boost::asio::ip::host_name();
  std::string listen_address;
  std::optional<uint64_t> startup_timeout_microseconds;
  bool detaches_when_ready = false;
  bool updates_access_times = true;
};

// Until mount.gyrefs has exited, autofs blocks every process outside the automounter's process group that
// resolves the mount point. So the daemon leaves that group only now.
void finish_startup(const MountOptions& options) {
  if (options.detaches_when_ready) ::setsid();
  notify_readiness();
}

Result<Address> select_listen_address(const MountOptions& options, const Config& config) {
  if (options.listen_address.empty()) {
    ASSIGN_OR_RETURN(const std::string host, find_local_host(config));
    return Address{host, 0};
  }
  return parse_advertised_address(options.listen_address, /*requires_port=*/false);
}

// Fails if the waiting disks alone exceed the fault tolerance, because only an administrator can end that. A
// mount at boot keeps waiting instead, because it covers its mount point meanwhile.
Task<Status> check_waiting_disks(const Environment& environment, rpc::RpcClient& rpc,
                                 const MountOptions& options) {
  const Config& config = environment.config;
  const cluster::DiskSurvey survey = co_await cluster::survey_disk_sample(environment, rpc);
  if (survey.has_too_many_waiting_disks(config) && !options.startup_timeout_microseconds)
    co_return make_error(EUCLEAN, survey.describe_blocked_admission(config));
  if (survey.is_admission_blocked(config))
    environment.logger.warn("{}", survey.describe_blocked_admission(config));
  if (survey.needs_salvage()) environment.logger.warn("{}", fsck::kDamagedMetadataMessage);
  co_return Status();
}

// Returns only if the mount is refused.
Task<Status> diagnose_slow_join(Environment environment, const MountOptions& options) {
  rpc::RpcClient rpc(environment, kNoIncarnation);
  while (true) {
    co_await environment.runtime.sleep_for(kJoinWarningInterval);
    CO_RETURN_IF_ERROR(co_await check_waiting_disks(environment, rpc, options));
    environment.logger.warn("Still joining cluster {}; it needs one manager and most of the block servers",
                            environment.config.cluster_name);
  }
}

Task<Status> wait_for_join(Environment environment, fs::Node& node, const MountOptions& options) {
  co_await node.wait_until_ready();
  const DiskDirectory& directory = environment.disk_directory;
  size_t unavailable_count = 0;
  for (DiskId disk = 0; disk < directory.get_table().entries.size(); ++disk) {
    const bool has_replicas =
        directory.is_unavailable(disk) && directory.get_table().count_replicas(disk) > 0;
    unavailable_count += has_replicas ? 1 : 0;
  }
  if (unavailable_count <= environment.config.fault_tolerance) co_return Status();
  rpc::RpcClient rpc(environment, kNoIncarnation);
  co_return co_await check_waiting_disks(environment, rpc, options);
}

// With a startup timeout, covers the mount point until the node has joined, so that applications get errors
// and not the local directory.
class MountStartup {
 public:
  MountStartup(ProcessContext& context, const MountOptions& options)
      : context_(context), options_(options), tasks_(context.get_runtime()) {}

  Status cover_mount_point(Duration startup_timeout) {
    // From here on, SIGTERM must unmount.
    context_.get_termination_event();
    tasks_.spawn(notify_readiness_after(startup_timeout));
    // A dead mount covers the directory already, and stays if this process fails too.
    if (std::error_code error; !std::filesystem::is_directory(options_.mount_point, error)) return {};
    ASSIGN_OR_RETURN(connection_, fuse::Connection::create(context_.get_environment(), options_.mount_point));
    tasks_.spawn(terminate_after_unmount());
    return {};
  }

  Result<fuse::Connection> take_connection() {
    tasks_.cancel();
    if (connection_) return *std::move(connection_);
    // The event loop renews the lease meanwhile.
    return context_.get_runtime().run(run_on_worker(context_.get_runtime(), [this] {
      return fuse::Connection::create(context_.get_environment(), options_.mount_point);
    }));
  }

 private:
  Task<> notify_readiness_after(Duration timeout) {
    co_await context_.get_runtime().sleep_for(timeout);
    context_.get_environment().logger.warn("Not joined after {}; calls on {} fail until the node has joined",
                                           format_duration(timeout), options_.mount_point);
    finish_startup(options_);
  }

  Task<> terminate_after_unmount() {
    co_await connection_->reject_requests(context_.get_environment());
    context_.get_termination_event().set();
  }

  ProcessContext& context_;
  const MountOptions& options_;
  std::optional<fuse::Connection> connection_;
  TaskGroup tasks_;
};

// Returns after a termination signal or an unmount.
Status serve_mount(ProcessContext& context, fs::Node& node, rpc::RpcServer& server, MountStartup& startup,
                   const MountOptions& options) {
  const Environment& environment = context.get_environment();
  RETURN_IF_ERROR(context.run_until_terminated(run_until_first(environment.runtime,
                                                               wait_for_join(environment, node, options),
                                                               diagnose_slow_join(environment, options))));
  if (context.get_termination_event().is_set()) return {};
  ASSIGN_OR_RETURN(fuse::Connection connection, startup.take_connection());
  ASSIGN_OR_RETURN(const auto mount, context.get_runtime().run(fuse::Mount::create(
                                         environment, node, server, std::move(connection),
                                         std::filesystem::absolute(options.config_path))));
  environment.logger.info("Mounted at {}", options.mount_point);
  finish_startup(options);
  context.run_until_terminated(mount->wait_until_unmounted());
  context.get_runtime().run(mount->unmount());
  return {};
}

// The other processes know only the address that the node listens on, so it would be expelled after each
// join.
Task<> stop_on_address_change(ProcessContext& context, std::string host, Status& status) {
  const std::string new_host = co_await wait_for_address_change(context.get_environment(), host);
  status =
      make_error(EADDRNOTAVAIL, fmt::format("the address of this node has changed from {} to {}; mount it "
                                            "again, and give the node a static address",
                                            host, new_host));
  context.get_environment().logger.error("Unmounting, because {}", std::string(status.message()));
  context.get_termination_event().set();
}

Status run_node(const MountOptions& options) {
  ASSIGN_OR_RETURN(Config config, load_config(options.config_path));
  config.updates_access_times = options.updates_access_times;
  // At boot, the names of the managers and the routes to them may appear later.
  if (!options.startup_timeout_microseconds || !options.listen_address.empty())
    RETURN_IF_ERROR(select_listen_address(options, config).status());
  ProcessContext context(config, options.name);
  raise_thread_priority();
  lock_program_pages();
  const Environment& environment = context.get_environment();
  RETURN_IF_ERROR(fuse::reserve_mount_point(options.mount_point, environment.logger));
  MountStartup startup(context, options);
  if (const auto timeout = options.startup_timeout_microseconds)
    RETURN_IF_ERROR(startup.cover_mount_point(std::chrono::microseconds(*timeout)));
  RETURN_IF_ERROR(context.run_until_terminated(cluster::SettingsCheck(environment).wait_for_acceptance()));
  if (context.get_termination_event().is_set()) {
    environment.logger.info("Stopped");
    return {};
  }
  ASSIGN_OR_RETURN(const Address address, select_listen_address(options, config));
  ASSIGN_OR_RETURN(const auto server, create_server(environment, address));
  RETURN_IF_ERROR(start_metrics_endpoint(context, server->get_address().host, "node"));
  environment.logger.info("Listening on {}", server->get_address().to_string());
  fs::Node node(environment, *server, options.name);
  const absl::Cleanup cancel_tasks = [&] { context.cancel_tasks(); };
  Status address_status;
  if (options.listen_address.empty())
    environment.tasks->spawn(stop_on_address_change(context, address.host, address_status));
  Status status = serve_mount(context, node, *server, startup, options);
  status.Update(address_status);
  context.get_runtime().run(node.shut_down());
  if (status.ok()) environment.logger.info("Stopped");
  return status;
}

// Only a mount daemon runs this command, so the empty group hides it from the help.
void add_agent_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(fuse::kAgentCommandName)->group("");
  const auto arguments = std::make_shared<std::pair<std::string, std::string>>();
  command.add_option("MOUNT_POINT_AND_DEVICE", *arguments)->required();
  command.callback([arguments] {
    fuse::run_agent_launcher([&] { fuse::run_agent_process(arguments->first, arguments->second); });
  });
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
  command
      .add_option("--startup-timeout", options->startup_timeout_microseconds,
                  "For mounts at boot: mount at once, fail calls with EIO until the node has joined, and "
                  "notify systemd after this time at the latest")
      ->transform(make_microseconds_transform())
      ->type_name("DURATION");
  command.add_flag("!--noatime", options->updates_access_times, "Reads on this node update no access time");
  // For mount.gyrefs only.
  command.add_flag("--detach-when-ready", options->detaches_when_ready)->group("");
  set_action(command, [options] { return run_node(*options); });
}

}  // namespace gyrefs::cli
