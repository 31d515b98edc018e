#pragma once

#include "base/metrics.h"

namespace gyrefs::cli {

// Returns `metrics` in the Prometheus text format, version 0.0.4. Every sample gets `labels`.
// docs/operations.md describes the names.
std::string format_prometheus_metrics(const Metrics& metrics,
                                      const std::map<std::string, std::string>& labels);

}  // namespace gyrefs::cli
