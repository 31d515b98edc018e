#pragma once

#include <optional>

#include "bench/worker.h"

namespace gyrefs::bench {

// How the progress of a task is shown on standard error.
struct ProgressFormat {
  // Empty shows nothing.
  std::string label;
  // The expected sum of the workers' progress. 0 shows the count and not a percentage.
  uint64_t total = 0;
};

struct TaskResult {
  // From just before the first command was sent until the last reply arrived.
  double elapsed_seconds = 0;
  // By rank.
  std::vector<uint64_t> progress;
  std::vector<Json> values;
  // About once a second: the Unix time, and the sum of the progress.
  std::vector<std::pair<double, uint64_t>> timeline;
};

// Directs the Workers of all machines over TCP, independently of the file system under test. Each task is a
// barrier. A failed system call fails the task at once; a wrong result is recorded and the run continues.
class Coordinator {
 public:
  explicit Coordinator(uint64_t rank_count) : rank_count_(rank_count) {}

  // Accepts `worker_count` workers, whose greetings must have `signature`, and sends them `workload`.
  Status set_up_workers(ChannelListener& listener, uint64_t worker_count, const Json& signature,
                        const Json& workload);
  // Runs a task on every rank.
  Result<TaskResult> run_task(const std::string& name, const ProgressFormat& format = {},
                              const Json& argument = {});
  // From now on, a rank that fails or loses its connection is removed, and the tasks continue without it.
  void tolerate_failed_ranks() { tolerates_failed_ranks_ = true; }
  Status start_monitor(const std::string& task_name);
  Status stop_monitor();
  // Returns the count, p50, p99 and maximum of each operation.
  Result<Json> collect_latencies();
  // Ends every worker. Their invocations fail unless `outcome` is OK.
  void end_workers(const Status& outcome);

  const std::vector<std::string>& get_wrong_results() const { return wrong_results_; }
  // Returns the error of each removed rank.
  const std::vector<std::string>& get_rank_failures() const { return rank_failures_; }

 private:
  Status send_command(uint64_t begin_rank, uint64_t end_rank, const Json& command);
  Result<TaskResult> collect_replies(uint64_t begin_rank, uint64_t end_rank, const ProgressFormat& format);
  // Updates the entries at `index` of `result`. Returns true after the final reply.
  Result<bool> receive_reply(uint64_t rank, size_t index, TaskResult& result);
  // Returns `error`, unless the failure of `rank` is tolerated.
  Status remove_failed_rank(uint64_t rank, const Status& error);
  Result<TaskResult> call_all_workers(const std::string& task_name, const Json& argument);
  Status annotate_error(uint64_t rank, const Status& status) const;

  uint64_t rank_count_;
  std::vector<std::optional<Channel>> channels_;
  std::vector<std::string> wrong_results_;
  bool tolerates_failed_ranks_ = false;
  std::vector<std::string> rank_failures_;
};

}  // namespace gyrefs::bench
