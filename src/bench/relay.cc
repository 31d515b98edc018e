#include "bench/relay.h"

namespace gyrefs::bench {

Relay::Relay(Channel coordinator, std::vector<Channel> workers, uint64_t first_rank)
    : coordinator_(std::move(coordinator)), workers_(std::move(workers)), first_rank_(first_rank) {}

Status Relay::run() {
  while (true) {
    std::vector<int> descriptors(workers_.size(), -1);
    for (const auto& [index, ranks] : pending_ranks_) descriptors[index] = workers_[index].get_descriptor();
    descriptors.push_back(coordinator_.get_descriptor());
    for (const size_t index : wait_until_readable(descriptors, kReportInterval)) {
      if (index < workers_.size()) {
        receive_result(index);
        continue;
      }
      ASSIGN_OR_RETURN(const Json message, coordinator_.receive());
      auto command = message.get<Command>();
      if (command.task != Command::kExitTask && command.task != Command::kStopTask) {
        forward_command(std::move(command));
        continue;
      }
      for (Channel& worker : workers_) worker.send(message).IgnoreError();
      if (command.task == Command::kExitTask) return command.get_exit_status();
    }
    if (Clock::now() < next_report_time_) continue;
    RETURN_IF_ERROR(coordinator_.send(report_));
    report_.results.clear();
    next_report_time_ = pending_ranks_.empty() ? Clock::time_point::max() : Clock::now() + kReportInterval;
  }
}

void Relay::forward_command(Command command) {
  progress_by_rank_.clear();
  report_ = {};
  next_report_time_ = Clock::now() + kReportInterval;
  std::map<size_t, Command> worker_commands;
  for (auto& [rank, argument] : command.arguments) {
    pending_ranks_[get_worker_index(rank)].insert(rank);
    worker_commands[get_worker_index(rank)].arguments[rank] = std::move(argument);
  }
  for (auto& [index, worker_command] : worker_commands) {
    worker_command.task = command.task;
    // receive_result detects a lost connection.
    workers_[index].send(worker_command).IgnoreError();
  }
}

void Relay::receive_result(size_t worker_index) {
  const Result<Json> message = workers_[worker_index].receive();
  if (message.ok()) {
    record_result(message->get<RankResult>());
  } else {
    fail_pending_ranks(worker_index, message.status());
  }
}

void Relay::record_result(RankResult result) {
  report_.progress += result.progress - std::exchange(progress_by_rank_[result.rank], result.progress);
  if (!result.is_final) return;
  const size_t worker_index = get_worker_index(result.rank);
  pending_ranks_[worker_index].erase(result.rank);
  if (pending_ranks_[worker_index].empty()) pending_ranks_.erase(worker_index);
  if (pending_ranks_.empty() || result.error_number != 0) next_report_time_ = Clock::now();
  report_.results.push_back(std::move(result));
}

void Relay::fail_pending_ranks(size_t worker_index, const Status& error) {
  for (const uint64_t rank : std::set(pending_ranks_.at(worker_index))) {
    RankResult result{.rank = rank, .progress = progress_by_rank_[rank], .is_final = true};
    result.set_error(error);
    record_result(std::move(result));
  }
}

}  // namespace gyrefs::bench
