#pragma once

#include "cli/admin_client.h"
#include "cli/report_format.h"

namespace gyrefs::cli {

// Returns the report of `gyrefs status`, which docs/commands.md describes. What a process does not answer
// within `timeout` is null in it.
Task<Json> collect_status_report(AdminClient client, Duration timeout);

}  // namespace gyrefs::cli
