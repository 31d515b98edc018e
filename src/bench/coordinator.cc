#include "bench/coordinator.h"

#include <spdlog/fmt/fmt.h>
#include <unistd.h>

#include <numeric>

#include "bench/file.h"

namespace gyrefs::bench {
namespace {

constexpr Duration kDisplayInterval = 1s;

Json make_command(const std::string& task_name, const Json& argument) {
  return {{"task", task_name}, {"argument", argument}};
}

void show_progress(const ProgressFormat& format, uint64_t count, bool is_final) {
  if (format.label.empty()) return;
  const std::string amount =
      format.total == 0
          ? std::to_string(count)
          : fmt::format("{:3.0f}% of {:.0f} MB", 100.0 * count / format.total, format.total / 1e6);
  fmt::print(stderr, "{:<22}{}{}", format.label, amount, !is_final && ::isatty(STDERR_FILENO) ? '\r' : '\n');
}

Json summarize_samples(std::vector<uint32_t>& samples) {
  std::ranges::sort(samples);
  const auto get_percentile_ms = [&](size_t percent) {
    return samples[(samples.size() * percent + 99) / 100 - 1] / 1000.0;
  };
  return {{"count", samples.size()},
          {"p50_ms", get_percentile_ms(50)},
          {"p99_ms", get_percentile_ms(99)},
          {"max_ms", get_percentile_ms(100)}};
}

}  // namespace

Status Coordinator::set_up_workers(ChannelListener& listener, uint64_t worker_count, const Json& signature,
                                   const Json& workload) {
  channels_.resize(worker_count);
  for (uint64_t joined_count = 0; joined_count < worker_count; ++joined_count) {
    Result<Channel> channel = listener.accept(kJoinTimeout);
    if (!channel.ok()) {
      const auto missing_rank = std::ranges::find_if(channels_, std::logical_not()) - channels_.begin();
      return make_error(ETIMEDOUT, fmt::format("rank {} did not join: {}", missing_rank,
                                               std::string(channel.status().message())));
    }
    if (wait_until_readable({channel->get_descriptor()}, kJoinTimeout).empty()) {
      return make_error(ETIMEDOUT, "a connection to the coordinator sent no greeting");
    }
    ASSIGN_OR_RETURN(const Json greeting, channel->receive());
    if (greeting.at("signature") != signature) {
      return make_error(EINVAL, fmt::format("another invocation runs {}, but this one runs {}",
                                            greeting.at("signature").dump(), signature.dump()));
    }
    const uint64_t rank = greeting.at("rank");
    if (rank >= worker_count || channels_[rank]) {
      return make_error(EINVAL,
                        fmt::format("rank {} is out of range or joined twice; check --first-rank", rank));
    }
    channels_[rank] = *std::move(channel);
  }
  return call_all_workers(Worker::kSetUpTask, workload).status();
}

Result<TaskResult> Coordinator::run_task(const std::string& name, const ProgressFormat& format,
                                         const Json& argument) {
  const auto start_time = Clock::now();
  RETURN_IF_ERROR(send_command(0, rank_count_, make_command(name, argument)));
  ASSIGN_OR_RETURN(TaskResult result, collect_replies(0, rank_count_, format));
  result.elapsed_seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
  return result;
}

Status Coordinator::start_monitor(const std::string& task_name) {
  return send_command(rank_count_, channels_.size(), make_command(task_name, {}));
}

Status Coordinator::stop_monitor() {
  RETURN_IF_ERROR(send_command(rank_count_, channels_.size(), Json::object()));
  return collect_replies(rank_count_, channels_.size(), {}).status();
}

Result<Json> Coordinator::collect_latencies() {
  ASSIGN_OR_RETURN(const TaskResult result, call_all_workers(Worker::kReportLatenciesTask, {}));
  LatencySamples merged;
  for (const Json& value : result.values) {
    if (value.is_null()) continue;
    for (const auto& [name, samples] : value.get<LatencySamples>()) {
      merged[name].insert(merged[name].end(), samples.begin(), samples.end());
    }
  }
  Json summaries = Json::object();
  for (auto& [name, samples] : merged) summaries[name] = summarize_samples(samples);
  return Result<Json>(absl::in_place, std::move(summaries));
}

void Coordinator::end_workers(const Status& outcome) {
  const Json command =
      make_command(Worker::kExitTask, outcome.ok() ? Json() : Json(std::string(outcome.message())));
  for (std::optional<Channel>& channel : channels_) {
    if (channel) channel->send(command).IgnoreError();
  }
}

Status Coordinator::send_command(uint64_t begin_rank, uint64_t end_rank, const Json& command) {
  for (uint64_t rank = begin_rank; rank < end_rank; ++rank) {
    if (!channels_[rank]) continue;
    const Status status = channels_[rank]->send(command);
    if (!status.ok()) RETURN_IF_ERROR(remove_failed_rank(rank, status));
  }
  return {};
}

Result<TaskResult> Coordinator::collect_replies(uint64_t begin_rank, uint64_t end_rank,
                                                const ProgressFormat& format) {
  std::vector<int> descriptors;
  for (uint64_t rank = begin_rank; rank < end_rank; ++rank)
    descriptors.push_back(channels_[rank] ? channels_[rank]->get_descriptor() : -1);
  TaskResult result;
  result.progress.resize(descriptors.size());
  result.values.resize(descriptors.size());
  auto next_display_time = Clock::now() + kDisplayInterval;
  for (size_t pending_count = descriptors.size() - std::ranges::count(descriptors, -1); pending_count > 0;) {
    for (const size_t index : wait_until_readable(descriptors, kDisplayInterval)) {
      const Result<bool> is_final = receive_reply(begin_rank + index, index, result);
      if (is_final.ok() && !*is_final) continue;
      if (!is_final.ok()) RETURN_IF_ERROR(remove_failed_rank(begin_rank + index, is_final.status()));
      descriptors[index] = -1;
      --pending_count;
    }
    if (pending_count == 0 || Clock::now() >= next_display_time) {
      const uint64_t total = std::accumulate(result.progress.begin(), result.progress.end(), uint64_t{0});
      const std::chrono::duration<double> unix_time = std::chrono::system_clock::now().time_since_epoch();
      result.timeline.emplace_back(unix_time.count(), total);
      show_progress(format, total, pending_count == 0);
      next_display_time = Clock::now() + kDisplayInterval;
    }
  }
  return result;
}

Result<bool> Coordinator::receive_reply(uint64_t rank, size_t index, TaskResult& result) {
  ASSIGN_OR_RETURN(Json reply, channels_[rank]->receive());
  result.progress[index] = reply.at("progress");
  if (!reply.contains("is_final")) return false;
  if (reply.contains("error")) {
    Status error = make_error(reply.at("error_number").get<int>(), reply.at("error").get<std::string>());
    if (get_error_number(error) != kWrongResult) return error;
    wrong_results_.emplace_back(annotate_error(rank, error).message());
  }
  result.values[index] = std::move(reply.at("value"));
  return true;
}

Status Coordinator::remove_failed_rank(uint64_t rank, const Status& error) {
  Status annotated_error = annotate_error(rank, error);
  if (!tolerates_failed_ranks_ || rank >= rank_count_) return annotated_error;
  rank_failures_.emplace_back(annotated_error.message());
  channels_[rank]->send(make_command(Worker::kExitTask, {})).IgnoreError();
  channels_[rank].reset();
  return {};
}

Result<TaskResult> Coordinator::call_all_workers(const std::string& task_name, const Json& argument) {
  RETURN_IF_ERROR(send_command(0, channels_.size(), make_command(task_name, argument)));
  return collect_replies(0, channels_.size(), {});
}

Status Coordinator::annotate_error(uint64_t rank, const Status& status) const {
  const std::string worker_name = rank < rank_count_ ? fmt::format("rank {}", rank) : "monitor";
  return make_error(get_error_number(status), worker_name + ": " + std::string(status.message()));
}

}  // namespace gyrefs::bench
