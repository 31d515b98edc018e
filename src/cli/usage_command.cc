#include <grp.h>
#include <spdlog/fmt/chrono.h>

#include "base/console_output.h"
#include "cli/command.h"
#include "cli/report_format.h"
#include "fuse/channel/query.h"
#include "fuse/channel/quota_query.h"

namespace gyrefs::cli {
namespace {

struct UsageOptions {
  std::string path;
  bool lists_all = false;
  bool prints_json = false;
};

// Returns null if the id has no name on this machine.
Json find_account_name(const Json& account) {
  if (account["kind"] == "project") return account["path"];
  if (account["kind"] == "user") return find_user_name(account["id"]);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the command has one thread.
  const group* const entry = getgrgid(account["id"]);
  return entry == nullptr ? Json() : Json(entry->gr_name);
}

Result<Json> fetch_usage_report(const UsageOptions& options) {
  Json report{{"accounts", Json::array()}};
  for (Json query = options.lists_all ? kQuotaListAttribute : kQuotaAttribute; !query.is_null();) {
    ASSIGN_OR_RETURN(const std::string text, query_mount(options.path, query.get<std::string>()));
    Json page = Json::parse(text);
    report["is_complete"] = page["is_complete"];
    for (Json& account : page["accounts"]) {
      // A deleted project keeps only its limits.
      if (account["kind"] == "project" && account["path"].is_null() && account["inodes"]["used"] == 0)
        continue;
      account["name"] = find_account_name(account);
      account.erase("path");
      report["accounts"].push_back(std::move(account));
    }
    query = page["next_query"];
  }
  return report;
}

std::string format_grace_end(const Json& resource) {
  if (resource["grace_end_time"].is_null()) return "-";
  const std::time_t end_time = resource["grace_end_time"];
  return end_time <= std::time(nullptr) ? "expired" : fmt::format("{:%FT%T}", fmt::localtime(end_time));
}

Status print_usage(const UsageOptions& options) {
  ASSIGN_OR_RETURN(const Json report, fetch_usage_report(options));
  if (options.prints_json) {
    print_json(report);
    return {};
  }
  std::vector<TableRow> rows{
      {"KIND", "NAME", "BYTES", "SOFT", "HARD", "GRACE", "INODES", "SOFT", "HARD", "GRACE"}};
  for (const Json& account : report["accounts"]) {
    const Json& bytes = account["bytes"];
    const Json& inodes = account["inodes"];
    const std::string name = format_text(account[account["name"].is_null() ? "id" : "name"]);
    rows.push_back({format_text(account["kind"]), name, format_bytes(bytes["used"]),
                    format_bytes(bytes["soft_limit"]), format_bytes(bytes["hard_limit"]),
                    format_grace_end(bytes), format_text(inodes["used"]), format_text(inodes["soft_limit"]),
                    format_text(inodes["hard_limit"]), format_grace_end(inodes)});
    if (account.value("is_scan_pending", false))
      print_diagnostic("The scan of project {} has not finished; `gyrefs project` repeats it\n", name);
  }
  print_table(rows);
  if (report["is_complete"] == false)
    print_diagnostic("Files from before the upgrade are not counted until root runs `gyrefs quota scan`\n");
  return {};
}

void add_report_command(CLI::App& parent, const char* name, const char* description, bool lists_all) {
  CLI::App& command = *parent.add_subcommand(name, description);
  const auto options = std::make_shared<UsageOptions>(UsageOptions{.lists_all = lists_all});
  command.add_option("PATH", options->path, "A file or directory in a mount")->required();
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_action(command, [options] { return print_usage(*options); });
}

}  // namespace

void add_usage_command(CLI::App& parent) {
  add_report_command(parent, "usage",
                     "Show the usage and limits of your user and groups, and of the project of PATH", false);
}

void add_quota_show_command(CLI::App& quota) {
  add_report_command(quota, "show", "Show the usage and limits of all users, groups and projects", true);
}

}  // namespace gyrefs::cli
