#include <set>

#include "base/console_output.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/report_format.h"
#include "fs/load_table.h"
#include "proto/load.pb.h"

namespace gyrefs::cli {
namespace {

// The time that a node has for its reply, after the interval.
constexpr Duration kLoadReplyTimeout = 5s;

struct TopOptions {
  Duration get_interval() const { return std::chrono::microseconds(interval_microseconds); }

  std::string config_path;
  bool prints_json = false;
  uint64_t interval_microseconds = 2'000'000;
  std::string grouping = "job";
  std::string order = "wait";
  size_t max_row_count = 20;
};

// Sums the rows of all nodes.
class LoadCollector {
 public:
  LoadCollector(const AdminClient& client, const TopOptions& options) : client_(client), options_(options) {}

  Task<Json> collect_report(const cluster::ClusterView& view) {
    TaskGroup queries(client_.runtime);
    for (const auto& [incarnation, member] : view.members) {
      if (member.role == cluster::MemberRole::kNode && member.state == cluster::MemberState::kActive)
        queries.spawn(query_node(view.get_member_name(incarnation), member.address));
    }
    co_await queries.join();

    std::vector<std::pair<GroupKey, Group>> groups(groups_.begin(), groups_.end());
    std::ranges::sort(groups, std::greater(),
                      [this](const auto& entry) { return get_sort_value(entry.second.counters); });
    if (options_.max_row_count > 0) groups.resize(std::min(groups.size(), options_.max_row_count));
    Json rows = Json::array();
    for (const auto& [key, group] : groups) rows.push_back(encode_group(key, group));
    const Duration interval = options_.get_interval();
    co_return Json{{"interval_seconds", interval > 0s ? Json(interval / 1.0s) : Json()},
                   {"rows", std::move(rows)},
                   {"omitted_row_count", groups_.size() - groups.size()},
                   {"unresponsive_nodes", unresponsive_nodes_}};
  }

 private:
  // The members that the grouping ignores are empty.
  struct GroupKey {
    auto operator<=>(const GroupKey&) const = default;

    uint32_t user_id = 0;
    std::string job;
    std::string node;
  };

  struct Group {
    fs::LoadCounters counters;
    std::set<std::string> nodes;
  };

  Task<> query_node(std::string name, Address address) {
    proto::MeasureJobLoadRequest request;
    request.set_interval_microseconds(options_.interval_microseconds);
    const auto reply = co_await client_.rpc.call<proto::MeasureJobLoadReply>(
        rpc::Peer{address}, request, {.timeout = options_.get_interval() + kLoadReplyTimeout});
    if (!reply.ok()) {
      unresponsive_nodes_.insert(name);
      co_return;
    }
    for (const proto::MeasureJobLoadReply::Row& row : reply->rows()) {
      Group& group = groups_[{row.user_id(), options_.grouping == "user" ? "" : row.job(),
                              options_.grouping == "node" ? name : ""}];
      group.counters +=
          {row.read_bytes(), row.write_bytes(), row.request_count(), Duration(row.wait_nanoseconds())};
      group.nodes.insert(name);
    }
  }

  uint64_t get_sort_value(const fs::LoadCounters& counters) const {
    if (options_.order == "bytes") return counters.read_bytes + counters.write_bytes;
    return options_.order == "requests" ? counters.request_count : counters.wait_time.count();
  }

  static Json encode_group(const GroupKey& key, const Group& group) {
    const bool has_user = key.user_id != fs::kOtherUsersId;
    return {{"user_id", has_user ? Json(key.user_id) : Json()},
            {"user", has_user ? find_user_name(key.user_id) : Json()},
            {"job", key.job.empty() ? Json() : Json(key.job)},
            {"node", key.node.empty() ? Json() : Json(key.node)},
            {"node_count", group.nodes.size()},
            {"read_bytes", group.counters.read_bytes},
            {"write_bytes", group.counters.write_bytes},
            {"request_count", group.counters.request_count},
            {"wait_seconds", encode_seconds(group.counters.wait_time)}};
  }

  const AdminClient client_;
  const TopOptions& options_;
  std::map<GroupKey, Group> groups_;
  std::set<std::string> unresponsive_nodes_;
};

void print_load_table(const Json& report, const TopOptions& options) {
  const bool has_rates = options.interval_microseconds > 0;
  const double divisor = has_rates ? options.get_interval() / 1.0s : 1;
  const auto divide_value = [divisor](const Json& value) { return value.get<double>() / divisor; };
  std::vector<TableRow> rows{
      has_rates ? TableRow{"USER", "NODES", "READ/S", "WRITE/S", "REQUESTS/S", "WAITING", "JOB"}
                : TableRow{"USER", "NODES", "READ", "WRITE", "REQUESTS", "WAITED", "JOB"}};
  for (const Json& row : report["rows"]) {
    const Json& user = row["user"].is_null() ? row["user_id"] : row["user"];
    rows.push_back({user.is_null() ? "other" : format_text(user),
                    format_text(row["node"].is_null() ? row["node_count"] : row["node"]),
                    format_bytes(std::round(divide_value(row["read_bytes"]))),
                    format_bytes(std::round(divide_value(row["write_bytes"]))),
                    fmt::format("{:.0f}", divide_value(row["request_count"])),
                    has_rates ? fmt::format("{:.2f}", divide_value(row["wait_seconds"]))
                              : format_seconds(row["wait_seconds"]),
                    format_text(row["job"])});
  }
  if (rows.size() > 1) {
    print_table(rows);
  } else {
    print_output("No load\n");
  }
  if (report["omitted_row_count"] != 0)
    print_output("\nRows beyond --limit: {}\n", format_text(report["omitted_row_count"]));
  if (!report["unresponsive_nodes"].empty())
    print_output("\nThe list lacks the answers of {}\n", format_text(report["unresponsive_nodes"]));
}

Task<Status> print_load(AdminClient client, const TopOptions& options) {
  CO_ASSIGN_OR_RETURN(const cluster::ClusterView view,
                      co_await cluster::fetch_cluster_view(client.get_environment(), client.rpc));
  LoadCollector collector(client, options);
  const Json report = co_await collector.collect_report(view);
  if (options.prints_json) {
    print_json(report);
  } else {
    print_load_table(report, options);
  }
  co_return Status();
}

}  // namespace

void add_top_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("top", "Show the load of all nodes by user and job");
  const auto options = std::make_shared<TopOptions>();
  add_config_argument(command, options->config_path);
  command.add_flag("--json", options->prints_json, "Print JSON");
  command
      .add_option(
          "--interval", options->interval_microseconds,
          "Measure for this time, at most 60s (default 2s). With 0, show the totals of the recent jobs")
      ->transform(make_microseconds_transform())
      ->type_name("DURATION");
  command
      .add_option("--by", options->grouping, "Print a row for each user, job, or node of a job (default job)")
      ->check(CLI::IsMember({"user", "job", "node"}));
  command.add_option("--sort", options->order, "The order of the rows (default wait)")
      ->check(CLI::IsMember({"wait", "bytes", "requests"}));
  command.add_option("--limit", options->max_row_count, "Print this many rows, or all for 0 (default 20)")
      ->check(CLI::Range(0, INT32_MAX));
  set_action(command, [options] {
    if (options->get_interval() > fs::kMaxLoadInterval)
      throw CLI::ValidationError("--interval", "must be at most 60s");
    return run_admin_command(options->config_path,
                             [&](AdminClient client) { return print_load(client, *options); });
  });
}

}  // namespace gyrefs::cli
