#pragma once

#include <spdlog/logger.h>

#include "base/config.h"
#include "base/disk_table.h"
#include "base/guard.h"
#include "base/metrics.h"
#include "runtime/task_group.h"

namespace gyrefs::inline runtime {

// What every protocol class needs from its process. Copied freely; the referents outlive the copies.
struct Environment {
  Runtime& runtime;
  // The parent of each component's own TaskGroup.
  TaskGroup* tasks;
  const Config& config;
  Metrics& metrics;
  spdlog::logger& logger;
  DiskDirectory& disk_directory;

  Environment with_tasks(TaskGroup& group) const {
    return {runtime, &group, config, metrics, logger, disk_directory};
  }
  // Counts an event. Rare recovery paths are counted too, so that the simulator can report their coverage.
  void count_event(std::string_view counter_name) const { ++metrics.get_counter(counter_name); }
};

}  // namespace gyrefs::inline runtime
