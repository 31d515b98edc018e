#include "cli/admin_client.h"

#include "cli/config_file.h"
#include "cli/local_address.h"
#include "cli/process_context.h"
#include "cluster/settings_check.h"
#include "runtime/combinators.h"

namespace gyrefs::cli {

Status run_admin_command(const std::string& config_path,
                         const std::function<Task<Status>(AdminClient)>& command) {
  ASSIGN_OR_RETURN(const Config config, load_config(config_path));
  ProcessContext context(config, "gyrefs");
  resolve_server_hosts(context.get_environment());
  LinuxRuntime& runtime = context.get_runtime();
  cluster::SettingsCheck settings(context.get_environment());
  RETURN_IF_ERROR(runtime.run(settings.poll_servers()));
  rpc::RpcClient rpc(context.get_environment(), kNoIncarnation);
  Status status = runtime.run(
      run_until_first(runtime, command({context.get_environment(), rpc}), settings.wait_for_refusal()));
  context.cancel_tasks();
  return status;
}

}  // namespace gyrefs::cli
