#pragma once

#include <map>
#include <string>
#include <vector>

namespace gyrefs {

struct ScenarioOptions {
  uint64_t seed = 1;
  bool has_faults = true;
  std::string injected_bug;
};

struct ScenarioResult {
  std::vector<std::string> violations;
  // Summed over all processes.
  std::map<std::string, uint64_t> counters;
  uint64_t event_count = 0;
};

// Runs a random cluster under random workloads and faults. Then every operation must finish within 60
// simulated seconds, the histories must be linearizable, and fsck must be clean.
ScenarioResult run_scenario(const ScenarioOptions& options);

}  // namespace gyrefs
