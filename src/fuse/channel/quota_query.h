#pragma once

#include <string_view>

// The queries (query.h) for quotas and projects. Each answer is JSON. docs/quotas.md describes the reports.
namespace gyrefs {

// Reports the caller's user and groups, and the project of the inode. The superuser can write a serialized
// proto::QuotaCommand to it.
constexpr std::string_view kQuotaAttribute = "system.gyrefs.quota";
// For the superuser: reports the first accounts. The report's "next_query" names the attribute with the next
// ones, or is null.
constexpr std::string_view kQuotaListAttribute = "system.gyrefs.quota.list";
// For the superuser: "is_finished", "visited_count" and "error" of the last scan that started at the inode.
constexpr std::string_view kQuotaScanAttribute = "system.gyrefs.quota.scan";

}  // namespace gyrefs
