#pragma once

#include <array>
#include <random>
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

// The name of a command's attribute, this infix and the command's decimal id form a query that waits for the
// command. The answer is its errno value in decimal, or 0.
constexpr std::string_view kResultInfix = ".result.";

// Writes the serialized `command`, which has the id `id`, to `attribute` of `path`, and waits for its end.
// Returns its errno value, or 0. Fails if the outcome is unknown.
Result<int> execute_mount_command(const std::string& path, std::string_view attribute, uint64_t id,
                                  const std::string& command);
// The same for a message, to which it gives a random id.
template <typename Command>
Result<int> execute_mount_command(const std::string& path, std::string_view attribute, Command command) {
  std::random_device device;
  command.set_id(std::uniform_int_distribution<uint64_t>(1)(device));
  return execute_mount_command(path, attribute, command.id(), command.SerializeAsString());
}

// Has the value of an element of kWriteModeNames. The owner of a directory can set it.
constexpr std::string_view kWriteModeAttribute = "system.gyrefs.write_mode";
// By fs::Attributes::is_buffered.
constexpr std::array<std::string_view, 2> kWriteModeNames{"durable", "buffered"};

// The prefix of the query of `gyrefs inspect`. A decimal file offset follows.
constexpr std::string_view kInspectionAttributePrefix = "system.gyrefs.inspection.";

// Returns the JSON object that docs/commands.md describes.
std::string format_inspection(InodeId inode, const fs::FileInspection& inspection);

}  // namespace gyrefs
