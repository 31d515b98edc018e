#pragma once

#include <sys/types.h>

#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "runtime/environment.h"

namespace gyrefs::fuse {

// The executable runs as a supervisor if this is its argument 0.
constexpr const char* kSupervisorProgramName = "gyrefs-supervisor";

// What a supervisor inherits from its daemon.
struct SupervisorArguments {
  // Returns the command line, which run_supervisor parses.
  std::vector<std::string> format_command_line() const;
  std::vector<int> list_descriptors() const { return {device, shared_state, timer, socket}; }

  // The daemon's open /dev/fuse.
  int device = -1;
  int shared_state = -1;
  // A timerfd that the daemon sets to expire by the end of its lease.
  int timer = -1;
  // Reports the daemon's exit. A byte tells the daemon that the backlog has requests.
  int socket = -1;
  // The parent of the supervisor until the last thread of the daemon has ended.
  pid_t daemon_process_id = 0;
  // The kernel refuses a read of `device` into a smaller buffer.
  size_t max_request_size = 0;
  // Config::lease_duration.
  int64_t lease_nanoseconds = 0;
  std::string config_path;
};

using ClusterTaskFactory = std::function<Task<>(Environment)>;
// Runs a task as a client of the cluster in `config_path`, and returns true when it has finished. Returns
// false after a stop request, or if the configuration or the cluster key cannot be loaded.
using ClusterTaskRunner = std::function<bool(
    const std::string& config_path, const ClusterTaskFactory& make_task, const std::stop_token& stop_token)>;

// The main function of the supervisor. Returns its exit code after the daemon has exited. It logs nothing,
// because a write to a full log pipe would stop it along with the daemon.
int run_supervisor(int argument_count, char** arguments, const ClusterTaskRunner& run_cluster_task);

}  // namespace gyrefs::fuse
