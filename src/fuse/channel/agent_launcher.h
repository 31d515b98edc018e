#pragma once

#include "runtime/environment.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {

// The hidden subcommand that calls run_agent_launcher.
constexpr const char* kAgentCommandName = "kernel-agent";

// A child process that starts with the mount, and forks its agents. A later execve would load the libraries
// again, which a package upgrade may have removed.
class AgentLauncher {
 public:
  struct Agent {
    // The process ends when this is closed.
    Descriptor socket;
    uint32_t process_id = 0;
  };

  // The parameters are those of run_agent_process.
  AgentLauncher(Runtime& runtime, std::string mount_path, std::string device)
      : runtime_(runtime), mount_path_(std::move(mount_path)), device_(std::move(device)) {}

  Status start_process();
  // Fails with ClusterError::kConflict if the launcher has been killed. The next call starts it again.
  Task<Result<Agent>> launch_agent();

 private:
  // Returns the daemon's socket for the new agent.
  Result<Descriptor> send_launch_request();

  Runtime& runtime_;
  const std::string mount_path_;
  const std::string device_;
  // The process ends when this is closed.
  std::optional<Descriptor> socket_;
  pid_t process_id_ = 0;
};

// Receives one packet into `target`. Returns false if the peer has closed `socket`.
Task<bool> receive_packet(Descriptor& socket, void* target, size_t size);

// Forks a process with `run_agent` for each socket that arrives on the standard input, until that is
// closed.
void run_agent_launcher(const std::function<void()>& run_agent);

}  // namespace gyrefs::fuse
