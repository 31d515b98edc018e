#pragma once

#include "runtime/environment.h"
#include "runtime/linux/linux_runtime.h"

namespace gyrefs::cli {

// The event loop and the Environment of a real process. Log messages go to standard error, at the level that
// $SPDLOG_LEVEL selects.
class ProcessContext {
 public:
  // Loads the cluster key, and throws std::runtime_error if that fails.
  ProcessContext(Config config, const std::string& name);

  LinuxRuntime& get_runtime() { return runtime_; }
  const Environment& get_environment() const { return environment_; }

  // Returns an event that SIGTERM or SIGINT sets. Before the first call, these signals end the process.
  Event& get_termination_event();
  // Runs `task` until it finishes, or until a termination signal cancels it, which counts as success.
  Status run_until_terminated(Task<Status> task);
  void run_until_terminated(Task<> task);
  // Ends all background coroutines. Called before the components that own them are destroyed.
  void cancel_tasks() { tasks_.cancel(); }

 private:
  Config config_;
  Metrics metrics_;
  DiskDirectory disk_directory_;
  std::shared_ptr<spdlog::logger> logger_;
  LinuxRuntime runtime_;
  std::optional<Event> termination_event_;
  TaskGroup tasks_{runtime_};
  Environment environment_{runtime_, &tasks_, config_, metrics_, *logger_, disk_directory_};
};

}  // namespace gyrefs::cli
