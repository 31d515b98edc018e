#pragma once

#include "bench/history/checker.h"

namespace gyrefs::bench {

// Prints the violations, the errors of each client and the distribution of the stalls on standard output.
// Fails if a promise is violated, or if the history has no final pass.
Status check_history_files(const std::vector<std::filesystem::path>& paths, const CheckOptions& options,
                           bool prints_json);

}  // namespace gyrefs::bench
