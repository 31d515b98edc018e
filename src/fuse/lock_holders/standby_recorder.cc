#include "fuse/lock_holders/standby_recorder.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "fuse/channel/child_process.h"
#include "fuse/lock_holders/fork_recorder.h"
#include "fuse/lock_holders/lock_holder_file.h"
#include "fuse/supervisor/supervisor.h"
#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kStandbyPollInterval = 20ms;
constexpr Duration kStandbyHolderSearchInterval = 1s;
// For a process that is stopped or frozen.
constexpr Duration kStandbyExitTimeout = 5s;
// The record file is in memory.
constexpr std::streamoff kMaxForkFileSize = 32 * kMiB;

// The process holds a flock lock on this file, and exits after its removal.
std::string get_standby_lock_path(const std::filesystem::path& record_path) {
  return record_path.string() + ".lock";
}

void wait_for_standby_exit(absl::FunctionRef<bool()> has_exited) {
  const TimePoint deadline = get_boot_time() + kStandbyExitTimeout;
  while (!has_exited() && get_boot_time() < deadline) std::this_thread::sleep_for(1ms);
}

bool is_file_unlinked(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) != 0 || status.st_nlink == 0;
}

bool has_remaining_holder(const std::vector<LockHolder>& holders) {
  const std::atomic<bool> is_cancelled = false;
  return std::ranges::any_of(holders, [&](const LockHolder& holder) {
    return has_remaining_process(CallerThread(getpid(), is_cancelled), holder);
  });
}

void append_forks(int connector_socket, int lock_file, const std::filesystem::path& record_path,
                  const std::vector<LockHolder>& holders) {
  // A killed daemon can leave a part of a record.
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(record_path, error);
  if (!error) std::filesystem::resize_file(record_path, size - size % sizeof(ForkRecord), error);
  std::ofstream file(record_path, std::ios::binary | std::ios::app);
  // It can also have read events without writing them, and this process can miss some.
  write_fork_records(file, {make_gap_record(TimePoint::max())});
  ForkEventReader reader;
  TimePoint search_time = get_boot_time();
  while (file.good() && file.tellp() < kMaxForkFileSize) {
    // The next daemon subscribes before it removes the file, so one of the two receives each fork.
    const bool has_successor = is_file_unlinked(lock_file);
    write_fork_records(file, reader.read_forks(connector_socket));
    if (has_successor) return;
    if (get_boot_time() >= search_time) {
      if (!has_remaining_holder(holders)) return;
      search_time = get_boot_time() + kStandbyHolderSearchInterval;
    }
    std::this_thread::sleep_for(kStandbyPollInterval);
  }
}

}  // namespace

StandbyRecorder::~StandbyRecorder() {
  if (exit_pipe_ >= 0) close(exit_pipe_);
}

void StandbyRecorder::stop_predecessor() const {
  if (record_path_.empty()) return;
  const std::string path = get_standby_lock_path(record_path_);
  const int lock_file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (lock_file < 0) return;
  unlink(path.c_str());
  wait_for_standby_exit([&] { return flock(lock_file, LOCK_EX | LOCK_NB) == 0; });
  close(lock_file);
}

Status StandbyRecorder::start_process(int connector_socket) {
  if (exit_pipe_ >= 0 || record_path_.empty()) return {};
  const std::string path = get_standby_lock_path(record_path_);
  const int lock_file = open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (lock_file < 0) return make_system_error(errno, "cannot open " + path);
  const absl::Cleanup close_lock_file = [&] { close(lock_file); };
  if (flock(lock_file, LOCK_EX | LOCK_NB) != 0) return make_system_error(errno, "cannot lock " + path);
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "cannot create a pipe");
  const absl::Cleanup close_read_end = [&] { close(pipe_ends[0]); };
  exit_pipe_ = pipe_ends[1];
  std::vector<std::string> arguments{kStandbyRecorderProgramName, record_path_, holder_path_};
  std::map<int, int> descriptors;
  for (const int descriptor : {connector_socket, lock_file, pipe_ends[0]}) {
    arguments.push_back(std::to_string(descriptor));
    descriptors[descriptor] = descriptor;
  }
  ASSIGN_OR_RETURN(process_id_, spawn_child_process(std::move(arguments), descriptors));
  return {};
}

void StandbyRecorder::stop_process() {
  if (!has_process()) return;
  kill(process_id_, SIGKILL);
  wait_for_standby_exit([this] { return waitpid(process_id_, nullptr, WNOHANG) != 0; });
  process_id_ = 0;
  unlink(get_standby_lock_path(record_path_).c_str());
}

int run_standby_recorder(int argument_count, char** arguments) {
  constexpr int kFirstDescriptorIndex = 3;
  std::array<int, 3> descriptors{};
  if (argument_count != kFirstDescriptorIndex + std::ssize(descriptors)) return EXIT_FAILURE;
  for (size_t index = 0; index < descriptors.size(); ++index) {
    if (!absl::SimpleAtoi(arguments[kFirstDescriptorIndex + index], &descriptors[index])) return EXIT_FAILURE;
  }
  const auto [connector_socket, lock_file, exit_pipe] = descriptors;
  prctl(PR_SET_NAME, kStandbyRecorderProgramName);
  std::ignore = chdir("/");
  // A reader of the daemon's output must not wait for this process.
  const int null_device = open("/dev/null", O_RDWR | O_CLOEXEC);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device, stream);
  close_other_descriptors({descriptors.begin(), descriptors.end()});
  // A service manager kills the cgroup of a daemon that has exited.
  leave_freezable_cgroups(getpid()).IgnoreError();
  pollfd exit_event{.fd = exit_pipe};
  TEMP_FAILURE_RETRY(poll(&exit_event, 1, -1));
  append_forks(connector_socket, lock_file, arguments[1], read_lock_holders(arguments[2]));
  send_fork_subscription(connector_socket, false).IgnoreError();
  if (!is_file_unlinked(lock_file)) unlink(get_standby_lock_path(arguments[1]).c_str());
  return EXIT_SUCCESS;
}

}  // namespace gyrefs::fuse
