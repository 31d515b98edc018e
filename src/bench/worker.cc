#include "bench/worker.h"

namespace gyrefs::bench {
namespace {

constexpr Duration kReportInterval = 500ms;

}  // namespace

Status Worker::run(const Json& greeting, const TaskFactory& make_tasks) {
  RETURN_IF_ERROR(channel_.send(greeting));
  TaskTable tasks;
  while (true) {
    ASSIGN_OR_RETURN(const Json command, channel_.receive());
    // A stop request has no task. It has had its effect by making the channel readable.
    if (!command.contains("task")) continue;
    const std::string task_name = command.at("task");
    const Json& argument = command.at("argument");
    if (task_name == kExitTask)
      return argument.is_null() ? Status() : make_error(EIO, argument.get<std::string>());

    progress_ = 0;
    next_report_time_ = Clock::now() + kReportInterval;
    Json reply = {{"is_final", true}};
    if (task_name == kSetUpTask) {
      tasks = make_tasks(*this, argument);
    } else if (task_name == kReportLatenciesTask) {
      task_value_ = latencies_;
    } else if (const Status status = tasks.at(task_name)(argument); !status.ok()) {
      reply["error_number"] = get_error_number(status);
      reply["error"] = std::string(status.message());
    }
    reply["progress"] = progress_;
    reply["value"] = std::exchange(task_value_, {});
    RETURN_IF_ERROR(channel_.send(reply));
  }
}

void Worker::add_progress(uint64_t count) {
  progress_ += count;
  const auto now = Clock::now();
  if (now < next_report_time_) return;
  next_report_time_ = now + kReportInterval;
  // The final reply detects a lost connection.
  channel_.send({{"progress", progress_}}).IgnoreError();
}

bool Worker::wait_for_stop_request(Duration timeout) {
  return !wait_until_readable({channel_.get_descriptor()}, timeout).empty();
}

}  // namespace gyrefs::bench
