#include "cli/config_file.h"

#include <absl/strings/str_join.h>
#include <spdlog/fmt/fmt.h>

#include <cstring>
#include <fstream>
#include <set>

#include "base/disk_table.h"
#include "cli/table_reader.h"

namespace gyrefs::cli {
namespace {

// Returns `path`, relative to `directory`, without the components ".". It keeps "..", which the kernel
// resolves after a symbolic link.
std::string resolve_path(const std::filesystem::path& directory, const std::string& path) {
  std::filesystem::path resolved;
  for (const std::filesystem::path& component : directory / path) {
    if (component != ".") resolved /= component;
  }
  return resolved;
}

constexpr uint64_t kTiB = 1024 * kGiB;
constexpr Bounds<uint64_t> kDiskSizeBounds{64 * kMiB, 1024 * kTiB};
constexpr Bounds<Duration> kLeaseBounds{1s, 10min};

// The values that no two entries may share.
struct UniqueValues {
  std::set<std::string> names;
  std::set<Address> addresses;
  std::set<std::pair<std::string, std::string>> disks;
};

void read_tuning_settings(TableReader& reader, Config& config) {
  reader.read_integer("max_data_shards", config.max_data_shards, {1, 16});
  reader.read_duration("lease_duration", config.lease_duration, kLeaseBounds);
  reader.read_duration("previous_lease_duration", config.previous_lease_duration, kLeaseBounds);
  reader.read_duration("operation_timeout", config.operation_timeout, {1s, 1h});
  reader.read_duration("expulsion_timeout", config.expulsion_timeout, {0s, 1h});
  reader.read_duration("lost_lock_timeout", config.lost_lock_timeout, {0s, 24h});
  reader.read_duration("flush_interval", config.flush_interval, {1ms, 1min});
  reader.read_duration("scrub_interval", config.scrub_interval, {0s, 8760h});
  reader.read_integer("metrics_port", config.metrics_port, {0, 65535});
  reader.read_size("fuse_request_size", config.fuse_request_size, {128 * kKiB, 128 * kMiB});
  reader.read_size("write_prefetch_size", config.write_prefetch_size, {0, kTiB});
  reader.read_size("write_buffer_size", config.write_buffer_size, {0, kGiB});
  reader.read_size("logged_payload_limit", config.logged_payload_limit, {0, kMiB});
  reader.read_size("logged_shard_limit", config.logged_shard_limit, {0, 128 * kKiB});
  reader.read_size("log_size", config.log_size, {64 * kKiB, kGiB});
  reader.read_size("page_size", config.page_size, {4 * kKiB, 256 * kKiB});
  reader.read_size("data_cache_size", config.data_cache_size, {0, kTiB});
  reader.read_size("page_cache_size", config.page_cache_size, {kMiB, kTiB});
  reader.read_size("block_server_cache_size", config.block_server_cache_size, {0, kTiB});
  reader.read_integer("inode_cache_count", config.inode_cache_count, {1, 100'000'000});
  reader.read_integer("append_relay_threshold", config.append_relay_threshold, {1, 1'000'000});
  reader.read_integer("append_group_size", config.append_group_size, {2, 10'000});
  reader.read_boolean("use_direct_io", config.use_direct_io);
  reader.read_duration("max_clock_skew", config.max_clock_skew, {1ms, 24h});
  reader.read_boolean("use_kernel_cache", config.use_kernel_cache);
  reader.read_boolean("allow_read_only_mappings", config.allow_read_only_mappings);
  reader.read_choice("token_policy", config.token_policy, {"adaptive", "classic"});
  if (config.logged_payload_limit > config.log_size / 2) {
    reader.reject("logged_payload_limit", "the value exceeds half of log_size");
  }
}

void read_identity(TableReader& reader, UniqueValues& unique_values, std::string& name, Address& address) {
  reader.require_keys({"name", "address"});
  reader.read_string("name", name);
  reader.read_address("address", address);
  if (!unique_values.names.insert(name).second)
    reader.reject("name", fmt::format(R"("{}" is used twice)", name));
  if (!unique_values.addresses.insert(address).second) {
    reader.reject("address", address.to_string() + " is used twice");
  }
}

Result<BlockServerConfig> read_block_server(TableReader& reader, UniqueValues& unique_values,
                                            const std::filesystem::path& directory) {
  BlockServerConfig server;
  read_identity(reader, unique_values, server.name, server.address);
  reader.require_keys({"disk", "disk_size"});
  server.failure_group = server.address.host;
  reader.read_string("failure_group", server.failure_group);
  if (server.name.size() + server.address.host.size() + server.failure_group.size() > kMaxDiskLabelLength) {
    reader.reject("name", fmt::format("the name, host and failure_group exceed {} bytes in total",
                                      kMaxDiskLabelLength));
  }
  reader.read_boolean("data_only", server.is_data_only);
  reader.read_boolean("added", server.is_added);
  reader.read_boolean("removed", server.is_removed);
  reader.read_string("disk", server.disk_path);
  reader.read_size("disk_size", server.disk_size, kDiskSizeBounds);
  server.disk_size -= server.disk_size % kSectorSize;
  server.disk_path = resolve_path(directory, server.disk_path);
  if (!unique_values.disks.emplace(server.address.host, server.disk_path).second) {
    reader.reject("disk", fmt::format("{} is used twice on {}", server.disk_path, server.address.host));
  }
  RETURN_IF_ERROR(reader.finish());
  return server;
}

// Applies the default if the key is absent, and checks that the 2f + 1 replicas fit in distinct groups.
void resolve_fault_tolerance(TableReader& reader, Config& config) {
  std::set<std::string> groups;
  for (const BlockServerConfig& server : config.block_servers) {
    if (server.is_initial()) groups.insert(server.failure_group);
  }
  if (groups.empty())
    return reader.reject("block_server", "every block server has added or data_only = true");
  if (!reader.has_key("fault_tolerance")) config.fault_tolerance = groups.size() >= 5 ? 2 : 1;
  const size_t required_count = 2 * config.fault_tolerance + 1;
  if (groups.size() >= required_count) return;
  const size_t largest_tolerance = (groups.size() - 1) / 2;
  reader.reject(
      "fault_tolerance",
      fmt::format("a tolerance of {} needs {} failure groups, but the block servers form {}; add groups, "
                  "or set the fault tolerance to {}{}",
                  config.fault_tolerance, required_count, groups.size(), largest_tolerance,
                  largest_tolerance == 0 ? " to run without redundancy" : ""));
}

template <typename Entry>
Result<size_t> find_entry(const std::vector<Entry>& entries, std::string_view role, std::string_view name) {
  const auto entry = std::ranges::find(entries, name, &Entry::name);
  if (entry != entries.end()) return entry - entries.begin();
  const std::string names =
      absl::StrJoin(entries, ", ", [](std::string* output, const Entry& other) { *output += other.name; });
  return make_error(ENOENT, fmt::format(R"(the configuration has no {} "{}"; it has {})", role, name, names));
}

}  // namespace

Result<toml::table> parse_toml_file(const std::filesystem::path& path) {
  std::error_code ignored_error;
  const bool is_directory = std::filesystem::is_directory(path, ignored_error);
  std::ifstream stream(path, std::ios::binary);
  if (!stream || is_directory) {
    const int error_number = is_directory ? EISDIR : errno;
    return make_error(error_number,
                      fmt::format("cannot read {}: {}", path.string(), std::strerror(error_number)));
  }
  // The parser seeks, and would take a pipe for an empty file.
  if (stream.tellg() < 0)
    return make_error(ESPIPE, fmt::format("cannot read {}: it must be a regular file", path.string()));
  try {
    return toml::parse(stream, path.string());
  } catch (const toml::parse_error& error) {
    return make_error(
        EINVAL, fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
}

Result<Config> convert_to_config(const toml::table& table, const std::filesystem::path& path) {
  Config config;
  TableReader reader(table, path);
  reader.require_keys({"cluster_name"});
  reader.read_string("cluster_name", config.cluster_name);
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  config.key_path = config.cluster_name + ".key";
  reader.read_string("key_file", config.key_path);
  config.key_path = resolve_path(directory, config.key_path);
  reader.read_integer("fault_tolerance", config.fault_tolerance, {0, 4});
  reader.read_integer("address_generation", config.address_generation, {0, 1'000'000});
  read_tuning_settings(reader, config);
  std::vector<TableReader> manager_readers = reader.read_table_array("manager");
  std::vector<TableReader> server_readers = reader.read_table_array("block_server");
  RETURN_IF_ERROR(reader.finish());

  UniqueValues unique_values;
  for (TableReader& manager_reader : manager_readers) {
    ManagerConfig& manager = config.managers.emplace_back();
    read_identity(manager_reader, unique_values, manager.name, manager.address);
    RETURN_IF_ERROR(manager_reader.finish());
  }
  for (TableReader& server_reader : server_readers) {
    ASSIGN_OR_RETURN(config.block_servers.emplace_back(),
                     read_block_server(server_reader, unique_values, directory));
  }
  if (config.block_servers.size() > kMaxDiskCount)
    reader.reject("block_server", fmt::format("there are more than {} block servers", kMaxDiskCount));
  std::ranges::stable_sort(config.block_servers, std::greater(), &BlockServerConfig::is_initial);
  resolve_fault_tolerance(reader, config);
  RETURN_IF_ERROR(reader.finish());
  return config;
}

Result<Config> load_config(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const toml::table table, parse_toml_file(path));
  return convert_to_config(table, path);
}

Result<DiskId> find_block_server(const Config& config, std::string_view name) {
  return find_entry(config.block_servers, "block server", name);
}

Result<size_t> find_manager(const Config& config, std::string_view name) {
  return find_entry(config.managers, "manager", name);
}

}  // namespace gyrefs::cli
