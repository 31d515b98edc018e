#include <spdlog/fmt/fmt.h>

#include "cli/cluster_key.h"
#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/disk_formatter.h"
#include "cli/failure_groups.h"

namespace gyrefs::cli {
namespace {

struct FormatOptions {
  std::string config_path;
  std::optional<std::string> name;
  bool overwrite = false;
};

Status run_format(const FormatOptions& options) {
  ASSIGN_OR_RETURN(const Config config, load_config(options.config_path));
  std::optional<DiskId> disk_id;
  if (options.name) {
    ASSIGN_OR_RETURN(disk_id, find_block_server(config, *options.name));
  }
  if (!disk_id || config.block_servers[*disk_id].is_initial()) RETURN_IF_ERROR(check_initial_groups(config));
  ASSIGN_OR_RETURN(const bool is_key_new, create_key_file(config.key_path));
  if (is_key_new) {
    fmt::print("Created the cluster key {}; copy it to every other host before running gyrefs there\n",
               config.key_path);
  }
  RETURN_IF_ERROR(format_disks(config, disk_id, options.overwrite));
  fmt::print("Formatted {} of the {} disks of cluster {}\n", disk_id ? 1 : config.block_servers.size(),
             config.block_servers.size(), config.cluster_name);
  return {};
}

}  // namespace

void add_format_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("format", "Prepare the disks and the key of a new cluster");
  const auto options = std::make_shared<FormatOptions>();
  add_config_argument(command, options->config_path);
  command.add_option("NAME", options->name, "The name of a [[block_server]] in CONFIG; all by default");
  command.add_flag("--force", options->overwrite, "Overwrite disks that hold data");
  set_action(command, [options] { return run_format(*options); });
}

}  // namespace gyrefs::cli
