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
  Status start_monitor(const std::string& task_name);
  Status stop_monitor();
  // Returns the count, p50, p99 and maximum of each operation.
  Result<Json> collect_latencies();
  // Ends every worker. Their invocations fail unless `outcome` is OK.
  void end_workers(const Status& outcome);

  const std::vector<std::string>& get_wrong_results() const { return wrong_results_; }

 private:
  Status send_command(uint64_t begin_rank, uint64_t end_rank, const Json& command);
  // Returns the final replies in rank order.
  Result<std::vector<Json>> collect_replies(uint64_t begin_rank, uint64_t end_rank,
                                            const ProgressFormat& format);
  Result<std::vector<Json>> call_all_workers(const std::string& task_name, const Json& argument);
  Status annotate_error(uint64_t rank, const Status& status) const;

  uint64_t rank_count_;
  std::vector<std::optional<Channel>> channels_;
  std::vector<std::string> wrong_results_;
};

}  // namespace gyrefs::bench
