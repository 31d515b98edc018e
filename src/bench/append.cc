#include "bench/append.h"

#include <fcntl.h>
#include <spdlog/fmt/fmt.h>

namespace gyrefs::bench {
namespace {

class AppendWorker {
 public:
  AppendWorker(Worker& worker, const AppendWorkload& workload)
      : worker_(worker),
        duration_(workload.duration_us),
        format_{workload.seed, workload.rank_count, workload.record_size},
        path_(worker.get_mount() / fmt::format("append-{}.log", workload.seed)) {}

  Status append_records() const {
    ASSIGN_OR_RETURN(File log, File::create_shared(path_, O_WRONLY | O_APPEND));
    const auto deadline = Clock::now() + duration_;
    for (uint64_t step = 0; Clock::now() < deadline; ++step) {
      const std::string record = format_record(format_, {worker_.get_rank(), step});
      RETURN_IF_ERROR(worker_.measure_latency("append", [&] { return log.append(record); }, record.size()));
      worker_.add_progress(1);
    }
    RETURN_IF_ERROR(log.sync());
    return log.close();
  }

  // Does nothing if `record_counts` is empty.
  Status verify_log(const std::vector<uint64_t>& record_counts) const {
    if (record_counts.empty()) return {};
    ASSIGN_OR_RETURN(File log, File::open(path_, O_RDONLY));
    return LogReader(std::move(log), format_).verify_complete(record_counts);
  }

  Status remove_log() const { return worker_.get_rank() == 0 ? remove_path(path_) : Status(); }

 private:
  Worker& worker_;
  std::chrono::microseconds duration_;
  LogFormat format_;
  std::filesystem::path path_;
};

Worker::TaskTable make_append_tasks(Worker& worker, const Json& workload) {
  const auto appender = std::make_shared<AppendWorker>(worker, workload.get<AppendWorkload>());
  return {
      {"append_records", [appender](const Json&) { return appender->append_records(); }},
      {"verify_log", [appender](const Json& record_counts) { return appender->verify_log(record_counts); }},
      {"remove_log", [appender](const Json&) { return appender->remove_log(); }}};
}

Result<Report> run_tasks(Coordinator& coordinator) {
  RETURN_IF_ERROR(coordinator.run_task("remove_log"));
  ASSIGN_OR_RETURN(const TaskResult result, coordinator.run_task("append_records", {"Records appended"}));
  // The first and the last rank read the log, so that each record is read on another mount.
  const auto get_record_counts = [&](uint64_t rank) {
    return rank == 0 || rank == result.progress.size() - 1 ? Json(result.progress) : Json::array();
  };
  RETURN_IF_ERROR(coordinator.run_task("verify_log", {}, get_record_counts));
  if (coordinator.get_wrong_results().empty()) RETURN_IF_ERROR(coordinator.run_task("remove_log"));

  const uint64_t record_count = result.total_progress;
  const double rate = record_count / result.elapsed_seconds;
  return Report{
      .values = {{"record_count", record_count},
                 {"append_seconds", result.elapsed_seconds},
                 {"appends_per_second", rate}},
      .lines = {fmt::format("Appends to one log: {:.0f} per second ({} records from {} ranks in {:.3f} s)",
                            rate, record_count, result.progress.size(), result.elapsed_seconds)},
      .includes_verification = true};
}

}  // namespace

Status run_append(AppendWorkload workload, const RunOptions& run_options) {
  workload.rank_count = run_options.get_total_rank_count();
  return run_benchmark(
      {.name = "append", .workload = workload, .make_tasks = make_append_tasks, .coordinate = run_tasks},
      run_options);
}

}  // namespace gyrefs::bench
