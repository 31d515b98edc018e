#include "cli/recovery_waiter.h"

#include "cli/config_file.h"
#include "cli/process_context.h"
#include "cluster/cluster_admin.h"
#include "runtime/combinators.h"

namespace gyrefs::cli {
namespace {

constexpr Duration kStopRequestPollInterval = 20ms;

Task<bool> report_recovery(Environment environment, std::vector<Incarnation> incarnations) {
  co_await cluster::wait_for_recovery(environment, std::move(incarnations));
  co_return true;
}

Task<bool> wait_for_stop_request(Runtime& runtime, std::stop_token stop_token) {
  while (!stop_token.stop_requested()) co_await runtime.sleep_for(kStopRequestPollInterval);
  co_return false;
}

}  // namespace

bool block_until_recovered(const std::string& config_path, std::vector<Incarnation> incarnations,
                           const std::stop_token& stop_token) try {
  const Result<Config> config = load_config(config_path);
  if (!config.ok()) return false;
  ProcessContext context(*config, fuse::kSupervisorProgramName);
  context.get_environment().logger.set_level(spdlog::level::off);
  LinuxRuntime& runtime = context.get_runtime();
  const bool is_recovered = runtime.run(
      run_until_first(runtime, report_recovery(context.get_environment(), std::move(incarnations)),
                      wait_for_stop_request(runtime, stop_token)));
  context.cancel_tasks();
  return is_recovered;
} catch (const std::runtime_error&) {
  // The cluster key is unreadable. The supervisor must still empty the caches.
  return false;
}

}  // namespace gyrefs::cli
