#pragma once

#include <toml++/toml.h>

#include <optional>

#include "base/config.h"
#include "base/result.h"

namespace gyrefs::cli {

// The options of `gyrefs cluster up`. An absent one keeps the earlier setting, or the default in a new
// cluster.
struct ClusterSettings {
  static constexpr size_t kDefaultNodeCount = 4;
  static constexpr size_t kDefaultBlockServerCount = 6;
  static constexpr size_t kDefaultManagerCount = 3;
  static constexpr uint64_t kDefaultDiskSize = 4 * kGiB;

  std::optional<size_t> node_count;
  std::optional<size_t> block_server_count;
  std::optional<size_t> manager_count;
  std::optional<uint64_t> disk_size;
  std::optional<uint32_t> fault_tolerance;
  // KEY=VALUE, for top-level keys of the configuration file.
  std::vector<std::string> assignments;
};

// Returns the configuration of a new cluster on loopback, with a unique name and without the assignments.
Result<toml::table> generate_config_table(const ClusterSettings& settings);

// Applies the fault tolerance and the assignments. The result is not validated.
Status apply_assignments(const ClusterSettings& settings, toml::table& table);

// Fails if `settings`, which produced `new_config`, change something that was fixed at creation.
Status check_fixed_settings(const ClusterSettings& settings, const Config& old_config,
                            const Config& new_config);

}  // namespace gyrefs::cli
