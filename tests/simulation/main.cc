// Runs a range of simulation seeds in parallel, each in a child process.
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <thread>

#include "simulation/scenario.h"
#include "simulator/disabled_guard.h"

namespace gyrefs {
namespace {

struct Child {
  uint64_t seed = 0;
  FILE* output = nullptr;
};

struct Totals {
  uint64_t passed_count = 0;
  uint64_t failed_count = 0;
  // Without a violation, but the search of a history has reached its limit.
  uint64_t incomplete_count = 0;
  // The sum of each counter, and the number of seeds in which it is positive.
  std::map<std::string, std::pair<uint64_t, uint64_t>> counters;
};

std::pair<pid_t, Child> start_child(const ScenarioOptions& options, bool checks_determinism) {
  constexpr unsigned kTimeoutSeconds = 600;
  FILE* output = std::tmpfile();
  std::fflush(stdout);
  const pid_t process_id = fork();
  if (process_id == 0) {
    // The CPU time exposes an endless loop, and does not depend on the load. The alarm ends a blocked
    // process.
    const rlimit cpu_time_limit{kTimeoutSeconds, kTimeoutSeconds};
    setrlimit(RLIMIT_CPU, &cpu_time_limit);
    alarm(5 * kTimeoutSeconds);
    ScenarioResult result = run_scenario(options);
    if (checks_determinism && run_scenario(options).event_count != result.event_count) {
      result.violations.emplace_back("a second run of the seed differs");
    }
    fmt::print(output, "{}",
               nlohmann::json{{"violations", result.violations}, {"counters", result.counters}}.dump());
    std::exit(0);
  }
  return {process_id, {options.seed, output}};
}

void collect_child(std::map<pid_t, Child>& children, Totals& totals, bool prints_violations) {
  int status = 0;
  const Child child = children.extract(wait(&status)).mapped();
  std::vector<std::string> violations{fmt::format("the process ended with wait status {}", status)};
  bool is_complete = true;
  if (status == 0 && std::fseek(child.output, 0, SEEK_SET) == 0) {
    const auto result = nlohmann::json::parse(child.output);
    violations = result["violations"];
    is_complete = result["counters"].value("incomplete_check_count", 0) == 0;
    for (const auto& [name, value] : result["counters"].items()) {
      totals.counters[name].first += value.get<uint64_t>();
      totals.counters[name].second += value > 0 ? 1 : 0;
    }
  }
  std::fclose(child.output);
  ++(!violations.empty() ? totals.failed_count : is_complete ? totals.passed_count : totals.incomplete_count);
  for (size_t index = 0; prints_violations && index < std::min<size_t>(violations.size(), 3); ++index) {
    fmt::print("seed {}: {}\n", child.seed, violations[index]);
  }
}

int run_seeds(int argument_count, char** arguments) {
  ScenarioOptions options;
  std::string guard_name;
  uint64_t seed_count = 1;
  size_t job_count = std::thread::hardware_concurrency();
  bool stops_at_failure = false;
  bool prints_counters = false;
  bool checks_determinism = false;
  CLI::App app("Simulates GyreFS clusters under faults. GYREFS_SIMULATOR_LOG=info prints the logs of a run.");
  app.add_option("--seed", options.seed, "First seed");
  app.add_option("--seeds", seed_count, "Number of seeds");
  app.add_option("--jobs", job_count, "Number of concurrent runs");
  app.add_flag("!--no-faults", options.has_faults, "Inject no fault");
  app.add_flag("--delays", options.has_delays, "Delay coroutines at random suspension points");
  app.add_flag("--timeouts", options.has_short_timeouts, "Give most calls a short random timeout");
  app.add_option("--operation-timeout", options.operation_timeout_seconds,
                 "In seconds. With --timeouts, a call is late once less than half of this is left");
  app.add_option("--disable-guard", guard_name, "Disable a guard, and succeed once a seed detects that");
  app.add_flag("--fail-fast", stops_at_failure, "Start no further seed after a violation");
  app.add_flag("--counters", prints_counters, "Print how often each path ran, and in how many seeds");
  app.add_flag("--check-determinism", checks_determinism, "Run each seed twice");
  app.add_option("--forecast-nodes", options.forecast_node_count,
                 "Run the forecast cycle on this many nodes instead");
  app.add_flag("--fill-metadata", options.fills_metadata, "Fill the metadata areas in every seed");
  app.add_flag("--wide-stripes", options.has_wide_stripes, "Use up to 22 disks, and writes of up to 2 MiB");
  app.add_flag("--change-disks", options.changes_disks, "Add and remove disks in every seed");
  app.add_flag("--lasting-slow-disk", options.has_lasting_slow_disk, "Keep one disk slow in every seed");
  app.add_flag("--idle-locks", options.has_idle_lock_holders, "Add locks that are held for seconds");
  app.add_flag("--spool", options.has_spool, "Add creations and changes of files that other nodes remove");
  app.add_flag("--invalidation-times", options.has_invalidation_times,
               "Let the leader wait for seconds after the lease of each node");
  app.add_flag("--acls", options.has_acls, "Add changes of ACLs, and creations that depend on them");
  app.add_flag("--quotas", options.has_quotas, "Add writes and creations at the limits of quotas");
  app.add_option("--quota-nodes", options.quota_node_count, "Let this many nodes fill one quota instead");
  app.add_flag("--buffered", options.has_buffered_files, "Add buffered files; with --no-faults, buffer all");
  app.add_flag("--snapshots", options.has_snapshots, "Create, read and delete snapshots");
  app.add_option("--snapshot-nodes", options.snapshot_node_count,
                 "Take snapshots while this many nodes write instead");
  CLI::Option* const lapses =
      app.add_flag("--lapses", options.has_lapses, "End more leases, and let their nodes resume");
  app.add_flag("--default-timeouts", options.has_default_timeouts,
               "Keep the defaults of expulsion_timeout and operation_timeout")
      ->needs(lapses);
  app.add_option("--fill-nodes", options.fill_node_count,
                 "Let this many nodes fill the metadata areas at once instead");
  app.add_flag("--fill-and-delete", options.fills_and_deletes,
               "Fill the file system, change it, restart all processes, and delete everything instead");
  CLI11_PARSE(app, argument_count, arguments);

  const bool expects_failure = !guard_name.empty();
  std::optional<DisabledGuard> guard;
  if (expects_failure) guard.emplace(guard_name);
  std::map<pid_t, Child> children;
  Totals totals;
  for (; seed_count > 0 && !((expects_failure || stops_at_failure) && totals.failed_count > 0);
       --seed_count, ++options.seed) {
    if (children.size() == job_count) collect_child(children, totals, !expects_failure);
    children.insert(start_child(options, checks_determinism));
  }
  while (!children.empty()) collect_child(children, totals, !expects_failure);
  for (const auto& [name, counts] : totals.counters) {
    if (prints_counters) fmt::print("{:<48} {:>14} in {:>7} seeds\n", name, counts.first, counts.second);
  }
  fmt::print("seeds without a violation: {}, with one: {}, not fully checked: {}\n", totals.passed_count,
             totals.failed_count, totals.incomplete_count);
  return (totals.failed_count > 0) == expects_failure ? 0 : 1;
}

}  // namespace
}  // namespace gyrefs

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the run with its message.
int main(int argument_count, char** arguments) { return gyrefs::run_seeds(argument_count, arguments); }
