#include <spdlog/fmt/fmt.h>

#include <nlohmann/json.hpp>

#include "base/console_output.h"
#include "cli/command.h"
#include "fuse/channel/query.h"

namespace gyrefs::cli {
namespace {

constexpr std::array kHistogramColumns{"count", "p50_us", "p90_us", "p99_us", "p999_us", "max_us"};

struct StatsOptions {
  std::string mount_point;
  bool prints_json = false;
};

void print_tables(const nlohmann::json& statistics) {
  for (const auto& [name, value] : statistics.items()) {
    if (!value.is_object()) print_output("{:<44}{:>16}\n", name, value.dump());
  }
  print_output("\n{:<32}{:>12}\n", "Latency", fmt::join(kHistogramColumns, ""));
  for (const auto& [name, histogram] : statistics.items()) {
    if (!histogram.is_object()) continue;
    print_output("{:<32}", name);
    for (const char* column : kHistogramColumns) print_output("{:>12.0f}", histogram.value(column, 0.0));
    print_output("\n");
  }
}

Status print_statistics(const StatsOptions& options) {
  const Result<std::string> text = query_mount(options.mount_point, kStatisticsAttribute);
  if (!text.ok()) {
    const int error_number = get_error_number(text.status());
    const bool is_foreign = error_number == ENOTSUP || error_number == ENODATA;
    return make_error(error_number,
                      fmt::format("{}: {}", options.mount_point,
                                  is_foreign ? "not a GyreFS mount" : std::strerror(error_number)));
  }
  const nlohmann::json statistics = nlohmann::json::parse(*text);
  if (options.prints_json) {
    print_output("{}\n", statistics.dump(2));
  } else {
    print_tables(statistics);
  }
  return {};
}

}  // namespace

void add_stats_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("stats", "Print the counters and latencies of one node");
  const auto options = std::make_shared<StatsOptions>();
  command.add_option("MOUNT", options->mount_point, "The node's mount point")->required();
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_action(command, [options] { return print_statistics(*options); });
}

}  // namespace gyrefs::cli
