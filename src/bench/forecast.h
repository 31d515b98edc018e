#pragma once

#include <set>

#include "bench/benchmark.h"
#include "bench/forecast_workload.h"

namespace gyrefs::bench {

struct ForecastOptions {
  static std::set<std::string> get_all_phases() {
    return {"prepare", "terrain", "checkpoint", "verify", "cleanup"};
  }

  // rank_count and verifier_distance are taken from the RunOptions.
  ForecastWorkload workload;
  std::set<std::string> phases = get_all_phases();
  bool has_monitor = true;
  // All ranks wait for each other after the opens and after each step, as those of an MPI job do.
  bool has_step_barrier = false;
  // Creates the checkpoint and the log before the timed part. On GyreFS, its node becomes their metanode.
  std::optional<uint64_t> creator_rank;
};

// Runs the selected phases of a forecast cycle.
Status run_forecast(ForecastOptions options, const RunOptions& run_options);

}  // namespace gyrefs::bench
