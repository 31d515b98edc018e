#include "bench/forecast.h"

#include <spdlog/fmt/fmt.h>

#include "bench/forecast_worker.h"

namespace gyrefs::bench {
namespace {

Worker::TaskTable make_forecast_tasks(Worker& worker, const Json& workload) {
  const auto forecast_worker = std::make_shared<ForecastWorker>(worker, workload.get<ForecastWorkload>());
  const auto bind_task = [&](Status (ForecastWorker::*method)()) {
    return [forecast_worker, method](const Json&) { return (*forecast_worker.*method)(); };
  };
  return {{"create_directory", bind_task(&ForecastWorker::create_directory)},
          {"write_terrain", bind_task(&ForecastWorker::write_terrain)},
          {"read_terrain", bind_task(&ForecastWorker::read_terrain)},
          {"write_checkpoint", bind_task(&ForecastWorker::write_checkpoint)},
          {"monitor_checkpoint", bind_task(&ForecastWorker::monitor_checkpoint)},
          {"verify_checkpoint", bind_task(&ForecastWorker::verify_checkpoint)},
          {"remove_checkpoint", bind_task(&ForecastWorker::remove_checkpoint)},
          {"remove_directory", bind_task(&ForecastWorker::remove_directory)}};
}

// Runs a task that transfers format.total bytes, and adds its throughput to `report` under `key`.
Status measure_throughput(Coordinator& coordinator, const std::string& task_name,
                          const ProgressFormat& format, const std::string& key, std::string_view title,
                          Report& report) {
  ASSIGN_OR_RETURN(const TaskResult result, coordinator.run_task(task_name, format));
  const double megabytes = format.total / 1e6;
  const double throughput = megabytes / result.elapsed_seconds;
  report.values[key + "_bytes"] = format.total;
  report.values[key + "_seconds"] = result.elapsed_seconds;
  report.values[key + "_mb_per_second"] = throughput;
  report.lines.push_back(fmt::format("{:<31}{:>9.1f} MB/s  ({:.1f} MB in {:.3f} s)", title, throughput,
                                     megabytes, result.elapsed_seconds));
  return {};
}

Result<Report> run_phases(const ForecastOptions& options, Coordinator& coordinator) {
  const ForecastWorkload& workload = options.workload;
  const ForecastLayout layout(workload, {});
  Report report{.includes_verification = options.phases.contains("verify")};
  report.values["step_count"] = layout.get_step_count();
  report.lines.push_back(fmt::format("Forecast cycle: {} ranks, {} steps, seed {}", workload.rank_count,
                                     layout.get_step_count(), workload.seed));
  if (options.phases.contains("prepare") && workload.terrain_size > 0) {
    RETURN_IF_ERROR(coordinator.run_task("create_directory"));
    RETURN_IF_ERROR(coordinator.run_task("write_terrain", {"Writing terrain", workload.terrain_size}));
  }
  if (options.phases.contains("terrain") && workload.terrain_size > 0) {
    RETURN_IF_ERROR(measure_throughput(
        coordinator, "read_terrain",
        {"Reading terrain", workload.terrain_size * (workload.splits_terrain ? 1 : workload.rank_count)},
        "terrain", "Terrain read, all ranks:", report));
  }
  if (options.phases.contains("checkpoint")) {
    RETURN_IF_ERROR(coordinator.run_task("create_directory"));
    RETURN_IF_ERROR(coordinator.run_task("remove_checkpoint"));
    RETURN_IF_ERROR(coordinator.start_monitor("monitor_checkpoint"));
    RETURN_IF_ERROR(measure_throughput(coordinator, "write_checkpoint",
                                       {"Writing checkpoint", layout.get_total_size()}, "checkpoint",
                                       "Durable checkpoint throughput:", report));
    RETURN_IF_ERROR(coordinator.stop_monitor());
  }
  if (options.phases.contains("verify")) {
    RETURN_IF_ERROR(measure_throughput(coordinator, "verify_checkpoint",
                                       {"Verifying checkpoint", layout.get_total_size()}, "verify",
                                       "Checkpoint read-back:", report));
  }
  if (options.phases.contains("cleanup") && coordinator.get_wrong_results().empty()) {
    RETURN_IF_ERROR(coordinator.run_task("remove_checkpoint"));
    RETURN_IF_ERROR(coordinator.run_task("remove_directory"));
  }
  return report;
}

}  // namespace

Status run_forecast(ForecastOptions options, const RunOptions& run_options) {
  if (options.workload.min_region_size > options.workload.max_region_size) {
    return make_error(EINVAL,
                      fmt::format("the minimum region size, {}, exceeds the maximum, {}",
                                  options.workload.min_region_size, options.workload.max_region_size));
  }
  options.workload.rank_count = run_options.get_total_rank_count();
  options.workload.verifier_distance = run_options.ranks_per_mount;
  return run_benchmark({.name = "forecast",
                        .workload = options.workload,
                        .has_monitor = options.has_monitor && options.workload.has_progress_log,
                        .make_tasks = make_forecast_tasks,
                        .coordinate = std::bind_front(run_phases, options)},
                       run_options);
}

}  // namespace gyrefs::bench
