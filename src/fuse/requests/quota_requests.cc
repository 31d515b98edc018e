#include "fuse/requests/quota_requests.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <linux/capability.h>
#include <linux/limits.h>

#include <nlohmann/json.hpp>

#include "fs/quota/quota_admin.h"
#include "fuse/channel/query.h"
#include "fuse/channel/quota_query.h"

namespace gyrefs::fuse {
namespace {

constexpr uint32_t kMaxReportedAccountCount = 128;

std::string dump_json(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

nlohmann::json encode_resource(int64_t used_count, const proto::ResourceLimits& limits) {
  const auto encode_optional = [](uint64_t value) {
    return value == 0 ? nlohmann::json() : nlohmann::json(value);
  };
  // A poll can see a deletion on one node, and miss the concurrent creation on another.
  return {{"used", std::max<int64_t>(used_count, 0)},
          {"soft_limit", encode_optional(limits.soft())},
          {"hard_limit", encode_optional(limits.hard())},
          {"grace_end_time", encode_optional(Duration(limits.grace_end_time()) / 1s)}};
}

nlohmann::json encode_account(const fs::QuotaReport::Entry& entry) {
  nlohmann::json account{{"kind", storage::kAccountKindNames.at(static_cast<size_t>(entry.account.kind))},
                         {"id", entry.account.id},
                         {"bytes", encode_resource(entry.usage.byte_count, entry.limits.bytes())},
                         {"inodes", encode_resource(entry.usage.inode_count, entry.limits.inodes())}};
  if (entry.account.kind == fs::AccountKind::kProject) {
    account["path"] = entry.path.empty() ? nlohmann::json() : nlohmann::json(entry.path);
    account["is_scan_pending"] = entry.is_pending;
  }
  return account;
}

// Omits the accounts that do not fit into an attribute.
std::string format_quota_report(const fs::QuotaReport& report, bool is_listing) {
  nlohmann::json result{{"is_complete", report.is_complete}, {"accounts", nlohmann::json::array()}};
  if (is_listing) result["next_query"] = nullptr;
  size_t byte_count = 0;
  for (const fs::QuotaReport::Entry& entry : report.entries) {
    if (byte_count > XATTR_SIZE_MAX / 2) break;
    nlohmann::json account = encode_account(entry);
    byte_count += dump_json(account).size();
    result["accounts"].push_back(std::move(account));
    if (!is_listing) continue;
    result["next_query"] =
        fmt::format("{}.{}.{}", kQuotaListAttribute, static_cast<int>(entry.account.kind), entry.account.id);
  }
  return dump_json(result);
}

// Parses what follows kQuotaListAttribute.
Result<std::optional<fs::Account>> parse_listing_position(const std::string& suffix) {
  if (suffix.empty()) return std::nullopt;
  const std::vector<std::string> parts = absl::StrSplit(suffix, '.');
  uint32_t kind = 0;
  uint64_t id = 0;
  if (parts.size() != 3 || !parts[0].empty() || !absl::SimpleAtoi(parts[1], &kind) ||
      kind >= storage::kAccountKindNames.size() || !absl::SimpleAtoi(parts[2], &id))
    return make_error(ENODATA);
  return fs::Account{static_cast<fs::AccountKind>(kind), id};
}

Task<Result<std::string>> report_caller_accounts(const HandlerContext& context, const Request& request) {
  CO_ASSIGN_OR_RETURN(const fs::Credentials caller,
                      co_await context.entries.get_authorizer().read_exact_credentials(request));
  std::vector<fs::Account> accounts{{fs::AccountKind::kUser, caller.user_id},
                                    {fs::AccountKind::kGroup, caller.group_id}};
  for (const uint32_t id : caller.privileges.value().supplementary_group_ids) {
    if (accounts.size() < kMaxReportedAccountCount) accounts.push_back({fs::AccountKind::kGroup, id});
  }
  const auto fetch_report = [accounts, inode = request.inode](fs::FileSystem& file_system) {
    return file_system.get_quota_admin().report_accounts(inode, accounts);
  };
  CO_ASSIGN_OR_RETURN(const fs::QuotaReport report, co_await context.run(request, fetch_report));
  co_return format_quota_report(report, /*is_listing=*/false);
}

Task<Result<std::string>> report_scan(const HandlerContext& context, const Request& request) {
  const auto wait_for_scan = [inode = request.inode](fs::FileSystem& file_system) {
    return file_system.get_quota_admin().wait_for_scan(inode);
  };
  CO_ASSIGN_OR_RETURN(const fs::ScanProgress progress, co_await context.run(request, wait_for_scan));
  const Status status = progress.result.value_or(Status());
  co_return dump_json(
      {{"is_finished", progress.result.has_value()},
       {"visited_count", progress.visited_count},
       {"error", status.ok() ? nlohmann::json() : nlohmann::json(std::string(status.message()))}});
}

}  // namespace

Task<Status> verify_administrator(const HandlerContext& context, const Request& request) {
  CO_ASSIGN_OR_RETURN(const fs::Credentials caller,
                      co_await context.entries.get_authorizer().read_exact_credentials(request));
  const fs::Privileges& privileges = caller.privileges.value();
  const bool maps_all_users = std::ranges::any_of(privileges.mapped_user_ids,
                                                  [](Range ids) { return ids.contains({0, UINT32_MAX}); });
  co_return (privileges.capabilities >> CAP_SYS_ADMIN & 1) != 0 && maps_all_users ? Status()
                                                                                  : make_error(EPERM);
}

Task<Result<std::string>> answer_quota_query(const HandlerContext& context, const Request& request,
                                             std::string name) {
  if (name == kQuotaAttribute) co_return co_await report_caller_accounts(context, request);
  CO_RETURN_IF_ERROR(co_await verify_administrator(context, request));
  if (name == kQuotaScanAttribute) co_return co_await report_scan(context, request);
  if (const std::string suffix = name.substr(kQuotaAttribute.size()); suffix.starts_with(kResultInfix))
    co_return co_await context.commands.wait_for_result(suffix);
  if (!name.starts_with(kQuotaListAttribute)) co_return make_error(ENODATA);
  CO_ASSIGN_OR_RETURN(const auto position, parse_listing_position(name.substr(kQuotaListAttribute.size())));
  const auto list_accounts = [position](fs::FileSystem& file_system) {
    return file_system.get_quota_admin().list_accounts(position, kMaxReportedAccountCount);
  };
  CO_ASSIGN_OR_RETURN(const fs::QuotaReport report, co_await context.run(request, list_accounts));
  co_return format_quota_report(report, /*is_listing=*/true);
}

Task<Status> execute_quota_command(const HandlerContext& context, const Request& request, std::string value) {
  CO_RETURN_IF_ERROR(co_await verify_administrator(context, request));
  proto::QuotaCommand command;
  if (!command.ParseFromString(value) || command.action_case() == proto::QuotaCommand::ACTION_NOT_SET ||
      !proto::QuotaCommand::Scan_IsValid(command.start_scan()))
    co_return make_error(EINVAL);
  if (storage::parse_account(command.set_quota().account()).kind == fs::AccountKind::kProject)
    command.mutable_set_quota()->mutable_account()->set_id(request.inode);
  if (command.has_set_quota())
    command.mutable_set_quota()->set_request_id(context.runtime.get_random_number());
  const auto execute = [command, inode = request.inode](fs::FileSystem& file_system) -> Task<Status> {
    fs::QuotaAdmin& admin = file_system.get_quota_admin();
    if (command.has_start_scan()) co_return admin.start_scan(inode, command.start_scan());
    co_return co_await admin.set_quota(command.set_quota());
  };
  co_return context.commands.start_command(command.id(), context.node.run(execute, request.deadline));
}

Task<Result<fs::FileSystemUsage>> fetch_visible_space(const HandlerContext& context, const Request& request) {
  return context.run(
      request, [inode = request.inode](fs::FileSystem& file_system) -> Task<Result<fs::FileSystemUsage>> {
        CO_ASSIGN_OR_RETURN(const fs::FileSystemUsage usage, co_await file_system.get_space_usage());
        co_return co_await file_system.get_quota_admin().apply_project_limits(inode, usage);
      });
}

}  // namespace gyrefs::fuse
