#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "bench/channel.h"

namespace gyrefs::bench {

using Clock = std::chrono::steady_clock;

// The time that the invocations on different machines wait for each other.
constexpr Duration kJoinTimeout = 120s;

// Microseconds, by operation name.
using LatencySamples = std::map<std::string, std::vector<uint32_t>>;

// One process of a benchmark: a rank, or the monitor, whose rank equals the rank count. It runs the tasks
// that the Coordinator names.
class Worker {
 public:
  using TaskTable = std::map<std::string, std::function<Status(const Json& argument)>>;
  // Builds the tasks for the workload that the coordinator sends.
  using TaskFactory = std::function<TaskTable(Worker& worker, const Json& workload)>;

  // Handled by the Worker itself.
  static constexpr const char* kSetUpTask = "set_up";
  static constexpr const char* kReportLatenciesTask = "report_latencies";
  static constexpr const char* kExitTask = "exit";

  Worker(Channel channel, uint64_t rank, std::filesystem::path mount)
      : channel_(std::move(channel)), rank_(rank), mount_(std::move(mount)) {}

  // Serves the coordinator until it sends kExitTask. Fails if the benchmark does.
  Status run(const Json& greeting, const TaskFactory& make_tasks);

  uint64_t get_rank() const { return rank_; }
  const std::filesystem::path& get_mount() const { return mount_; }
  // Counts bytes or records of the current task.
  void add_progress(uint64_t count);
  // Sets the value that the current task returns to the coordinator.
  void set_task_value(Json value) { task_value_ = std::move(value); }
  // Returns true as soon as the coordinator asks the current task to stop, and false after `timeout`.
  bool wait_for_stop_request(Duration timeout);

  // Returns operation(), and records its latency.
  template <typename Operation>
  auto measure_latency(const char* name, Operation operation) {
    const auto start_time = Clock::now();
    auto result = operation();
    latencies_[name].push_back(
        std::chrono::ceil<std::chrono::microseconds>(Clock::now() - start_time).count());
    return result;
  }

 private:
  Channel channel_;
  uint64_t rank_;
  std::filesystem::path mount_;
  uint64_t progress_ = 0;
  Json task_value_;
  Clock::time_point next_report_time_;
  LatencySamples latencies_;
};

}  // namespace gyrefs::bench
