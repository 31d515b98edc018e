#include "cli/local_cluster/cluster_settings.h"

#include <absl/strings/numbers.h>
#include <spdlog/fmt/fmt.h>

#include <random>

#include "cli/local_address.h"
#include "cli/local_cluster/cluster_directory.h"
#include "cli/value_parser.h"

namespace gyrefs::cli {
namespace {

Status apply_assignment(const std::string& assignment, toml::table& table) {
  const size_t separator = assignment.find('=');
  if (separator == 0 || separator == std::string::npos) {
    return make_error(EINVAL, fmt::format(R"(--set "{}": expected KEY=VALUE)", assignment));
  }
  const std::string key = assignment.substr(0, separator);
  const std::string value = assignment.substr(separator + 1);
  if (int64_t integer = 0; absl::SimpleAtoi(value, &integer)) {
    table.insert_or_assign(key, integer);
  } else if (value == "true" || value == "false") {
    table.insert_or_assign(key, value == "true");
  } else {
    table.insert_or_assign(key, value);
  }
  return {};
}

template <typename T>
Status check_unchanged(std::string_view description, const T& old_value, const T& new_value) {
  if (old_value == new_value) return {};
  return make_error(EINVAL,
                    fmt::format("the {} of this cluster is {} and cannot change to {}; use a new directory",
                                description, old_value, new_value));
}

}  // namespace

Result<toml::table> generate_config_table(const ClusterSettings& settings) {
  const size_t server_count = settings.block_server_count.value_or(ClusterSettings::kDefaultBlockServerCount);
  const size_t manager_count = settings.manager_count.value_or(ClusterSettings::kDefaultManagerCount);
  const uint64_t disk_size = settings.disk_size.value_or(ClusterSettings::kDefaultDiskSize);
  ASSIGN_OR_RETURN(const std::vector<Address> addresses,
                   select_loopback_addresses(server_count + manager_count));

  toml::array servers;
  for (size_t index = 0; index < server_count; ++index) {
    const std::string name = make_process_name(Role::kBlockServer, index);
    servers.push_back(toml::table{{"name", name},
                                  {"address", addresses[index].to_string()},
                                  {"failure_group", fmt::format("group-{}", index)},
                                  {"disk", fmt::format("disk/{}.img", name)},
                                  {"disk_size", format_size(disk_size)}});
  }
  toml::array managers;
  for (size_t index = 0; index < manager_count; ++index) {
    managers.push_back(toml::table{{"name", make_process_name(Role::kManager, index)},
                                   {"address", addresses[server_count + index].to_string()}});
  }
  std::random_device device;
  return toml::table{{"cluster_name", fmt::format("local-{:08x}{:08x}", device(), device())},
                     {"block_server", std::move(servers)},
                     {"manager", std::move(managers)}};
}

Status apply_assignments(const ClusterSettings& settings, toml::table& table) {
  if (settings.fault_tolerance) table.insert_or_assign("fault_tolerance", *settings.fault_tolerance);
  for (const std::string& assignment : settings.assignments)
    RETURN_IF_ERROR(apply_assignment(assignment, table));
  return {};
}

Status check_fixed_settings(const ClusterSettings& settings, const Config& old_config,
                            const Config& new_config) {
  const size_t server_count = std::ranges::count_if(old_config.block_servers, &BlockServerConfig::is_initial);
  const size_t manager_count = old_config.managers.size();
  const uint64_t disk_size = old_config.block_servers.front().disk_size;
  const uint64_t new_disk_size = settings.disk_size.value_or(disk_size) / kSectorSize * kSectorSize;
  RETURN_IF_ERROR(check_unchanged("block server count", server_count,
                                  settings.block_server_count.value_or(server_count)));
  RETURN_IF_ERROR(
      check_unchanged("manager count", manager_count, settings.manager_count.value_or(manager_count)));
  RETURN_IF_ERROR(check_unchanged("disk size", format_size(disk_size), format_size(new_disk_size)));
  RETURN_IF_ERROR(check_unchanged("fault tolerance", old_config.fault_tolerance, new_config.fault_tolerance));
  return check_unchanged("name", old_config.cluster_name, new_config.cluster_name);
}

}  // namespace gyrefs::cli
