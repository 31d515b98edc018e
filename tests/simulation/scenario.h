#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulator/simulator.h"

namespace gyrefs {

struct ScenarioOptions {
  uint64_t seed = 1;
  bool has_faults = true;
  bool has_delays = false;
  bool has_short_timeouts = false;
  // The calls have their own deadlines, so this only selects those that are late:
  // RequestLeases::is_call_late.
  uint32_t operation_timeout_seconds = 3600;
  // Selects the smallest metadata areas, and a workload that fills them. One seed in 16 does so anyway.
  bool fills_metadata = false;
  // Every seed adds and removes disks, and not one in five.
  bool changes_disks = false;
  // The only fault of every seed is a slow disk that does not recover.
  bool has_lasting_slow_disk = false;
  bool has_idle_lock_holders = false;
  // Nodes resume after the end of a lease, which more faults cause. Otherwise expulsion_timeout is 0.
  bool has_lapses = false;
  // With has_lapses: expulsion_timeout and operation_timeout have the defaults of the product.
  bool has_default_timeouts = false;
  // Selects clusters with several stripe classes, and adds writes that are large enough for each.
  bool has_wide_stripes = false;
  bool has_acls = false;
  bool has_spool = false;
  bool has_invalidation_times = false;
  bool has_quotas = false;
  // Adds a workload for buffered files. Without faults, the files of all workloads are buffered.
  bool has_buffered_files = false;
  bool has_snapshots = false;
  bool fills_and_deletes = false;
  size_t quota_node_count = 0;
  size_t snapshot_node_count = 0;
  size_t forecast_node_count = 0;
  size_t fill_node_count = 0;
};

struct ScenarioResult {
  std::vector<std::string> violations;
  // Summed over all processes.
  std::map<std::string, uint64_t> counters;
  uint64_t event_count = 0;
};

// Sums the counters, and ends every process.
ScenarioResult collect_result(Simulator& simulator, std::vector<std::string> violations);

// Runs a random cluster under random workloads and faults. Then every operation must finish within 60
// simulated seconds, the histories must be linearizable, and fsck must be clean.
ScenarioResult run_scenario(const ScenarioOptions& options);

// The scenario for a positive forecast_node_count: interleaved writes and appends from every node, during
// which the checkpoint's metanode and a block server lose power. Every byte is then verified.
ScenarioResult run_forecast_scenario(const ScenarioOptions& options);

// The scenario for a positive quota_node_count: all nodes write one file until EDQUOT, while a tenth of them
// and the leader crash. The usage must then be within one write below the limit.
ScenarioResult run_quota_scenario(const ScenarioOptions& options);

// The scenario for a positive snapshot_node_count: snapshots during interleaved writes and appends from every
// node. Each must be one instant, and no call may take over 1 s.
ScenarioResult run_snapshot_scenario(const ScenarioOptions& options);

// The scenario for a positive fill_node_count: all nodes add metadata at once until ENOSPC, while a block
// server and a tenth of them crash. They then verify and remove their files, which must make space.
ScenarioResult run_fill_scenario(const ScenarioOptions& options);

// The scenario for fills_and_deletes: a few nodes fill the smallest disks, and then make every kind of
// change. After a restart of all processes they delete everything. The permanent bytes must stay below
// block::kTransactionLevel, and only the root directory may remain.
ScenarioResult run_exhaustion_scenario(const ScenarioOptions& options);

}  // namespace gyrefs
