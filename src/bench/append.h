#pragma once

#include "bench/benchmark.h"
#include "bench/progress_log.h"

namespace gyrefs::bench {

struct AppendWorkload {
  uint64_t seed = 0;
  // Taken from the RunOptions.
  uint64_t rank_count = 1;
  uint64_t record_size = LogFormat::kMinimumRecordSize;
  uint64_t duration_us = 5'000'000;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(AppendWorkload, seed, rank_count, record_size, duration_us)
};

// Measures the rate at which all ranks append to one log, including the final fsync, and verifies the log.
Status run_append(AppendWorkload workload, const RunOptions& run_options);

}  // namespace gyrefs::bench
