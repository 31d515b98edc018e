#pragma once

#include "fuse/requests/handlers.h"

// The extended attributes of the commands for quotas and projects (fuse/channel/quota_query.h).
namespace gyrefs::fuse {

// Requires CAP_SYS_ADMIN in a user namespace that maps every user, as quotactl does.
Task<Status> verify_administrator(const HandlerContext& context, const Request& request);

// Returns the value of the attribute `name`, which starts with kQuotaAttribute.
Task<Result<std::string>> answer_quota_query(const HandlerContext& context, const Request& request,
                                             std::string name);
// Executes a value that is written to kQuotaAttribute.
Task<Status> execute_quota_command(const HandlerContext& context, const Request& request, std::string value);

// Returns the space of the file system, or of the project of the inode of `request` if that has limits.
Task<Result<fs::FileSystemUsage>> fetch_visible_space(const HandlerContext& context, const Request& request);

}  // namespace gyrefs::fuse
