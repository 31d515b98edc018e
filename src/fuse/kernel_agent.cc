#include "fuse/kernel_agent.h"

#include <absl/cleanup/cleanup.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "fuse/child_process.h"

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
  if (!socket_) CO_RETURN_IF_ERROR(start_process());
  environment_.count_event("agent_command_count");
  command.sequence = ++last_sequence_;
  const int descriptor = socket_->native_handle();
  ssize_t size = send(descriptor, &command, sizeof(command), MSG_DONTWAIT | MSG_NOSIGNAL);
  // The results of cancelled commands come first.
  AgentResult result;
  while (size > 0 && result.sequence != command.sequence) {
    while ((size = recv(descriptor, &result, sizeof(result), MSG_DONTWAIT)) < 0 && errno == EAGAIN) {
      co_await wait_until_ready(*socket_, Descriptor::wait_read);
    }
  }
  if (size <= 0) {
    socket_.reset();
    environment_.runtime.post_to_worker([process_id = process_id_] { waitpid(process_id, nullptr, 0); });
    co_return make_error(ClusterError::kConflict, "the agent process has ended");
  }
  if (result.error_number != 0) co_return make_error(result.error_number);
  co_return result;
}

Status KernelAgent::start_process() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) return make_error(errno);
  Descriptor socket(get_io_context(environment_.runtime), sockets[0]);
  const absl::Cleanup close_peer = [&] { close(sockets[1]); };
  ASSIGN_OR_RETURN(process_id_, spawn_child_process({"gyrefs", kAgentCommandName, mount_.path, mount_.device},
                                                    {{STDIN_FILENO, sockets[1]}}));
  socket_.emplace(std::move(socket));
  return {};
}

}  // namespace gyrefs::fuse
