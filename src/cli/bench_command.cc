#include <random>

#include "bench/append.h"
#include "bench/forecast.h"
#include "cli/command.h"
#include "cli/value_parser.h"

namespace gyrefs {
namespace {

constexpr uint64_t kMaxRankCount = 100'000;

// Below 2^53, so that every JSON parser reads it exactly.
uint64_t generate_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1, 999'999'999'999)(device);
}

void add_size_option(CLI::App& command, const std::string& name, uint64_t& size,
                     const std::string& description, uint64_t minimum, uint64_t maximum) {
  command.add_option(name, size, description)
      ->transform(make_size_transform())
      ->check(CLI::Range(minimum, maximum).description(""))
      ->type_name("SIZE")
      ->default_str(format_size(size));
}

void add_duration_option(CLI::App& command, const std::string& name, uint64_t& microseconds,
                         const std::string& description) {
  command.add_option(name, microseconds, description)
      ->transform(make_microseconds_transform())
      ->type_name("DURATION")
      ->default_str(format_duration(std::chrono::microseconds(microseconds)));
}

void add_run_options(CLI::App& command, bench::RunOptions& options, uint64_t& seed) {
  seed = generate_seed();
  command.add_option("MOUNT", options.mounts, "Directories that show the same file system")->required();
  command.add_option("--ranks-per-mount", options.ranks_per_mount, "Processes on each mount")
      ->check(CLI::Range(uint64_t{1}, kMaxRankCount))
      ->capture_default_str();
  command.add_option("--seed", seed, "Selects the file names, sizes and contents; random by default");
  command.add_flag("--json", options.prints_json, "Print the result as JSON");

  const std::string group = "Several machines";
  command.add_option("--rank-count", options.rank_count, "Ranks of all invocations together")
      ->check(CLI::Range(uint64_t{1}, kMaxRankCount))
      ->group(group);
  command.add_option("--first-rank", options.first_rank, "First rank of this invocation; rank 0 coordinates")
      ->check(CLI::Range(uint64_t{0}, kMaxRankCount))
      ->group(group);
  const auto set_address = [&options](const std::string& text) {
    const Result<Address> address = parse_address(text);
    if (!address.ok()) throw CLI::ValidationError("--coordinator", std::string(address.status().message()));
    options.coordinator_address = *address;
  };
  command
      .add_option_function<std::string>("--coordinator", set_address,
                                        "Address that rank 0's invocation listens on")
      ->type_name("HOST:PORT")
      ->group(group);
}

void add_forecast_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("forecast", "Run and verify one forecast cycle");
  const auto run_options = std::make_shared<bench::RunOptions>();
  const auto options = std::make_shared<bench::ForecastOptions>();
  bench::ForecastWorkload& workload = options->workload;
  add_run_options(command, *run_options, workload.seed);
  add_size_option(command, "--size", workload.checkpoint_size, "Checkpoint size, rounded up to a whole step",
                  1, kMiB * kGiB);
  add_size_option(command, "--min-region-size", workload.min_region_size, "Smallest write", 1, kGiB);
  add_size_option(command, "--max-region-size", workload.max_region_size, "Largest write", 1, kGiB);
  add_size_option(command, "--alignment", workload.alignment, "Alignment of the regions", 1, kGiB);
  add_size_option(command, "--terrain-size", workload.terrain_size, "Size of the file that each rank reads",
                  0, kMiB * kGiB);
  add_duration_option(command, "--straggler-delay", workload.straggler_delay_us, "Late start of one rank");
  add_duration_option(command, "--monitor-interval", workload.monitor_interval_us, "Time between two polls");
  command.add_flag("--file-per-rank", workload.has_file_per_rank, "Give each rank its own checkpoint file");
  command.add_flag_callback(
      "--no-monitor", [options] { options->has_monitor = false; }, "Run without the monitor");
  command.add_flag_callback(
      "--no-log", [options] { options->workload.has_progress_log = false; },
      "Run without the progress log and the monitor");
  command.add_option("--phases", options->phases, "Comma-separated phases to run; all by default")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(bench::ForecastOptions::get_all_phases()));
  set_action(command, [=] { return bench::run_forecast(*options, *run_options); });
}

void add_append_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("append", "Measure and verify appends to one shared log");
  const auto run_options = std::make_shared<bench::RunOptions>();
  const auto workload = std::make_shared<bench::AppendWorkload>();
  add_run_options(command, *run_options, workload->seed);
  add_size_option(command, "--record-size", workload->record_size, "Size of each append",
                  bench::LogFormat::kMinimumRecordSize, 16 * kMiB);
  add_duration_option(command, "--duration", workload->duration_us, "Time for which each rank appends");
  set_action(command, [=] { return bench::run_append(*workload, *run_options); });
}

}  // namespace

void add_bench_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("bench", "Run a verified benchmark on any POSIX file system");
  command.require_subcommand(1);
  add_forecast_command(command);
  add_append_command(command);
}

}  // namespace gyrefs
