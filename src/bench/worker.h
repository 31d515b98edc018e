#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "bench/channel.h"
#include "bench/file.h"

namespace gyrefs::bench {

using Clock = std::chrono::steady_clock;

// The time that the invocations on different machines wait for each other.
constexpr Duration kJoinTimeout = 120s;
// Of the progress of a running task.
constexpr Duration kReportInterval = 500ms;

// Microseconds, by operation name.
using LatencySamples = std::map<std::string, std::vector<uint32_t>>;

// One process of a benchmark. It runs the tasks that the Coordinator names, for one rank after another. It
// usually has one rank, or is the monitor, whose rank equals the rank count.
class Worker {
 public:
  using TaskTable = std::map<std::string, std::function<Status(const Json& argument)>>;
  // Builds the tasks for the workload that the coordinator sends. All ranks of a Worker share them.
  using TaskFactory = std::function<TaskTable(Worker& worker, const Json& workload)>;

  // Handled by the Worker itself.
  static constexpr const char* kSetUpTask = "set_up";
  static constexpr const char* kReportLatenciesTask = "report_latencies";

  // Appends a line for each measured call to `timeline`, unless that is null.
  Worker(Channel channel, std::filesystem::path mount, const File* timeline)
      : channel_(std::move(channel)), mount_(std::move(mount)), timeline_(timeline) {}

  // Serves commands until one ends the benchmark. Fails if the benchmark does.
  Status run(const TaskFactory& make_tasks);

  // Returns the rank of the current task.
  uint64_t get_rank() const { return rank_; }
  const std::filesystem::path& get_mount() const { return mount_; }
  // Counts bytes or records of the current task.
  void add_progress(uint64_t count);
  // Sets the value that the current task returns to the coordinator.
  void set_task_value(Json value) { task_value_ = std::move(value); }
  // Returns true as soon as the coordinator asks the current task to stop, and false after `timeout`.
  bool wait_for_stop_request(Duration timeout);

  // Returns operation(), a Status or a Result, and records its latency. It transfers `byte_count` bytes.
  template <typename Operation>
  auto measure_latency(const char* name, Operation operation, uint64_t byte_count = 0) {
    const auto start_time = Clock::now();
    auto result = operation();
    record_call(name, Clock::now() - start_time, byte_count, get_status(result));
    return result;
  }

 private:
  Status run_task(const std::string& name, const Json& argument, const TaskFactory& make_tasks);
  void record_call(const char* name, Duration latency, uint64_t byte_count, const Status& status);

  Channel channel_;
  uint64_t rank_ = 0;
  std::filesystem::path mount_;
  const File* timeline_;
  // The first failure of a write to timeline_.
  Status timeline_status_;
  TaskTable tasks_;
  uint64_t progress_ = 0;
  Json task_value_;
  Clock::time_point next_report_time_;
  LatencySamples latencies_;
};

}  // namespace gyrefs::bench
