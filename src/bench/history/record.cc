#include "bench/history/record.h"

#include <fcntl.h>
#include <spdlog/fmt/fmt.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "bench/history/recording_client.h"

namespace gyrefs::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kFinalPassTimeout = 60s;

// In memory that the clients share with their parent.
std::atomic<bool>* is_stop_requested = nullptr;

Status install_stop_handler() {
  void* memory = ::mmap(nullptr, sizeof(bool), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_error(errno, "mmap of the stop flag failed");
  is_stop_requested = new (memory) std::atomic<bool>(false);
  for (const int signal_number : {SIGTERM, SIGINT}) {
    std::signal(signal_number, [](int) { *is_stop_requested = true; });
  }
  return {};
}

std::string get_host_name() {
  std::array<char, 256> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

// Calls `run_client` in one child process for each mount, and waits for all of them.
Status run_clients(const RecordOptions& options, const File& output,
                   const std::function<void(RecordingClient&)>& run_client) {
  for (size_t index = 0; index < options.mounts.size(); ++index) {
    const pid_t pid = ::fork();
    if (pid < 0) return make_error(errno, fmt::format("fork of client {} failed", index));
    if (pid > 0) continue;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    Recorder recorder(output, get_host_name() + ":" + options.mounts[index].string());
    RecordingClient client(options, index, recorder);
    run_client(client);
    std::_Exit(EXIT_SUCCESS);
  }
  size_t failure_count = 0;
  for (int wait_status = 0; ::wait(&wait_status) > 0;) failure_count += wait_status != 0;
  return failure_count == 0 ? Status() : make_error(ECHILD, fmt::format("{} clients failed", failure_count));
}

}  // namespace

Status record_history(const RecordOptions& options) {
  if (options.rank_count != 0 && options.first_rank + options.mounts.size() > options.rank_count) {
    return make_error(EINVAL, fmt::format("--first-rank {} and {} mounts exceed --rank-count {}",
                                          options.first_rank, options.mounts.size(), options.rank_count));
  }
  RETURN_IF_ERROR(install_stop_handler());
  ASSIGN_OR_RETURN(const File output, File::open(options.output_path, O_WRONLY | O_CREAT | O_APPEND));
  if (options.duration_us > 0) {
    // Only here: during a later remount, a client would create the files below the mount point.
    for (const std::filesystem::path& mount : options.mounts) {
      RETURN_IF_ERROR(RecordingClient::create_files(mount / options.directory_name));
    }
    const auto deadline = Clock::now() + std::chrono::microseconds(options.duration_us);
    RETURN_IF_ERROR(run_clients(options, output, [&](RecordingClient& client) {
      while (Clock::now() < deadline && !*is_stop_requested) {
        if (!client.run_random_step().ok()) std::this_thread::sleep_for(kRetryInterval);
        std::this_thread::sleep_for(std::chrono::microseconds(options.step_interval_us));
      }
      client.close_files().IgnoreError();
    }));
  }
  if (!options.has_final_pass) return {};
  RETURN_IF_ERROR(run_clients(options, output, [](RecordingClient& client) {
    const auto deadline = Clock::now() + kFinalPassTimeout;
    while (!client.run_final_pass().ok() && Clock::now() < deadline) {
      std::this_thread::sleep_for(kRetryInterval);
    }
  }));
  return {};
}

}  // namespace gyrefs::bench
