#pragma once

#include "cli/process_context.h"

namespace gyrefs::cli {

// Serves GET /metrics on the event loop of `context`, for the rest of its life, unless Config::metrics_port
// is 0. Listens on `host`, at the first free port from metrics_port on that the configuration does not use.
Status start_metrics_endpoint(ProcessContext& context, const std::string& host, const std::string& role);

}  // namespace gyrefs::cli
