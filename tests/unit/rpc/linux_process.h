#pragma once

#include "runtime/environment.h"
#include "runtime/linux/linux_runtime.h"

namespace gyrefs::rpc {

// An Environment on a LinuxRuntime, with a silent logger.
struct LinuxProcess {
  Config config;
  Metrics metrics;
  spdlog::logger logger{"test"};
  LinuxRuntime runtime;
  TaskGroup tasks{runtime};
  DiskDirectory disk_directory;
  Environment environment{runtime, &tasks, config, metrics, logger, disk_directory};
};

}  // namespace gyrefs::rpc
