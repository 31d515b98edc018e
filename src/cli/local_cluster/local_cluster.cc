#include "cli/local_cluster/local_cluster.h"

#include <spdlog/fmt/fmt.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/duration_format.h"
#include "cli/cluster_key.h"
#include "cli/config_file.h"
#include "cli/disk_formatter.h"
#include "cli/local_cluster/process_launcher.h"
#include "cli/report_format.h"
#include "runtime/linux/linux_disk.h"

namespace gyrefs::cli {
namespace {

std::string format_table(const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

Result<toml::table> make_new_table(const ClusterDirectory& directory, const ClusterSettings& settings) {
  ASSIGN_OR_RETURN(toml::table table, generate_config_table(settings));
  RETURN_IF_ERROR(apply_assignments(settings, table));
  RETURN_IF_ERROR(convert_to_config(table, directory.get_config_path()));
  return table;
}

// The configuration is written last, so that its presence means that the disks are formatted.
Result<Config> create_cluster(const ClusterDirectory& directory, const ClusterSettings& settings) {
  ASSIGN_OR_RETURN(const toml::table table, make_new_table(directory, settings));
  ASSIGN_OR_RETURN(Config config, convert_to_config(table, directory.get_config_path()));
  ASSIGN_OR_RETURN(const bool is_key_new, create_key_file(config.key_path));
  if (Status status = format_disks(config, std::nullopt, /*overwrite=*/false); !status.ok()) {
    if (is_key_new) std::filesystem::remove(config.key_path);
    if (!has_error(status, EEXIST)) return status;
    return make_error(
        EEXIST,
        fmt::format("{} is missing, but the disks beside it hold data; restore it, or use a new directory",
                    directory.get_config_path().string()));
  }
  RETURN_IF_ERROR(directory.save_config(format_table(table)));
  return config;
}

Result<Config> update_cluster(const ClusterDirectory& directory, const ClusterSettings& settings) {
  const std::filesystem::path path = directory.get_config_path();
  ASSIGN_OR_RETURN(const toml::table old_table, parse_toml_file(path));
  ASSIGN_OR_RETURN(const Config old_config, convert_to_config(old_table, path));
  ClusterSettings changes = settings;
  if (changes.fault_tolerance == old_config.fault_tolerance) changes.fault_tolerance.reset();
  toml::table table = old_table;
  RETURN_IF_ERROR(apply_assignments(changes, table));
  ASSIGN_OR_RETURN(Config config, convert_to_config(table, path));
  RETURN_IF_ERROR(check_fixed_settings(settings, old_config, config));
  if (table == old_table) return config;
  if (std::ranges::any_of(directory.list_started_processes(), is_process_alive)) {
    return make_error(EBUSY,
                      "settings cannot change while the cluster runs; run `gyrefs cluster down` first");
  }
  if (config.lease_duration != old_config.lease_duration &&
      config.previous_lease_duration == old_config.previous_lease_duration) {
    table.insert_or_assign("previous_lease_duration", format_duration(old_config.lease_duration));
  }
  RETURN_IF_ERROR(directory.save_config(format_table(table)));
  return config;
}

std::vector<ClusterProcess> list_unconfigured_processes(const ClusterDirectory& directory,
                                                        const std::vector<ClusterProcess>& configured) {
  std::vector<ClusterProcess> processes = directory.list_started_processes();
  std::erase_if(processes, [&](const ClusterProcess& process) {
    return std::ranges::find(configured, process.name, &ClusterProcess::name) != configured.end();
  });
  return processes;
}

void resume_processes(const std::vector<ClusterProcess>& processes) {
  for (const ClusterProcess& process : processes) process.get_identity().send_signal(SIGCONT);
}

// A zeroed disk is a replacement, which the block server fills from its peers.
Status replace_missing_disk(const BlockServerConfig& server) {
  if (std::filesystem::is_regular_file(server.disk_path) && std::filesystem::is_empty(server.disk_path))
    std::filesystem::remove(server.disk_path);
  if (std::filesystem::exists(server.disk_path)) return {};
  fmt::print("Replacing the missing or empty disk {}\n", server.disk_path);
  return create_disk_file(server.disk_path, server.disk_size);
}

Result<Config> load_cluster_config(const ClusterDirectory& directory) {
  RETURN_IF_ERROR(directory.check_existence());
  return load_config(directory.get_config_path());
}

nlohmann::json describe_status(const Config& config, const ClusterProcess& process) {
  const ProcessIdentity identity = process.get_identity();
  const ProcessState state = identity.get_state();
  const bool is_alive = state == ProcessState::kRunning || state == ProcessState::kPaused;
  nlohmann::json entry = {{"name", process.name}, {"role", get_role_name(process.role)},
                          {"pid", nullptr},       {"state", "dead"},
                          {"disk", nullptr},      {"mount", nullptr}};
  if (is_alive)
    entry.update({{"pid", identity.pid}, {"state", state == ProcessState::kPaused ? "paused" : "running"}});
  if (process.role == Role::kNode) entry["mount"] = process.mount_point;
  if (const auto disk_id = find_block_server(config, process.name); disk_id.ok()) {
    entry["disk"] = config.block_servers[*disk_id].disk_path;
  }
  return entry;
}

}  // namespace

Status start_cluster(const ClusterDirectory& directory, const ClusterSettings& settings) {
  // Invalid settings must leave no directory behind.
  if (!directory.check_existence().ok()) RETURN_IF_ERROR(make_new_table(directory, settings));
  ASSIGN_OR_RETURN(const auto lock, directory.acquire_lock());
  ASSIGN_OR_RETURN(const Config config, directory.check_existence().ok()
                                            ? update_cluster(directory, settings)
                                            : create_cluster(directory, settings));
  const size_t node_count =
      settings.node_count.value_or(directory.load_node_count().value_or(ClusterSettings::kDefaultNodeCount));
  RETURN_IF_ERROR(directory.save_node_count(node_count));

  const std::vector<ClusterProcess> processes = directory.list_configured_processes(config);
  resume_processes(processes);
  RETURN_IF_ERROR(stop_processes(list_unconfigured_processes(directory, processes)));
  RETURN_IF_ERROR(start_processes(processes));
  fmt::print("Cluster is up: {} block servers, {} managers, fault tolerance {}, {} nodes mounted in {}\n",
             config.block_servers.size(), config.managers.size(), config.fault_tolerance, node_count,
             (directory.get_path() / "mnt").string());
  return {};
}

Status print_cluster_status(const ClusterDirectory& directory, bool prints_json) {
  ASSIGN_OR_RETURN(const Config config, load_cluster_config(directory));
  nlohmann::json entries = nlohmann::json::array();
  for (const ClusterProcess& process : directory.list_configured_processes(config)) {
    entries.push_back(describe_status(config, process));
  }
  if (prints_json) {
    print_json({{"processes", entries}});
    return {};
  }
  constexpr std::string_view kRowFormat = "{:<18}{:<14}{:<9}{:>8}  {}\n";
  fmt::print(kRowFormat, "NAME", "ROLE", "STATE", "PID", "DISK OR MOUNT");
  for (const nlohmann::json& entry : entries) {
    const auto get_text = [&](const char* key) {
      return entry[key].is_null() ? "" : entry[key].get<std::string>();
    };
    fmt::print(kRowFormat, get_text("name"), get_text("role"), get_text("state"),
               entry["pid"].is_null() ? "-" : entry["pid"].dump(), get_text("disk") + get_text("mount"));
  }
  return {};
}

Status restart_process(const ClusterDirectory& directory, const std::string& name) {
  ASSIGN_OR_RETURN(const Config config, load_cluster_config(directory));
  ASSIGN_OR_RETURN(const auto lock, directory.acquire_lock(/*is_shared=*/true));
  const std::vector<ClusterProcess> processes = directory.list_configured_processes(config);
  const auto process = std::ranges::find(processes, name, &ClusterProcess::name);
  if (process == processes.end()) {
    return make_error(ENOENT,
                      fmt::format(R"(the cluster has no process "{}"; see `gyrefs cluster status`)", name));
  }
  ASSIGN_OR_RETURN(const auto process_lock, directory.acquire_process_lock(*process));
  if (is_process_alive(*process)) {
    return make_error(EEXIST,
                      fmt::format("{} is already running with pid {}", name, process->get_identity().pid));
  }
  if (const auto disk_id = find_block_server(config, name); disk_id.ok()) {
    RETURN_IF_ERROR(replace_missing_disk(config.block_servers[*disk_id]));
  }
  RETURN_IF_ERROR(start_processes({*process}));
  fmt::print("Started {} with pid {}\n", name, process->get_identity().pid);
  return {};
}

Status stop_cluster(const ClusterDirectory& directory) {
  if (!std::filesystem::exists(directory.get_path() / "run" / "lock")) return directory.check_existence();
  ASSIGN_OR_RETURN(const auto lock, directory.acquire_lock());
  RETURN_IF_ERROR(stop_processes(directory.list_started_processes()));
  fmt::print("Cluster is down\n");
  return {};
}

Result<int> check_cluster(const ClusterDirectory& directory, bool repairs) {
  ASSIGN_OR_RETURN(const Config config, load_cluster_config(directory));
  ASSIGN_OR_RETURN(const auto lock, directory.acquire_lock());
  std::vector<ClusterProcess> servers = directory.list_configured_processes(config);
  std::erase_if(servers, [](const ClusterProcess& process) { return process.role == Role::kNode; });
  const auto run_checker = [&]() -> Result<int> {
    resume_processes(servers);
    RETURN_IF_ERROR(start_processes(servers));
    RETURN_IF_ERROR(stop_processes(list_unconfigured_processes(directory, servers)));
    std::vector<std::string> command{get_executable_path(), "fsck", directory.get_config_path()};
    if (repairs) command.emplace_back("--repair");
    return run_program(command);
  };
  Result<int> exit_code = run_checker();
  RETURN_IF_ERROR(stop_processes(directory.list_started_processes()));
  return exit_code;
}

}  // namespace gyrefs::cli
