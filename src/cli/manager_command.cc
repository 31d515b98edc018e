#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/local_address.h"
#include "cli/metrics_endpoint.h"
#include "cli/process_context.h"
#include "cli/readiness.h"
#include "cluster/settings_check.h"
#include "manager/manager_role.h"
#include "runtime/linux/memory_lock.h"
#include "runtime/linux/thread_priority.h"

namespace gyrefs::cli {
namespace {

struct ManagerOptions {
  std::string config_path;
  std::string name;
};

Task<> stop_on_refusal(cluster::SettingsCheck& settings, Status& status, Event& stop) {
  status = co_await settings.wait_for_refusal();
  stop.set();
}

Status serve_manager(const ManagerOptions& options) {
  ASSIGN_OR_RETURN(const Config config, load_config(options.config_path));
  ASSIGN_OR_RETURN(const size_t index, find_manager(config, options.name));
  ProcessContext context(config, options.name);
  raise_thread_priority();
  lock_program_pages();
  const Environment& environment = context.get_environment();
  ASSIGN_OR_RETURN(const auto server, create_server(environment, config.managers[index].address));
  RETURN_IF_ERROR(start_metrics_endpoint(context, server->get_address().host, "manager"));
  Event& stop = context.get_termination_event();
  cluster::SettingsCheck settings(environment, options.name);
  RETURN_IF_ERROR(context.get_runtime().run(settings.poll_servers()));
  Status status;
  environment.tasks->spawn(stop_on_refusal(settings, status, stop));
  environment.logger.info("Listening on {}", server->get_address().to_string());
  notify_readiness();
  context.get_runtime().run(manager::run_manager(environment, *server, options.name, stop));
  context.cancel_tasks();
  if (status.ok()) environment.logger.info("Stopped");
  return status;
}

}  // namespace

void add_manager_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("manager", "Run one manager in the foreground");
  const auto options = std::make_shared<ManagerOptions>();
  add_config_argument(command, options->config_path);
  command.add_option("NAME", options->name, "The name of a [[manager]] in CONFIG")->required();
  set_action(command, [options] { return serve_manager(*options); });
}

}  // namespace gyrefs::cli
