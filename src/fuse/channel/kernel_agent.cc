#include "fuse/channel/kernel_agent.h"

#include <sys/socket.h>

namespace gyrefs::fuse {

Task<Result<AgentResult>> KernelAgent::stat_node(NodeId id) {
  return execute_command({.entry = {.directory_id = id}});
}

Task<Result<AgentResult>> KernelAgent::read_cached_attributes(NodeId id) {
  return execute_command({.operation = AgentOperation::kReadCachedAttributes, .entry = {.directory_id = id}});
}

Task<Status> KernelAgent::wait_for_inode_lock(NodeId id) {
  const AgentCommand command{.operation = AgentOperation::kWaitForInodeLock, .entry = {.directory_id = id}};
  co_return (co_await execute_command(command)).status();
}

Task<Status> KernelAgent::stat_entry(AgentEntry entry) {
  const AgentCommand command{.entry = entry};
  co_return (co_await execute_command(command)).status();
}

Task<Status> KernelAgent::rename_entry(AgentEntry source, AgentEntry target) {
  const AgentCommand command{.operation = AgentOperation::kRename, .entry = source, .target = target};
  co_return (co_await execute_command(command)).status();
}

Task<Status> KernelAgent::drop_entry(AgentEntry entry, NodeId directory) {
  const AgentCommand command{
      .operation = AgentOperation::kDrop, .entry = entry, .target = {.directory_id = directory}};
  co_return (co_await execute_command(command)).status();
}

Task<Result<AgentResult>> KernelAgent::execute_command(AgentCommand command) {
  const Mutex::Permit lock = co_await mutex_.acquire();
  if (!process_) {
    CO_ASSIGN_OR_RETURN(process_, co_await launcher_.launch_agent());
  }
  environment_.count_event("agent_command_count");
  command.sequence = ++last_sequence_;
  bool is_running =
      send(process_->socket.native_handle(), &command, sizeof(command), MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
  // The results of cancelled commands come first.
  AgentResult result;
  while (is_running && result.sequence != command.sequence)
    is_running = co_await receive_packet(process_->socket, &result, sizeof(result));
  if (!is_running) {
    process_.reset();
    co_return make_error(ClusterError::kConflict, "the agent process has ended");
  }
  if (result.error_number != 0) co_return make_error(result.error_number);
  co_return result;
}

}  // namespace gyrefs::fuse
