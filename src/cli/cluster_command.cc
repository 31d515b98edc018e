#include <unistd.h>

#include "cli/command.h"
#include "cli/local_cluster/local_cluster.h"
#include "runtime/linux/proc_directory.h"

namespace gyrefs::cli {
namespace {

using ClusterAction = std::function<Status(const ClusterDirectory&)>;

CLI::App& add_directory_command(CLI::App& parent, const std::string& name, const std::string& description,
                                ClusterAction action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  const auto path = std::make_shared<std::string>();
  command.add_option("DIR", *path, "The cluster's directory")->required();
  set_action(command, [path, action = std::move(action)]() -> Status {
    if (access(get_proc_directory().c_str(), F_OK) != 0)
      return make_error(ENOTSUP, "/proc belongs to another PID namespace; mount a proc file system there");
    return path->empty() ? make_error(EINVAL, "DIR is empty") : action(ClusterDirectory(*path));
  });
  return command;
}

void add_up_command(CLI::App& parent) {
  const auto settings = std::make_shared<ClusterSettings>();
  CLI::App& command = add_directory_command(
      parent, "up", "Create or restart the cluster, and mount its nodes",
      [settings](const auto& directory) { return start_cluster(directory, *settings); });
  command.add_option("--nodes", settings->node_count, "Number of mounts (default 4)")
      ->check(CLI::Range(0, 2000));
  command
      .add_option("--block-servers", settings->block_server_count,
                  "Each in its own failure group (default 6)")
      ->check(CLI::Range(1, 256));
  command.add_option("--managers", settings->manager_count, "Number of managers (default 3)")
      ->check(CLI::Range(1, 32));
  command.add_option("--disk-size", settings->disk_size, "Size of each disk file (default 4GiB)")
      ->transform(make_size_transform())
      ->type_name("SIZE");
  command.add_option("--fault-tolerance", settings->fault_tolerance,
                     "Block servers that may fail together (default 1 for 3 or 4 of them, 2 for more)");
  command
      .add_option("--set", settings->assignments,
                  "Any top-level setting of the configuration file; repeatable")
      ->allow_extra_args(false)
      ->type_name("KEY=VALUE");
}

void add_process_status_command(CLI::App& parent) {
  const auto prints_json = std::make_shared<bool>();
  add_directory_command(parent, "status", "List the processes", [prints_json](const auto& directory) {
    return print_cluster_status(directory, *prints_json);
  }).add_flag("--json", *prints_json, "Print JSON");
}

void add_start_command(CLI::App& parent) {
  const auto name = std::make_shared<std::string>();
  CLI::App& command =
      add_directory_command(parent, "start", "Restart one dead process",
                            [name](const auto& directory) { return restart_process(directory, *name); });
  command.add_option("NAME", *name, "For example node-0, manager-0 or block-server-0")->required();
}

void add_cluster_fsck_command(CLI::App& parent) {
  const auto repairs = std::make_shared<bool>();
  add_directory_command(parent, "fsck", "Stop the cluster and check it; exit with 0 only if it is clean",
                        [repairs](const auto& directory) -> Status {
                          ASSIGN_OR_RETURN(const int exit_code, check_cluster(directory, *repairs));
                          if (exit_code != EXIT_SUCCESS) throw CLI::RuntimeError(exit_code);
                          return {};
                        })
      .add_flag("--repair", *repairs, "Run gyrefs fsck --repair");
}

}  // namespace

void add_cluster_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("cluster", "Run a whole cluster on this machine");
  command.require_subcommand(1);
  add_up_command(command);
  add_process_status_command(command);
  add_start_command(command);
  add_directory_command(command, "down", "Unmount and stop everything", stop_cluster);
  add_cluster_fsck_command(command);
}

}  // namespace gyrefs::cli
