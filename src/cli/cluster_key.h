#pragma once

#include <filesystem>

#include "base/config.h"
#include "base/result.h"

// The key file holds the cluster key as 64 hexadecimal digits (docs/security.md).
namespace gyrefs::cli {

// Creates the file, durably and with mode 0600, unless it exists. Returns whether it was created.
Result<bool> create_key_file(const std::filesystem::path& path);
// Fails if the file is missing, malformed, or accessible to users outside its owner and its group.
Result<ClusterKey> load_cluster_key(const std::filesystem::path& path);

}  // namespace gyrefs::cli
