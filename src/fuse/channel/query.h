#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/metrics.h"
#include "base/result.h"
#include "fs/file_inspection.h"

// Queries to the daemon of a mount, sent through the mount itself. A query reads an extended attribute that
// is not listed. The kernel checks no permission for the "system." namespace, so a query on the mount point
// is answered even while the cluster is unreachable.
namespace gyrefs {

constexpr std::string_view kStatisticsAttribute = "system.gyrefs.statistics";

// Returns a JSON object. A counter is a number. A histogram is an object with "count", "p50_us", "p90_us",
// "p99_us", "p999_us" and "max_us".
std::string format_statistics(const Metrics& metrics);

// Returns the answer to the query `attribute` from the daemon that serves `path`. Blocks, and must not be
// called by that daemon. A failure has the errno value of getxattr(2).
Result<std::string> query_mount(const std::string& path, std::string_view attribute);

// Has the value of an element of kWriteModeNames. The owner of a directory can set it.
constexpr std::string_view kWriteModeAttribute = "system.gyrefs.write_mode";
// By fs::Attributes::is_buffered.
constexpr std::array<std::string_view, 2> kWriteModeNames{"durable", "buffered"};

// The prefix of the query of `gyrefs inspect`. A decimal file offset follows.
constexpr std::string_view kInspectionAttributePrefix = "system.gyrefs.inspection.";

// Returns the JSON object that docs/commands.md describes.
std::string format_inspection(InodeId inode, const fs::FileInspection& inspection);

}  // namespace gyrefs
