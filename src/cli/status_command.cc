#include <unistd.h>

#include "base/console_output.h"
#include "cli/command.h"
#include "cli/status_report.h"

namespace gyrefs::cli {
namespace {

constexpr int kDegradedExitCode = 3;
constexpr int kCriticalExitCode = 4;
constexpr Duration kWatchInterval = 2s;
// Of more nodes than this, the table lists only those that are not active.
constexpr size_t kMaxListedNodeCount = 32;

struct StatusOptions {
  std::string config_path;
  bool prints_json = false;
  bool is_watching = false;
  uint64_t timeout_microseconds = 5'000'000;
};

std::string format_backlog(const Json& work) {
  std::string text = format_bytes(work["backlog_bytes"]) + " to do";
  if (work["remaining_seconds"].is_null()) return text;
  const auto seconds = work["remaining_seconds"].get<uint64_t>();
  return fmt::format("{} in about {}:{:02}:{:02}", text, seconds / 3600, seconds / 60 % 60, seconds % 60);
}

void print_summary(const Json& report) {
  print_output("Cluster {} is {}\n", format_text(report["cluster"]), format_text(report["health"]));
  for (const Json& problem : report["problems"]) print_output("  {}\n", format_text(problem));
  for (const Json& warning : report["warnings"]) print_output("  warning: {}\n", format_text(warning));
  const Json& capacity = report["capacity"];
  const Json& repair = report["repair"];
  if (capacity.is_null()) return;
  print_output("\nCapacity    {} free of {}\n", format_bytes(capacity["free_bytes"]),
               format_bytes(capacity["total_bytes"]));
  print_output("Redundancy  {} failure groups failed, {} tolerated; {} of {} regions degraded\n",
               format_text(report["failed_group_count"]), format_text(report["effective_fault_tolerance"]),
               format_text(repair["degraded_region_count"]), format_text(repair["region_count"]));
  print_output("Repair      {}, {} rebuilt, {} lost\n", format_backlog(repair),
               format_bytes(repair["repaired_bytes"]), format_bytes(repair["lost_bytes"]));
  const Json& rebalance = report["rebalance"];
  print_output("Rebalance   {}, {} moved; {} regions to compact\n", format_backlog(rebalance),
               format_bytes(rebalance["moved_bytes"]), format_text(rebalance["compaction_region_count"]));
}

void print_servers(const Json& report) {
  std::vector<TableRow> managers{{"MANAGER", "STATE", "ADDRESS", "TOKEN SHARDS", "VERSION"}};
  for (const Json& manager : report["managers"]) {
    managers.push_back({format_text(manager["name"]), format_text(manager["state"]),
                        format_text(manager["address"]), format_text(manager["token_shard_count"]),
                        format_text(manager["version"])});
  }
  std::vector<TableRow> disks{{"BLOCK SERVER", "STATE", "ADDRESS", "FAILURE GROUP", "USED", "SIZE",
                               "METADATA", "METADATA SIZE", "VERSION"}};
  for (const Json& disk : report["disks"]) {
    disks.push_back({format_text(disk["name"]), format_text(disk["state"]), format_text(disk["address"]),
                     format_text(disk["failure_group"]), format_bytes(disk["used_bytes"]),
                     format_bytes(disk["capacity_bytes"]), format_bytes(disk["metadata_used_bytes"]),
                     format_bytes(disk["metadata_capacity_bytes"]), format_text(disk["version"])});
  }
  for (const auto& table : {managers, disks}) {
    print_output("\n");
    print_table(table);
  }
}

void print_nodes(const Json& members) {
  const auto is_node = [](const Json& member) { return member["role"] == "node"; };
  const size_t node_count = std::count_if(members.begin(), members.end(), is_node);
  if (node_count == 0) return;
  std::vector<TableRow> rows{
      {"NODE", "STATE", "ADDRESS", "INCARNATION", "LAST RENEWAL", "LEASE LEFT", "VERSION"}};
  for (const Json& member : members) {
    if (!is_node(member) || (node_count > kMaxListedNodeCount && member["state"] == "active")) continue;
    rows.push_back({format_text(member["name"]), format_text(member["state"]), format_text(member["address"]),
                    format_text(member["incarnation"]), format_seconds(member["silence_seconds"]),
                    format_seconds(member["lease_seconds"]), format_text(member["version"])});
  }
  print_output("\n");
  if (rows.size() > 1) print_table(rows);
  if (rows.size() <= node_count)
    print_output("{} nodes are active; --json lists them\n", node_count + 1 - rows.size());
}

Task<Status> print_status(AdminClient client, const StatusOptions& options, int& exit_code) {
  const Duration timeout = std::chrono::microseconds(options.timeout_microseconds);
  while (true) {
    const Json report = co_await collect_status_report(client, timeout);
    if (options.prints_json) {
      print_json(report, options.is_watching);
    } else {
      if (options.is_watching) print_output("{}", isatty(STDOUT_FILENO) != 0 ? "\033[H\033[2J" : "\n");
      print_summary(report);
      print_servers(report);
      print_nodes(report["members"]);
    }
    CO_RETURN_IF_ERROR(flush_output());
    if (!options.is_watching) {
      if (report["health"] == "degraded") exit_code = kDegradedExitCode;
      if (report["health"] == "critical") exit_code = kCriticalExitCode;
      co_return Status();
    }
    co_await client.runtime.sleep_for(kWatchInterval);
  }
}

}  // namespace

void add_status_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "status", "Show the state of a cluster; exit with 0 if it is healthy, 3 if degraded, 4 if critical");
  const auto options = std::make_shared<StatusOptions>();
  add_config_argument(command, options->config_path);
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.add_flag("--watch", options->is_watching, "Repeat every 2 s, until interrupted");
  command.add_option("--timeout", options->timeout_microseconds, "The wait for each answer (default 5s)")
      ->transform(make_microseconds_transform())
      ->check(CLI::Range(1'000L, 3'600'000'000L).description(""))
      ->type_name("DURATION");
  set_action(command, [options] {
    int exit_code = EXIT_SUCCESS;
    Status status = run_admin_command(
        options->config_path, [&](AdminClient client) { return print_status(client, *options, exit_code); });
    if (exit_code != EXIT_SUCCESS) throw CLI::RuntimeError(exit_code);
    return status;
  });
}

}  // namespace gyrefs::cli
