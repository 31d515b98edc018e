#include "cli/local_cluster/process_launcher.h"

#include <absl/strings/str_join.h>
#include <mntent.h>
#include <spdlog/fmt/fmt.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <map>
#include <set>
#include <thread>

#include "cli/readiness.h"
#include "fuse/channel/mount_point.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 10ms;
// Restarts whenever a process becomes ready. It covers the lease expiry and log replay after a crash.
constexpr Duration kStartTimeout = 120s;
constexpr Duration kTerminateTimeout = 20s;
constexpr Duration kKillTimeout = 60s;
constexpr size_t kQuotedLineCount = 8;

std::vector<ClusterProcess> select_role(std::vector<ClusterProcess> processes, Role role) {
  std::erase_if(processes, [&](const ClusterProcess& process) { return process.role != role; });
  return processes;
}

// Returns the processes that are not dead after `timeout`.
std::vector<ClusterProcess> wait_for_exit(std::vector<ClusterProcess> processes, Duration timeout) {
  const auto deadline = Clock::now() + timeout;
  while (true) {
    while (!processes.empty() && processes.back().get_identity().get_state() == ProcessState::kDead)
      processes.pop_back();
    if (processes.empty() || Clock::now() > deadline) break;
    std::this_thread::sleep_for(kPollInterval);
  }
  std::erase_if(processes, [](const auto& process) {
    return process.get_identity().get_state() == ProcessState::kDead;
  });
  return processes;
}

// Reads the mount table, because stat fails on a dead mount and blocks on a paused one.
std::set<std::filesystem::path> list_fuse_mounts() {
  std::set<std::filesystem::path> mount_points;
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> table(::setmntent("/proc/self/mounts", "r"),
                                                              ::endmntent);
  while (const mntent* entry = table ? ::getmntent(table.get()) : nullptr) {
    if (std::string_view(entry->mnt_type).starts_with("fuse")) mount_points.insert(entry->mnt_dir);
  }
  return mount_points;
}

// Detaches the mounts of nodes that are dead or killed. The flag MNT_FORCE aborts the FUSE connection, after
// which a supervisor cannot empty the kernel's caches.
Status remove_mounts(const std::vector<ClusterProcess>& processes, int flags = 0) {
  const std::set<std::filesystem::path> mount_points = list_fuse_mounts();
  for (const ClusterProcess& process : processes) {
    if (!mount_points.contains(process.mount_point)) continue;
    // EINVAL means that a daemon has removed its mount meanwhile.
    if (::umount2(process.mount_point.c_str(), flags | MNT_DETACH | UMOUNT_NOFOLLOW) != 0 && errno != EINVAL)
      return make_system_error(errno, "cannot unmount " + process.mount_point.string());
  }
  return {};
}

Status stop_role(const std::vector<ClusterProcess>& processes) {
  for (const ClusterProcess& process : processes) process.get_identity().send_signal(SIGTERM);
  std::vector<ClusterProcess> remaining = wait_for_exit(processes, kTerminateTimeout);
  for (const ClusterProcess& process : remaining) {
    fmt::print(stderr, "{} did not exit after SIGTERM; killing it\n", process.name);
    process.get_identity().send_signal(SIGKILL);
  }
  Status status = remove_mounts(processes, MNT_FORCE);
  for (const ClusterProcess& process : wait_for_exit(remaining, kKillTimeout)) {
    status.Update(make_error(EBUSY, process.name + " did not exit after SIGKILL"));
  }
  return status;
}

Status stop_all_roles(const std::vector<ClusterProcess>& processes) {
  // All at once, because a node needs the other roles to leave the cluster.
  for (const ClusterProcess& process : processes) process.get_identity().send_signal(SIGCONT);
  Status status;
  for (const Role role : {Role::kNode, Role::kManager, Role::kBlockServer}) {
    status.Update(stop_role(select_role(processes, role)));
  }
  return status;
}

// Waits until each of `nodes` is mounted or dead. A daemon outlives its mount while it leaves the cluster.
Status wait_for_mount_or_exit(std::vector<ClusterProcess> nodes) {
  for (const auto deadline = Clock::now() + kTerminateTimeout;; std::this_thread::sleep_for(kPollInterval)) {
    const std::set<std::filesystem::path> mount_points = list_fuse_mounts();
    std::erase_if(nodes, [&](const ClusterProcess& node) {
      return mount_points.contains(node.mount_point) || !is_process_alive(node);
    });
    if (nodes.empty()) return {};
    if (Clock::now() > deadline) {
      return make_error(EBUSY, fmt::format("{} is running, but {} is not mounted; unmount its bind mounts",
                                           nodes.front().name, nodes.front().mount_point.string()));
    }
  }
}

// A started process that is not ready yet.
struct Startup {
  ClusterProcess process;
  // Where the output of this start begins.
  uint64_t log_offset = 0;

