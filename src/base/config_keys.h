#pragma once

#include <span>

#include "base/config.h"

// Classifies each key of the configuration file. docs/configuration.md gives the reasons.
namespace gyrefs::inline base {

struct ConfigKey {
  // A key of a [[TABLE]] entry is "TABLE.KEY".
  std::string_view name;
  // Completes the refusal of a process that has another value of a cluster setting.
  std::string_view advice = {};
  // At most one is set, and makes the key a cluster setting: processes that differ in it serve no request of
  // each other. `format_server_value` applies to each block server that holds metadata.
  std::string (*format_value)(const Config&) = nullptr;
  std::string (*format_server_value)(const BlockServerConfig&) = nullptr;
};

constexpr std::string_view kFixedAdvice = "this setting cannot change";
constexpr std::string_view kFailureGroupAdvice =
    "this setting cannot change; its default is the host of the address, so an entry with a new host must "
    "set "
    "failure_group to the cluster's value";

// The parser accepts only these keys.
std::span<const ConfigKey> get_config_keys();

struct ClusterSetting {
  // Names the key, and the position of its block server if it has one.
  std::string label;
  std::string value;
  std::string_view advice;
};

// Returns the values on which all processes of a cluster must agree, in a fixed order.
std::vector<ClusterSetting> list_cluster_settings(const Config& config);
// Returns a hash of those values.
uint64_t compute_settings_digest(const Config& config);

}  // namespace gyrefs::inline base
