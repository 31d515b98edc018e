#include "fuse/channel/kernel_agent.h"

#include <absl/cleanup/cleanup.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "fuse/channel/child_process.h"
#include "runtime/linux/descriptor_table.h"

namespace gyrefs::fuse {
namespace {

// One byte, with the socket of the new agent as SCM_RIGHTS. The reply is the first packet on that socket: the
// agent's process id, or the negated errno value of fork.
struct LaunchRequest {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

bool send_agent_socket(int launcher_socket, int agent_socket) {
  LaunchRequest request;
  cmsghdr* const header = CMSG_FIRSTHDR(&request.message);
  header->cmsg_len = CMSG_LEN(sizeof(int));
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), &agent_socket, sizeof(int));
  return sendmsg(launcher_socket, &request.message, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

// Returns nullopt if the daemon has closed its socket.
std::optional<int> receive_agent_socket() {
  LaunchRequest request;
  if (recvmsg(STDIN_FILENO, &request.message, 0) <= 0) return {};
  const cmsghdr* const header = CMSG_FIRSTHDR(&request.message);
  if (header == nullptr) return {};
  int socket = -1;
  std::memcpy(&socket, CMSG_DATA(header), sizeof(int));
  return socket;
}

// Returns one socket of a new pair. The other is closed after the call of `pass_peer`.
Result<Descriptor> create_socket_pair(Runtime& runtime, const std::function<Status(int)>& pass_peer) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) return make_error(errno);
  Descriptor socket(get_io_context(runtime), sockets[0]);
  const absl::Cleanup close_peer = [&] { close(sockets[1]); };
  RETURN_IF_ERROR(pass_peer(sockets[1]));
  return socket;
}

Status make_launcher_exit_error() {
  return make_error(ClusterError::kConflict, "the agent launcher has ended");
}

// Receives one packet into `target`. Returns false if the peer has closed `socket`.
Task<bool> receive_packet(Descriptor& socket, void* target, size_t size) {
  ssize_t received_size = 0;
  while ((received_size = recv(socket.native_handle(), target, size, MSG_DONTWAIT)) < 0 && errno == EAGAIN)
    co_await wait_until_ready(socket, Descriptor::wait_read);
  co_return received_size > 0;
}

}  // namespace

Status AgentLauncher::start_process() {
  const auto spawn_launcher = [this](int peer) -> Status {
    ASSIGN_OR_RETURN(process_id_, spawn_child_process({"gyrefs", kAgentCommandName, mount_path_, device_},
                                                      {{STDIN_FILENO, peer}}));
    return {};
  };
  ASSIGN_OR_RETURN(socket_, create_socket_pair(runtime_, spawn_launcher));
  return {};
}

Task<Result<AgentLauncher::Agent>> AgentLauncher::launch_agent() {
  if (!socket_) CO_RETURN_IF_ERROR(start_process());
  CO_ASSIGN_OR_RETURN(Descriptor socket, send_launch_request());
  pid_t process_id = 0;
  if (!co_await receive_packet(socket, &process_id, sizeof(process_id))) co_return make_launcher_exit_error();
  if (process_id < 0) co_return make_system_error(-process_id, "cannot fork an agent");
  co_return Agent{std::move(socket), static_cast<uint32_t>(process_id)};
}

Result<Descriptor> AgentLauncher::send_launch_request() {
  return create_socket_pair(runtime_, [this](int peer) -> Status {
    if (send_agent_socket(socket_->native_handle(), peer)) return {};
    if (errno != EPIPE && errno != ECONNRESET) return make_error(errno);
    socket_.reset();
    runtime_.post_to_worker([process_id = process_id_] { waitpid(process_id, nullptr, 0); });
    return make_launcher_exit_error();
  });
}

void run_agent_launcher(const std::function<void()>& run_agent) {
  // The launcher must not keep the daemon's connections open after its death.
  close_other_descriptors({});
  std::ignore = chdir("/");
  // The kernel then reaps the agents.
  std::ignore = std::signal(SIGCHLD, SIG_IGN);
  while (const std::optional<int> socket = receive_agent_socket()) {
    const pid_t process_id = fork();
    if (process_id == 0) {
      dup2(*socket, STDIN_FILENO);
      return run_agent();
    }
    const pid_t reply = process_id < 0 ? -errno : process_id;
    send(*socket, &reply, sizeof(reply), MSG_NOSIGNAL);
    close(*socket);
  }
}

bool KernelAgent::is_idle() {
  if (!mutex_.is_idle()) return false;
  if (!process_ || !has_pending_result_) return true;
  AgentResult result;
  const ssize_t size = recv(process_->socket.native_handle(), &result, sizeof(result), MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return false;
  if (size <= 0) process_.reset();
  has_pending_result_ = false;
  return true;
}

Task<Result<AgentResult>> KernelAgent::run_command(AgentOperation operation, AgentEntry entry,
                                                   AgentEntry target) {
  const Mutex::Permit lock = co_await mutex_.acquire();
  // A cancelled command still runs. Further ones would fill the socket while it blocks.
  AgentResult result;
  if (process_ && has_pending_result_ && !co_await receive_packet(process_->socket, &result, sizeof(result)))
    process_.reset();
  has_pending_result_ = false;
  if (!process_) {
    CO_ASSIGN_OR_RETURN(process_, co_await launcher_.launch_agent());
  }
  environment_.count_event("agent_command_count");
  const AgentCommand command{operation, entry, target};
  has_pending_result_ = true;
  const bool is_running =
      send(process_->socket.native_handle(), &command, sizeof(command), MSG_DONTWAIT | MSG_NOSIGNAL) > 0 &&
      co_await receive_packet(process_->socket, &result, sizeof(result));
  if (!is_running) {
    process_.reset();
    co_return make_error(ClusterError::kConflict, "the agent process has ended");
  }
  has_pending_result_ = false;
  if (result.error_number == ENODEV) launcher_.report_unreachable_mount();
  if (result.is_process_exiting) process_.reset();
  if (result.error_number != 0) co_return make_error(result.error_number);
  co_return result;
}

}  // namespace gyrefs::fuse
