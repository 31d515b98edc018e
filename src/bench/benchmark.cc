#include "bench/benchmark.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/fmt/fmt.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "bench/file.h"
#include "bench/relay.h"

namespace gyrefs::bench {
namespace {

constexpr size_t kMaxPrintedWrongResults = 10;

// The parameters that all invocations must agree on.
Json make_signature(const Benchmark& benchmark, const RunOptions& options) {
  return {{"benchmark", benchmark.name},
          {"rank_count", options.get_total_rank_count()},
          {"ranks_per_mount", options.ranks_per_mount}};
}

// Turns the exception that a message with missing fields causes into a status.
Status catch_protocol_errors(const std::function<Status()>& action) {
  try {
    return action();
  } catch (const std::exception& error) {
    return make_error(EPROTO, error.what());
  }
}

// The forked workers and relays of this invocation. Destruction kills those that remain.
class WorkerProcesses {
 public:
  WorkerProcesses(const Benchmark& benchmark, const RunOptions& options, Address coordinator_address)
      : benchmark_(benchmark), options_(options), coordinator_address_(std::move(coordinator_address)) {}
  ~WorkerProcesses() {
    for (const pid_t pid : pids_) ::kill(pid, SIGKILL);
    wait_for_exit().IgnoreError();
  }

  Status start_ranks() {
    if (!options_.timeline_path.empty()) {
      ASSIGN_OR_RETURN(File file, File::open(options_.timeline_path, O_WRONLY | O_CREAT | O_APPEND));
      timeline_.emplace(std::move(file));
    }
    uint64_t first_rank = options_.first_rank;
    for (const std::filesystem::path& mount : options_.mounts) {
      RETURN_IF_ERROR(start_group(first_rank, options_.ranks_per_mount, mount));
      first_rank += options_.ranks_per_mount;
    }
    return {};
  }

  // Starts the workers of `rank_count` ranks on `mount`, and their relay.
  Status start_group(uint64_t first_rank, uint64_t rank_count, const std::filesystem::path& mount) {
    std::vector<int> relay_descriptors;
    const auto close_relay_descriptors = [&] { std::ranges::for_each(relay_descriptors, ::close); };
    const absl::Cleanup close_in_parent = close_relay_descriptors;
    while (relay_descriptors.size() < std::min(rank_count, options_.max_processes_per_mount)) {
      std::array<int, 2> descriptors{};
      if (::socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) != 0)
        return make_start_error("create a socket");
      const absl::Cleanup close_worker_descriptor = [&] { ::close(descriptors[1]); };
      relay_descriptors.push_back(descriptors[0]);
      RETURN_IF_ERROR(start_process([&] {
        close_relay_descriptors();
        return Worker(std::move(Channel::adopt_sockets({descriptors[1]}).front()), mount,
                      timeline_ ? &*timeline_ : nullptr)
            .run(benchmark_.make_tasks);
      }));
    }
    const Greeting greeting{first_rank, first_rank + rank_count, make_signature(benchmark_, options_)};
    return start_process([&] {
      Status status = catch_protocol_errors([&] { return run_relay(greeting, relay_descriptors); });
      // The coordinator prints errors itself. Elsewhere, one relay prints them for its invocation.
      if (!status.ok() && first_rank != 0 && first_rank == options_.first_rank)
        fmt::print(stderr, "{}\n", std::string(status.message()));
      return status;
    });
  }

  Status wait_for_exit() {
    size_t failure_count = 0;
    for (const pid_t pid : std::exchange(pids_, {})) {
      int wait_status = 0;
      if (::waitpid(pid, &wait_status, 0) < 0 || wait_status != 0) ++failure_count;
    }
    return failure_count == 0
               ? Status()
               : make_error(EIO, fmt::format("{} processes of the benchmark failed", failure_count));
  }

 private:
  Status make_start_error(std::string_view action) const {
    const int error_number = errno;
    return make_error(error_number,
                      fmt::format("cannot {} after {} processes: {}; lower --processes-per-mount", action,
                                  pids_.size(), std::strerror(error_number)));
  }

