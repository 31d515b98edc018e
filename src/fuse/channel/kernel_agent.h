#pragma once

#include <poll.h>

#include "fuse/channel/agent_process.h"
#include "fuse/channel/request.h"
#include "runtime/environment.h"
#include "runtime/linux/event_loop.h"
#include "runtime/synchronization.h"

namespace gyrefs::fuse {

// The hidden subcommand that calls run_agent_launcher.
constexpr const char* kAgentCommandName = "kernel-agent";

// A child process that starts with the mount, and forks its agents. A later execve would load the libraries
// again, which a package upgrade may have removed.
class AgentLauncher {
 public:
  struct Agent {
    // The process ends when this is closed.
    mutable Descriptor socket;
    uint32_t process_id = 0;
  };

  // `mount_path` and `device` are those of run_agent_process. `on_unreachable_mount` is called before each
  // command of an agent fails with ENODEV.
  AgentLauncher(Runtime& runtime, std::string mount_path, std::string device,
                std::function<void()> on_unreachable_mount)
      : runtime_(runtime),
        mount_path_(std::move(mount_path)),
        device_(std::move(device)),
        on_unreachable_mount_(std::move(on_unreachable_mount)) {}

  const std::string& get_device() const { return device_; }
  void report_unreachable_mount() const { on_unreachable_mount_(); }
  Status start_process();
  // Fails with ClusterError::kConflict if the launcher has been killed. The next call starts it again.
  Task<Result<Agent>> launch_agent();

 private:
  // Returns the daemon's socket for the new agent.
  Result<Descriptor> send_launch_request();

  Runtime& runtime_;
  const std::string mount_path_;
  const std::string device_;
  const std::function<void()> on_unreachable_mount_;
  // The process ends when this is closed.
  std::optional<Descriptor> socket_;
  pid_t process_id_ = 0;
};

// Forks a process with `run_agent` for each socket that arrives on the standard input, until that is
// closed.
void run_agent_launcher(const std::function<void()>& run_agent);

// A process that makes system calls on the daemon's own mount, one at a time. It starts on first use.
//
// No notification lowers a cached size, replaces a cached mode or moves a directory entry. Only the reply to
// a request does, and the agent causes such requests. It is a process because a thread that waits for its own
// process could be neither stopped nor killed.
//
// The calls fail with EBADF if the kernel has no inode for a node id, and with ENODEV if no path in the
// daemon's mount namespace leads to the root of the mount.
class KernelAgent {
 public:
  KernelAgent(const Environment& environment, AgentLauncher& launcher)
      : environment_(environment), launcher_(launcher) {}

  bool is_sender_of(const Request& request) const {
    if (!process_ || request.header.pid != process_->process_id) return false;
    // The socket of a killed agent hangs up before another process can get its id.
    pollfd socket{.fd = process_->socket.native_handle()};
    return poll(&socket, 1, 0) <= 0;
  }
  // False while a command is queued or runs, even if its caller was cancelled.
  bool is_idle();
  // After kStat and kReadCachedAttributes, the result has the kernel's attributes of entry.directory_id.
  Task<Result<AgentResult>> run_command(AgentOperation operation, AgentEntry entry, AgentEntry target = {});

 private:
  Environment environment_;
  AgentLauncher& launcher_;
  Mutex mutex_;
  std::optional<AgentLauncher::Agent> process_;
  // The result of the last command has not been received.
  bool has_pending_result_ = false;
};

}  // namespace gyrefs::fuse
