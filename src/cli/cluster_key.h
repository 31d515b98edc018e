#pragma once

#include <filesystem>

#include "base/result.h"
#include "runtime/environment.h"

// The key file holds the cluster key as 64 hexadecimal digits (docs/security.md).
namespace gyrefs {

// Creates the file, durably and with mode 0600, unless it exists. Returns whether it was created.
Result<bool> create_key_file(const std::filesystem::path& path);
// Fails if the file is missing, malformed, or accessible to users outside its owner and its group.
Result<ClusterKey> load_cluster_key(const std::filesystem::path& path);

// Fails if a manager refuses this process's key, cluster name or protocol version, and no manager accepts
// them. Unreachable managers are not an error.
Task<Status> check_credentials(Environment environment);

}  // namespace gyrefs
