#pragma once

#include <string_view>

namespace gyrefs {

// A query (query.h) that lists the snapshots of the directory, or all of them for the root directory. A
// decimal id may follow after a dot, and the JSON list then starts after that snapshot. The superuser can
// write a serialized proto::SnapshotCommand to it.
constexpr std::string_view kSnapshotAttribute = "system.gyrefs.snapshots";

}  // namespace gyrefs
