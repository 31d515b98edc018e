#include "base/config_keys.h"

#include <fmt/format.h>
#include <isa-l/crc64.h>

#include <algorithm>

#include "base/duration_format.h"

namespace gyrefs::inline base {
namespace {

size_t count_initial_servers(const Config& config) {
  return std::ranges::count_if(config.block_servers, &BlockServerConfig::is_initial);
}

// A refusal names the first key that differs, so the count of the block servers precedes fault_tolerance,
// whose default depends on it.
constexpr auto kConfigKeys = std::to_array<ConfigKey>({
    // Cluster settings.
    {"cluster_name", kFixedAdvice, [](const Config& config) { return config.cluster_name; }},
    {"block_server",
     "an added block server needs added = true, and a removed one keeps its entry with removed = true",
     [](const Config& config) {
       return fmt::format("{} entries without added or data_only = true", count_initial_servers(config));
     }},
    {"block_server.name", "the names and the order cannot change", nullptr,
     [](const BlockServerConfig& server) { return server.name; }},
    {"block_server.failure_group", kFailureGroupAdvice, nullptr,
     [](const BlockServerConfig& server) { return server.failure_group; }},
    {"block_server.disk_size", kFixedAdvice, nullptr,
     [](const BlockServerConfig& server) { return std::to_string(server.disk_size); }},
    {"fault_tolerance", kFixedAdvice,
     [](const Config& config) { return std::to_string(config.fault_tolerance); }},
    {"lease_duration", "it changes only while every process is stopped, with previous_lease_duration",
     [](const Config& config) { return format_duration(config.lease_duration); }},
    {"address_generation", "it changes only while every process is stopped",
     [](const Config& config) { return std::to_string(config.address_generation); }},

    // The disk table holds these, and identify_disk compares a block server's own entry with it.
    {"block_server.address"},
    {"block_server.data_only"},
    {"block_server.added"},

    // SettingsCheck requires that the cluster lists a manager's own entry.
    {"manager"},
    {"manager.name"},
    {"manager.address"},

    // Each process has its own value, and no other process depends on it.
    {"key_file"},
    {"block_server.disk"},
    {"block_server.removed"},
    {"previous_lease_duration"},
    {"max_data_shards"},
    {"operation_timeout"},
    {"expulsion_timeout"},
    {"lost_lock_timeout"},
    {"flush_interval"},
    {"scrub_interval"},
    {"metrics_port"},
    {"fuse_request_size"},
    {"write_prefetch_size"},
    {"write_buffer_size"},
    {"logged_payload_limit"},
    {"logged_shard_limit"},
    {"log_size"},
    {"page_size"},
    {"data_cache_size"},
    {"page_cache_size"},
    {"block_server_cache_size"},
    {"inode_cache_count"},
    {"append_relay_threshold"},
    {"append_group_size"},
    {"use_direct_io"},
    {"use_kernel_cache"},
    {"max_clock_skew"},
    {"allow_read_only_mappings"},
    {"token_policy"},
});

// Calls visit(key, server_index, value) for each cluster setting. server_index is 0 for a top-level key.
template <typename Visitor>
void visit_cluster_settings(const Config& config, Visitor visit) {
  const size_t server_count = count_initial_servers(config);
  for (const ConfigKey& key : kConfigKeys) {
    if (key.format_value != nullptr) visit(key, 0, key.format_value(config));
    for (size_t index = 0; key.format_server_value != nullptr && index < server_count; ++index) {
      visit(key, index, key.format_server_value(config.block_servers[index]));
    }
  }
}

}  // namespace

std::span<const ConfigKey> get_config_keys() { return kConfigKeys; }

std::vector<ClusterSetting> list_cluster_settings(const Config& config) {
  std::vector<ClusterSetting> settings;
  visit_cluster_settings(config, [&](const ConfigKey& key, size_t server_index, std::string value) {
    settings.push_back({key.format_value != nullptr
                            ? std::string(key.name)
                            : fmt::format("{} of entry {}", key.name, server_index + 1),
                        std::move(value), key.advice});
  });
  return settings;
}

uint64_t compute_settings_digest(const Config& config) {
  std::string values;
  visit_cluster_settings(config, [&](const ConfigKey&, size_t, const std::string& value) {
    // The terminating zero byte separates the values.
    values.append(value.c_str(), value.size() + 1);
  });
  return crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(values.data()), values.size());
}

}  // namespace gyrefs::inline base
