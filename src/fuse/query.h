#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

// Queries to the daemon of a mount, sent through the mount itself. The functions block, and must not be
// called by that daemon.
namespace gyrefs {

// A query reads the extended attribute with this prefix and the query's name. It is not listed.
constexpr std::string_view kQueryAttributePrefix = "gyrefs.";

// Returns the daemon's Metrics as a JSON object. A counter is a number. A histogram is an object with
// "count", "p50_us", "p90_us", "p99_us", "p999_us" and "max_us". Needs no contact with the cluster if `path`
// is the mount point.
Result<std::string> query_mount_statistics(const std::string& path);

}  // namespace gyrefs
