#include "bench/worker.h"

#include <spdlog/fmt/fmt.h>

#include "bench/messages.h"

namespace gyrefs::bench {

Status Worker::run(const TaskFactory& make_tasks) {
  while (true) {
    ASSIGN_OR_RETURN(const Json message, channel_.receive());
    const auto command = message.get<Command>();
    if (command.task == Command::kExitTask) return command.get_exit_status();
    // A stop request has had its effect by making the channel readable.
    if (command.task == Command::kStopTask) continue;
    for (const auto& [rank, argument] : command.arguments) {
      rank_ = rank;
      progress_ = 0;
      next_report_time_ = Clock::now() + kReportInterval;
      Status status = run_task(command.task, argument, make_tasks);
      status.Update(timeline_status_);
      RankResult result{
          .rank = rank, .progress = progress_, .is_final = true, .value = std::exchange(task_value_, {})};
      if (!status.ok()) result.set_error(status);
      RETURN_IF_ERROR(channel_.send(result));
    }
  }
}

Status Worker::run_task(const std::string& name, const Json& argument, const TaskFactory& make_tasks) {
  if (name == kSetUpTask) {
    if (tasks_.empty()) tasks_ = make_tasks(*this, argument);
  } else if (name == kReportLatenciesTask) {
    task_value_ = std::exchange(latencies_, {});
  } else {
    return tasks_.at(name)(argument);
  }
  return {};
}

void Worker::record_call(const char* name, Duration latency, uint64_t byte_count, const Status& status) {
  const auto microseconds = std::chrono::ceil<std::chrono::microseconds>(latency).count();
  latencies_[name].push_back(microseconds);
  if (timeline_ == nullptr) return;
  const auto start_time = std::chrono::system_clock::now().time_since_epoch() - latency;
  timeline_status_.Update(timeline_->append(fmt::format("{},{},{},{},{},{}\n", rank_, name, start_time / 1us,
                                                        microseconds, byte_count, get_error_number(status))));
}

void Worker::add_progress(uint64_t count) {
  progress_ += count;
  const auto now = Clock::now();
  if (now < next_report_time_) return;
  next_report_time_ = now + kReportInterval;
  // The final reply detects a lost connection.
  channel_.send(RankResult{.rank = rank_, .progress = progress_}).IgnoreError();
}

bool Worker::wait_for_stop_request(Duration timeout) {
  return !wait_until_readable({channel_.get_descriptor()}, timeout).empty();
}

}  // namespace gyrefs::bench
