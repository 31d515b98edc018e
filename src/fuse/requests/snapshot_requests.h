#pragma once

#include "fuse/requests/handlers.h"

// The extended attribute of `gyrefs snapshot` (fuse/channel/snapshot_query.h).
namespace gyrefs::fuse {

// Returns the value of the attribute `name`, which starts with kSnapshotAttribute.
Task<Result<std::string>> answer_snapshot_query(const HandlerContext& context, const Request& request,
                                                std::string name);
// Executes a value that is written to kSnapshotAttribute.
Task<Status> execute_snapshot_command(const HandlerContext& context, const Request& request,
                                      std::string value);

}  // namespace gyrefs::fuse