  Status start_process(const std::function<Status()>& run_process) {
    const pid_t pid = ::fork();
    if (pid < 0) return make_start_error("fork");
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      ::_exit(catch_protocol_errors(run_process).ok() ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    pids_.push_back(pid);
    return {};
  }

  Status run_relay(const Greeting& greeting, const std::vector<int>& worker_descriptors) const {
    ASSIGN_OR_RETURN(Channel channel, Channel::connect(coordinator_address_, kJoinTimeout));
    RETURN_IF_ERROR(channel.send(greeting));
    return Relay(std::move(channel), Channel::adopt_sockets(worker_descriptors), greeting.first_rank).run();
  }

  const Benchmark& benchmark_;
  const RunOptions& options_;
  Address coordinator_address_;
  std::optional<File> timeline_;
  std::vector<pid_t> pids_;
};

// A failed fork would come only after every other program of the machine has run out of process ids too.
Status check_process_count(const RunOptions& options) {
  const uint64_t process_count = options.mounts.size() * (options.get_processes_per_mount() + 1);
  uint64_t process_limit = 0;
  if (!(std::ifstream("/proc/sys/kernel/pid_max") >> process_limit) || process_count < process_limit)
    return {};
  return make_error(EINVAL, fmt::format("this invocation needs {} processes, but kernel.pid_max is {}; raise "
                                        "that, use more machines, or lower --processes-per-mount",
                                        process_count, process_limit));
}

Status validate_options(const RunOptions& options) {
  const uint64_t end_rank = options.first_rank + options.get_local_rank_count();
  if (end_rank > options.get_total_rank_count()) {
    return make_error(EINVAL,
                      fmt::format("this invocation runs ranks {} to {}, so --rank-count must be at least {}",
                                  options.first_rank, end_rank - 1, end_rank));
  }
  if (options.get_local_rank_count() < options.get_total_rank_count() &&
      options.coordinator_address.port == 0) {
    return make_error(EINVAL, "--coordinator is required when other invocations run some of the ranks");
  }
  for (const std::filesystem::path& mount : options.mounts) RETURN_IF_ERROR(File::open(mount, O_DIRECTORY));
  return check_process_count(options);
}

void print_text(const Report& report, const Json& latencies, const std::vector<std::string>& wrong_results) {
  for (const std::string& line : report.lines) fmt::print("{}\n", line);
  if (!latencies.empty()) {
    fmt::print("\n{:<16}{:>10}{:>12}{:>12}{:>12}\n", "Latency", "count", "p50 ms", "p99 ms", "max ms");
  }
  for (const auto& [name, summary] : latencies.items()) {
    fmt::print("{:<16}{:>10}{:>12.3f}{:>12.3f}{:>12.3f}\n", name, summary["count"].get<uint64_t>(),
               summary["p50_ms"].get<double>(), summary["p99_ms"].get<double>(),
               summary["max_ms"].get<double>());
  }
  for (size_t index = 0; index < std::min(wrong_results.size(), kMaxPrintedWrongResults); ++index) {
    fmt::print("WRONG RESULT: {}\n", wrong_results[index]);
  }
}

Status coordinate_and_report(const Benchmark& benchmark, const RunOptions& options,
                             Coordinator& coordinator) {
  ASSIGN_OR_RETURN(Report report, benchmark.coordinate(coordinator));
  ASSIGN_OR_RETURN(const Json latencies, coordinator.collect_latencies());
  const std::vector<std::string>& wrong_results = coordinator.get_wrong_results();
  const bool is_verified = report.includes_verification && wrong_results.empty();
  const uint64_t mount_count = options.get_total_rank_count() / options.ranks_per_mount;
  if (options.prints_json) {
    report.values.update({{"benchmark", benchmark.name},
                          {"workload", benchmark.workload},
                          {"mount_count", mount_count},
                          {"latencies", latencies},
                          {"verified", is_verified},
                          {"wrong_results", wrong_results}});
    fmt::print("{}\n", report.values.dump(2, ' ', false, Json::error_handler_t::replace));
  } else {
    print_text(report, latencies, wrong_results);
    if (is_verified)
      fmt::print("\nEvery byte verified from {} mount.\n", mount_count > 1 ? "another" : "the same");
  }
  if (wrong_results.empty()) return {};
  return make_error(kWrongResult,
                    fmt::format("{} checks found wrong results; the files are kept. The first: {}",
                                wrong_results.size(), wrong_results.front()));
}

Status run_coordinator(const Benchmark& benchmark, const RunOptions& options) {
  const uint64_t rank_count = options.get_total_rank_count();
  ASSIGN_OR_RETURN(ChannelListener listener, ChannelListener::listen(options.coordinator_address));
  WorkerProcesses processes(benchmark, options, listener.get_address());
  RETURN_IF_ERROR(processes.start_ranks());
  if (benchmark.has_monitor) RETURN_IF_ERROR(processes.start_group(rank_count, 1, options.mounts.back()));

  Coordinator coordinator(rank_count);
  const Status outcome = catch_protocol_errors([&]() -> Status {
    RETURN_IF_ERROR(coordinator.set_up_workers(listener, rank_count + (benchmark.has_monitor ? 1 : 0),
                                               make_signature(benchmark, options), benchmark.workload));
    return coordinate_and_report(benchmark, options, coordinator);
  });
  coordinator.end_workers(outcome);
  // A failed rank is in the report, and may have been killed.
  return outcome.ok() && coordinator.get_rank_failures().empty() ? processes.wait_for_exit() : outcome;
}

}  // namespace

Status run_benchmark(const Benchmark& benchmark, const RunOptions& options) {
  RETURN_IF_ERROR(validate_options(options));
  if (options.first_rank == 0) return run_coordinator(benchmark, options);
  WorkerProcesses processes(benchmark, options, options.coordinator_address);
  RETURN_IF_ERROR(processes.start_ranks());
  return processes.wait_for_exit();
}

}  // namespace gyrefs::bench
