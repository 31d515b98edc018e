#include "cli/local_cluster/os_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <spdlog/fmt/fmt.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>

#include "runtime/linux/descriptor_table.h"
#include "runtime/linux/proc_directory.h"

namespace gyrefs::cli {
namespace {

// Returns 0 if `path` does not exist.
ino_t get_inode_number(const std::filesystem::path& path) {
  struct stat attributes = {};
  return ::stat(path.c_str(), &attributes) == 0 ? attributes.st_ino : 0;
}

// The fields of /proc/PID/stat that proc(5) numbers 3, 9, 20 and 22.
struct ProcessStatistics {
  char state;
  uint64_t flags;
  uint64_t thread_count;
  uint64_t start_time;
};

// Returns an empty string if the process has disappeared.
std::string read_proc_file(const std::string& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

std::string get_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

std::optional<ProcessStatistics> read_statistics(pid_t pid) {
  const std::string text = read_proc_file(fmt::format("{}/{}/stat", get_proc_directory(), pid));
  // Field 2 is the command name in parentheses, which may contain any character.
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(text.substr(name_end + 2), ' ');
  const auto get_field = [&](size_t number) { return std::stoull(fields.at(number - 3)); };
  return ProcessStatistics{fields[0][0], get_field(9), get_field(20), get_field(22)};
}

bool has_pending_kill_signal(pid_t pid) {
  constexpr std::string_view kLabel = "\nShdPnd:";
  const std::string text = read_proc_file(fmt::format("{}/{}/status", get_proc_directory(), pid));
  const size_t position = text.find(kLabel);
  if (position == std::string::npos) return false;
  return (std::stoull(text.substr(position + kLabel.size()), nullptr, 16) & (1U << (SIGKILL - 1))) != 0;
}

Result<pid_t> spawn_program(std::vector<std::string>& arguments, const posix_spawn_file_actions_t* actions,
                            const posix_spawnattr_t* attributes, char* const* environment) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  pid_t pid = 0;
  const int error_number =
      ::posix_spawnp(&pid, pointers[0], actions, attributes, pointers.data(), environment);
  if (error_number == 0) return pid;
  return make_error(error_number,
                    fmt::format("cannot start {}: {}", arguments[0], std::strerror(error_number)));
}

}  // namespace

ProcessIdentity ProcessIdentity::from_pid(pid_t pid) {
  return {pid, read_statistics(pid).value_or(ProcessStatistics{}).start_time, get_boot_id()};
}

ProcessIdentity ProcessIdentity::load(const std::filesystem::path& pid_file) {
  ProcessIdentity identity;
  std::ifstream file(pid_file);
  file >> identity.pid >> identity.start_time >> identity.boot_id;
  // A copy of a pid file names a process of another cluster directory.
  if (ino_t inode_number = 0; file >> inode_number && inode_number != get_inode_number(pid_file)) return {};
  return identity;
}

Status ProcessIdentity::save(const std::filesystem::path& pid_file) const {
  std::ofstream file(pid_file);
  if (file << fmt::format("{}\n{}\n{}\n{}\n", pid, start_time, boot_id, get_inode_number(pid_file))
           << std::flush)
    return {};
  return make_error(EIO, fmt::format("cannot write {}: {}", pid_file.string(), std::strerror(errno)));
}

ProcessState ProcessIdentity::get_state() const {
  constexpr uint64_t kExitingFlag = 0x4;  // PF_EXITING
  if (pid <= 0 || boot_id != get_boot_id()) return ProcessState::kDead;
  // Read first: a process that disappears between the two reads is then dead, and not running.
  const bool is_killed = has_pending_kill_signal(pid);
  const std::optional<ProcessStatistics> statistics = read_statistics(pid);
  if (!statistics || statistics->start_time != start_time) return ProcessState::kDead;
  // The main thread becomes a zombie before the other threads have released the descriptors.
  if (statistics->state == 'Z' && statistics->thread_count <= 1) return ProcessState::kDead;
  if (is_killed || (statistics->flags & kExitingFlag) != 0) return ProcessState::kExiting;
  return statistics->state == 'T' || statistics->state == 't' ? ProcessState::kPaused
                                                              : ProcessState::kRunning;
}

void ProcessIdentity::send_signal(int signal_number) const {
  if (get_state() != ProcessState::kDead) ::kill(pid, signal_number);
}

Result<pid_t> spawn_daemon(std::vector<std::string> arguments, std::string environment_entry,
                           const std::filesystem::path& log_path, DaemonSession session) {
  // getenv returns the first entry with a name.
  std::vector<char*> environment{environment_entry.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, std::filesystem::absolute(log_path).c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0666);
  ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  for (const int descriptor : list_open_descriptors())
    ::posix_spawn_file_actions_addclose(&actions, descriptor);

  posix_spawnattr_t attributes;
  sigset_t signals;
  ::posix_spawnattr_init(&attributes);
  constexpr short kSignalFlags = POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF;
  ::posix_spawnattr_setflags(
      &attributes, session == DaemonSession::kNew ? kSignalFlags | POSIX_SPAWN_SETSID : kSignalFlags);
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);

  // posix_spawn can change the directory only from glibc 2.29 on.
  const int working_directory = ::open(".", O_PATH | O_CLOEXEC);
  std::ignore = ::chdir("/");
  Result<pid_t> pid = spawn_program(arguments, &actions, &attributes, environment.data());
  std::ignore = ::fchdir(working_directory);
  ::close(working_directory);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  return pid;
}

Result<int> run_program(std::vector<std::string> arguments) {
  ASSIGN_OR_RETURN(const pid_t pid, spawn_program(arguments, nullptr, nullptr, environ));
  int wait_status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(pid, &wait_status, 0)) < 0) {
    return make_error(ECHILD, fmt::format("cannot wait for {}: {}", arguments[0], std::strerror(errno)));
  }
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
}

}  // namespace gyrefs::cli
