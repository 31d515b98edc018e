#include <absl/strings/numbers.h>
#include <grp.h>
#include <pwd.h>

#include <cstring>

#include "base/console_output.h"
#include "cli/command.h"
#include "cli/report_format.h"
#include "cli/value_parser.h"
#include "fuse/channel/query.h"
#include "fuse/channel/quota_query.h"
#include "proto/quota.pb.h"
#include "storage/usage_table.h"

namespace gyrefs::cli {
namespace {

// The daemon answers each query of a running scan after one second.
constexpr int kQueriesPerProgressLine = 10;

struct SetQuotaOptions {
  std::string path;
  std::optional<std::string> user;
  std::optional<std::string> group;
  bool is_project = false;
  std::optional<uint64_t> hard_bytes;
  std::optional<uint64_t> soft_bytes;
  std::optional<int64_t> hard_inodes;
  std::optional<int64_t> soft_inodes;
  std::optional<std::string> grace_period;
};

Status send_quota_command(const std::string& path, const proto::QuotaCommand& command) {
  ASSIGN_OR_RETURN(const int error, execute_mount_command(path, kQuotaAttribute, command));
  switch (error) {
    case 0:
      return {};
    case EOPNOTSUPP:
      return make_error(error, path + " is not a GyreFS mount");
    case EPERM:
      return make_error(error, "only root can change quotas and projects");
    case EINVAL:
      return make_error(error, path + " is not the directory of a project; see `gyrefs project create`");
    case ERANGE:
      return make_error(error, "a limit exceeds 2^60, or the grace period exceeds 10 years");
    case EBUSY:
      return make_error(error, "another scan of " + path + " is running");
    default:
      return make_error(error, "cannot send the command to " + path + ": " + std::strerror(error));
  }
}

Status run_scan(const std::string& path, proto::QuotaCommand::Scan scan) {
  proto::QuotaCommand command;
  command.set_start_scan(scan);
  RETURN_IF_ERROR(send_quota_command(path, command));
  for (int query_count = 1;; ++query_count) {
    const Result<std::string> text = query_mount(path, kQuotaScanAttribute);
    if (has_error(text, ESRCH) || has_error(text, EIO))
      return make_error(EIO, "the node has lost its connection to the cluster; repeat the command");
    if (!text.ok()) return text.status();
    const Json progress = Json::parse(*text);
    if (!progress["error"].is_null()) return make_error(EIO, path + ": " + format_text(progress["error"]));
    if (progress["is_finished"] == true) return {};
    if (query_count % kQueriesPerProgressLine == 0)
      print_diagnostic("Scanning: {} visits so far\n", format_text(progress["visited_count"]));
  }
}

Result<storage::Account> resolve_account(const SetQuotaOptions& options) {
  if (options.is_project) return storage::Account{.kind = storage::AccountKind::kProject};
  const bool is_user = options.user.has_value();
  const std::string name = options.user.value_or(options.group.value_or(""));
  uint32_t id = 0;
  // NOLINTBEGIN(concurrency-mt-unsafe): the command has one thread.
  if (const passwd* const user = is_user ? getpwnam(name.c_str()) : nullptr) {
    id = user->pw_uid;
  } else if (const group* const entry = is_user ? nullptr : getgrnam(name.c_str())) {
    id = entry->gr_gid;
  } else if (!absl::SimpleAtoi(name, &id)) {
    return make_error(ENOENT, fmt::format(R"(no {} has the name "{}")", is_user ? "user" : "group", name));
  }
  // NOLINTEND(concurrency-mt-unsafe)
  if (id == 0) return make_error(EINVAL, "the user and the group with id 0 cannot have limits");
  return storage::Account{is_user ? storage::AccountKind::kUser : storage::AccountKind::kGroup, id};
}

Status set_quota(const SetQuotaOptions& options) {
  ASSIGN_OR_RETURN(const storage::Account account, resolve_account(options));
  proto::QuotaCommand command;
  serialize_usage(account, {}, *command.mutable_set_quota()->mutable_account());
  proto::QuotaLimits& limits = *command.mutable_set_quota()->mutable_limits();
  if (options.hard_bytes) limits.mutable_bytes()->set_hard(*options.hard_bytes);
  if (options.soft_bytes) limits.mutable_bytes()->set_soft(*options.soft_bytes);
  if (options.hard_inodes) limits.mutable_inodes()->set_hard(*options.hard_inodes);
  if (options.soft_inodes) limits.mutable_inodes()->set_soft(*options.soft_inodes);
  if (options.grace_period) {
    ASSIGN_OR_RETURN(const Duration period, parse_duration(*options.grace_period));
    limits.set_grace_period(period.count());
  }
  // The scan of a project has charged all of its inodes.
  if (!options.is_project) RETURN_IF_ERROR(run_scan(options.path, proto::QuotaCommand::CHARGE_INODES));
  return send_quota_command(options.path, command);
}

void add_set_command(CLI::App& quota) {
  CLI::App& command = *quota.add_subcommand("set", "Change limits of a user, a group or a project");
  const auto options = std::make_shared<SetQuotaOptions>();
  command.add_option("PATH", options->path, "A directory in a mount")->required();
  CLI::App& account = *command.add_option_group("Account")->require_option(1);
  account.add_option("--user", options->user, "A user name or id")->type_name("USER");
  account.add_option("--group", options->group, "A group name or id")->type_name("GROUP");
  account.add_flag("--project", options->is_project, "The project whose directory is PATH");
  CLI::App& limits = *command.add_option_group("Limits", "0 removes a limit")->require_option(1, 0);
  limits.add_option("--bytes", options->hard_bytes, "The hard limit of the bytes")
      ->transform(make_size_transform())
      ->type_name("SIZE");
  limits.add_option("--soft-bytes", options->soft_bytes, "Enforced after the grace period")
      ->transform(make_size_transform())
      ->type_name("SIZE");
  limits.add_option("--inodes", options->hard_inodes, "The hard limit of the files and directories")
      ->check(CLI::NonNegativeNumber);
  limits.add_option("--soft-inodes", options->soft_inodes, "Enforced after the grace period")
      ->check(CLI::NonNegativeNumber);
  limits
      .add_option("--grace", options->grace_period, "How long a soft limit may be exceeded; initially 168h")
      ->type_name("DURATION");
  set_action(command, [options] { return set_quota(*options); });
}

void add_scan_command(CLI::App& parent, const char* name, const char* description,
                      proto::QuotaCommand::Scan scan) {
  CLI::App& command = *parent.add_subcommand(name, description);
  const auto path = std::make_shared<std::string>();
  command.add_option("DIRECTORY", *path, "A directory in a mount")->required();
  set_action(command, [path, scan] { return run_scan(*path, scan); });
}

}  // namespace

void add_quota_command(CLI::App& parent) {
  CLI::App& quota =
      *parent.add_subcommand("quota", "Limit the bytes and inodes of users, groups and projects");
  quota.require_subcommand(1);
  add_set_command(quota);
  add_quota_show_command(quota);
  add_scan_command(quota, "scan", "Count the files from before an upgrade, once",
                   proto::QuotaCommand::CHARGE_INODES);
}

void add_project_command(CLI::App& parent) {
  CLI::App& project = *parent.add_subcommand("project", "Account for directory trees");
  project.require_subcommand(1);
  add_scan_command(project, "create", "Make a directory and everything below it a project",
                   proto::QuotaCommand::CREATE_PROJECT);
  add_scan_command(project, "remove", "End a project and its limits, and keep its files",
                   proto::QuotaCommand::REMOVE_PROJECT);
}

}  // namespace gyrefs::cli