  Status make_failure(std::string_view cause) const {
    std::ifstream log(process.log_file);
    log.seekg(log_offset);
    std::deque<std::string> lines;
    for (std::string line; std::getline(log, line);) {
      lines.push_back("\n  " + line);
      if (lines.size() > kQuotedLineCount) lines.pop_front();
    }
    return make_error(EIO, fmt::format("{} {}; its log is {}{}", process.name, cause,
                                       process.log_file.string(), absl::StrJoin(lines, "")));
  }
};

class Launcher {
 public:
  // Starts those of `processes` that are dead.
  Status start_role(std::vector<ClusterProcess> processes) {
    RETURN_IF_ERROR(wait_for_mount_or_exit(select_role(processes, Role::kNode)));
    std::erase_if(processes, is_process_alive);
    RETURN_IF_ERROR(remove_mounts(processes));
    for (const ClusterProcess& process : processes) {
      RETURN_IF_ERROR(start_process(process));
      // The queue of the socket is short, and a sender blocks while it is full.
      receive_notifications(0s);
    }
    auto deadline = Clock::now() + kStartTimeout;
    while (!pending_pids_.empty()) {
      if (receive_notifications(kPollInterval)) deadline = Clock::now() + kStartTimeout;
      RETURN_IF_ERROR(check_for_exits());
      if (Clock::now() > deadline) {
        return startups_.at(*pending_pids_.begin())
            .make_failure(fmt::format("was not ready after {} s", kStartTimeout / 1s));
      }
    }
    return {};
  }

  std::vector<ClusterProcess> get_started_processes() const {
    std::vector<ClusterProcess> processes;
    processes.reserve(startups_.size());
    for (const auto& [pid, startup] : startups_) processes.push_back(startup.process);
    return processes;
  }

 private:
  Status start_process(const ClusterProcess& process) {
    std::error_code error;
    if (process.role == Role::kNode) std::filesystem::create_directory(process.mount_point, error);
    if (error) {
      return make_error(error.value(),
                        fmt::format("cannot create {}: {}", process.mount_point.string(), error.message()));
    }
    const uint64_t log_offset =
        std::filesystem::exists(process.log_file) ? std::filesystem::file_size(process.log_file) : 0;
    ASSIGN_OR_RETURN(const pid_t pid,
                     spawn_daemon(process.command_line, listener_.get_environment_entry(), process.log_file));
    startups_[pid] = {process, log_offset};
    pending_pids_.insert(pid);
    Status status = ProcessIdentity::from_pid(pid).save(process.pid_file);
    // No later command could stop a process without a pid file.
    if (!status.ok()) ::kill(pid, SIGKILL);
    return status;
  }

  bool receive_notifications(Duration timeout) {
    const std::vector<pid_t> pids = listener_.receive_notifications(timeout);
    for (const pid_t pid : pids) pending_pids_.erase(pid);
    return !pids.empty();
  }

  Status check_for_exits() const {
    int wait_status = 0;
    const auto startup = startups_.find(::waitpid(-1, &wait_status, WNOHANG));
    if (startup == startups_.end()) return {};
    // The block server of a removed disk exits with 0 after its start.
    if (wait_status == 0 && !pending_pids_.contains(startup->first)) return {};
    return startup->second.make_failure(
        WIFSIGNALED(wait_status) ? fmt::format("died of signal {} during startup", WTERMSIG(wait_status))
                                 : "failed to start");
  }

  ReadinessListener listener_;
  std::map<pid_t, Startup> startups_;
  std::set<pid_t> pending_pids_;
};

}  // namespace

bool is_process_alive(const ClusterProcess& process) {
  const ProcessState state = process.get_identity().get_state();
  return state == ProcessState::kExiting ? !wait_for_exit({process}, kKillTimeout).empty()
                                         : state != ProcessState::kDead;
}

Status start_processes(const std::vector<ClusterProcess>& processes) {
  auto launcher = std::make_unique<Launcher>();
  for (const Role role : {Role::kBlockServer, Role::kManager, Role::kNode}) {
    if (Status status = launcher->start_role(select_role(processes, role)); !status.ok()) {
      const std::vector<ClusterProcess> started_processes = launcher->get_started_processes();
      // Closes the readiness socket, so that no daemon blocks on it.
      launcher.reset();
      stop_all_roles(started_processes).IgnoreError();
      return status;
    }
  }
  return {};
}

Status stop_processes(const std::vector<ClusterProcess>& processes) {
  RETURN_IF_ERROR(stop_all_roles(processes));
  Status status;
  for (const ClusterProcess& node : select_role(processes, Role::kNode)) {
    const Status result = fuse::unprotect_mount_point(node.mount_point);
    if (!has_error(result, ENOENT) && !has_error(result, ENOTDIR)) status.Update(result);
  }
  return status;
}

}  // namespace gyrefs::cli
