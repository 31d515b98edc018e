#include "cli/cluster_task.h"

#include "cli/config_file.h"
#include "cli/process_context.h"
#include "runtime/combinators.h"

namespace gyrefs::cli {
namespace {

constexpr Duration kStopRequestPollInterval = 20ms;

Task<bool> report_completion(Task<> task) {
  co_await task;
  co_return true;
}

Task<bool> wait_for_stop_request(Runtime& runtime, std::stop_token stop_token) {
  while (!stop_token.stop_requested()) co_await runtime.sleep_for(kStopRequestPollInterval);
  co_return false;
}

}  // namespace

bool run_cluster_task(const std::string& config_path, const fuse::ClusterTaskFactory& make_task,
                      const std::stop_token& stop_token) try {
  const Result<Config> config = load_config(config_path);
  if (!config.ok()) return false;
  ProcessContext context(*config, fuse::kSupervisorProgramName);
  context.get_environment().logger.set_level(spdlog::level::off);
  LinuxRuntime& runtime = context.get_runtime();
  const bool has_finished =
      runtime.run(run_until_first(runtime, report_completion(make_task(context.get_environment())),
                                  wait_for_stop_request(runtime, stop_token)));
  context.cancel_tasks();
  return has_finished;
} catch (const std::runtime_error&) {
  // The cluster key is unreadable. The supervisor must still empty the caches.
  return false;
}

}  // namespace gyrefs::cli
