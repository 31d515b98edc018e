#include "cli/admin_client.h"

#include "cli/cluster_key.h"
#include "cli/config_file.h"
#include "cli/process_context.h"

namespace gyrefs {

Status run_admin_command(const std::string& config_path,
                         const std::function<Task<Status>(AdminClient)>& command) {
  ASSIGN_OR_RETURN(const Config config, load_config(config_path));
  ProcessContext context(config, "gyrefs");
  RETURN_IF_ERROR(context.get_runtime().run(check_credentials(context.get_environment())));
  RpcClient rpc(context.get_environment(), kNoIncarnation);
  Status status = context.get_runtime().run(command({context.get_environment(), rpc}));
  context.cancel_tasks();
  return status;
}

}  // namespace gyrefs
