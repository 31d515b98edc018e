#include "fs/quota/quota_admin.h"

#include "fs/file_system.h"
#include "fs/leader_command.h"
#include "fs/quota/grace_period.h"
#include "fs/quota/project_scanner.h"
#include "fs/quota/quota_client.h"
#include "fs/snapshot/snapshot_ids.h"
#include "storage/concurrency.h"
#include "storage/object_inspection.h"

namespace gyrefs::fs {
namespace {

constexpr Duration kScanWaitTimeout = 1s;
constexpr size_t kConcurrentChargeCount = 32;
constexpr size_t kNameSearchStepCount = 1024;

// Reduces `total_count` and `free_count` to the soft limit, or else to the hard one.
void apply_limits(const proto::ResourceLimits& limits, int64_t used_count, uint64_t& total_count,
                  uint64_t& free_count) {
  const uint64_t hard_limit = limits.hard() == 0 ? kInfinity : limits.hard();
  const uint64_t limit = std::min(hard_limit, limits.soft() == 0 ? kInfinity : limits.soft());
  if (limit >= total_count) return;
  total_count = limit;
  free_count = std::min(free_count, limit - std::min<uint64_t>(std::max<int64_t>(used_count, 0), limit));
}

}  // namespace

Task<Status> QuotaAdmin::set_quota(proto::SetQuotaRequest request) {
  if (const Account account = storage::parse_account(request.account());
      account.kind == AccountKind::kProject) {
    CO_ASSIGN_OR_RETURN(const proto::Inode record, co_await metadata_.get_record(account.id, false));
    if (record.project() != account.id) co_return make_error(EINVAL, "the directory is not a project");
  }
  // The leader stores the limits without a reservation of a call.
  CO_RETURN_IF_ERROR(co_await context_.metadata_admission.wait_while_exhausted());
  co_return co_await send_leader_command<proto::SetQuotaReply>(context_, std::move(request));
}

Task<Result<QuotaReport>> QuotaAdmin::report_accounts(InodeId inode, std::vector<Account> accounts) {
  CO_ASSIGN_OR_RETURN(const proto::Inode record, co_await metadata_.get_record(inode, false));
  if (record.project() != 0) accounts.push_back({AccountKind::kProject, record.project()});
  proto::QuotaReportRequest request;
  for (const Account account : accounts) serialize_usage(account, {}, *request.add_accounts());
  co_return co_await fetch_report(std::move(request));
}

Task<Result<QuotaReport>> QuotaAdmin::list_accounts(std::optional<Account> previous_account,
                                                    uint32_t max_count) {
  proto::QuotaReportRequest request;
  request.set_max_count(max_count);
  if (previous_account) {
    request.set_freshness(proto::QuotaReportRequest::LAST_POLL);
    serialize_usage(*previous_account, {}, *request.mutable_previous_account());
  }
  return fetch_report(std::move(request));
}

Task<Result<QuotaReport>> QuotaAdmin::fetch_report(proto::QuotaReportRequest request) {
  CO_ASSIGN_OR_RETURN(const proto::Inode root, co_await metadata_.get_record(kRootInode, false));
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await call_leader_service<proto::QuotaReportReply>(context_, std::move(request)));
  QuotaReport report{.is_complete = root.is_usage_complete()};
  for (const proto::QuotaReportReply::Entry& message : reply.entries()) {
    report.entries.push_back({.account = storage::parse_account(message.usage()),
                              .usage = storage::parse_usage(message.usage()),
                              .limits = message.limits()});
    if (report.entries.back().account.kind != AccountKind::kProject) continue;
    const Status status = co_await describe_project(report.entries.back());
    if (!status.ok() && !has_error(status, ESTALE) && !has_error(status, ENOENT)) co_return status;
  }
  co_return report;
}

Task<Status> QuotaAdmin::describe_project(QuotaReport::Entry& entry) {
  std::string path;
  for (InodeId id = entry.account.id; id != kRootInode;) {
    CO_ASSIGN_OR_RETURN(const proto::Inode record, co_await metadata_.get_record(id, false));
    if (id == entry.account.id) entry.is_pending = record.is_project_pending();
    CO_ASSIGN_OR_RETURN(const std::string name, co_await find_name(record.parent(), id));
    path.insert(0, '/' + name);
    id = record.parent();
  }
  entry.path = std::move(path);
  co_return Status();
}

Task<Result<std::string>> QuotaAdmin::find_name(InodeId directory, InodeId inode) {
  for (uint64_t cookie = kParentCookie;;) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await metadata_.read_directory(
                                                directory, cookie, kNameSearchStepCount, kInfinity));
    if (entries.empty()) co_return make_error(ENOENT);
    const auto entry = std::ranges::find(entries, inode, &DirectoryEntry::inode);
    if (entry != entries.end()) co_return entry->name;
    cookie = entries.back().cookie;
  }
}

Task<Result<FileSystemUsage>> QuotaAdmin::apply_project_limits(InodeId inode, FileSystemUsage usage) {
  if (inode == kRootInode || !context_.membership.get_view().has_quotas) co_return usage;
  const Result<proto::Inode> record = co_await metadata_.get_record(inode, false);
  if (!record.ok() || record->project() == 0) co_return usage;
  proto::QuotaReportRequest request;
  request.set_freshness(proto::QuotaReportRequest::RECENT);
  serialize_usage(Account{AccountKind::kProject, record->project()}, {}, *request.add_accounts());
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await call_leader_service<proto::QuotaReportReply>(context_, std::move(request)));
  for (const proto::QuotaReportReply::Entry& entry : reply.entries()) {
    apply_limits(entry.limits().bytes(), entry.usage().byte_count(), usage.total_bytes, usage.free_bytes);
    apply_limits(entry.limits().inodes(), entry.usage().inode_count(), usage.total_inode_count,
                 usage.free_inode_count);
  }
  co_return usage;
}

Status QuotaAdmin::start_scan(InodeId directory, proto::QuotaCommand::Scan scan) {
  if (is_snapshot_inode(directory)) return make_error(EROFS);
  const auto [entry, is_new] = scans_.try_emplace(directory);
  if (!is_new && !entry->second.progress.result)
    return entry->second.kind == scan ? Status() : make_error(EBUSY);
  entry->second = {.kind = scan};
  Task<> task = run_scan(directory, entry->second);
  task.set_call_deadline(TimePoint::max());
  tasks_.spawn(std::move(task));
  return {};
}

Task<Result<ScanProgress>> QuotaAdmin::wait_for_scan(InodeId directory) {
  const auto entry = scans_.find(directory);
  if (entry == scans_.end()) co_return make_error(ESRCH);
  if (!entry->second.progress.result)
    co_await scan_finished_.wait_until(context_.runtime.get_time() + kScanWaitTimeout);
  co_return entry->second.progress;
}

Task<> QuotaAdmin::run_scan(InodeId directory, Scan& scan) {
  uint64_t& visited_count = scan.progress.visited_count;
  if (scan.kind == proto::QuotaCommand::CREATE_PROJECT) {
    ProjectScanner scanner(context_, metadata_, owner_, directory, visited_count);
    scan.progress.result = co_await scanner.create_project();
  } else if (scan.kind == proto::QuotaCommand::REMOVE_PROJECT) {
    scan.progress.result = co_await remove_project(directory, visited_count);
  } else {
    scan.progress.result = co_await charge_all_inodes(visited_count);
  }
  scan_finished_.notify_all();
}

Task<Status> QuotaAdmin::remove_project(InodeId directory, uint64_t& visited_count) {
  // A refusal must leave the limits.
  CO_RETURN_IF_ERROR(check_no_snapshots(context_, directory));
  if (context_.membership.get_view().has_quotas) {
    proto::SetQuotaRequest request;
    serialize_usage(Account{AccountKind::kProject, directory}, {}, *request.mutable_account());
    for (proto::ResourceLimits* limits :
         {request.mutable_limits()->mutable_bytes(), request.mutable_limits()->mutable_inodes()}) {
      limits->set_hard(0);
      limits->set_soft(0);
    }
    request.mutable_limits()->set_grace_period(kDefaultGracePeriod.count());
    CO_RETURN_IF_ERROR(co_await send_leader_command<proto::SetQuotaReply>(context_, std::move(request)));
  }
  ProjectScanner scanner(context_, metadata_, owner_, directory, visited_count);
  co_return co_await scanner.remove_project();
}

// Lists the objects, because a walk of the tree would miss a directory that is moved meanwhile.
Task<Status> QuotaAdmin::charge_all_inodes(uint64_t& visited_count) {
  CO_ASSIGN_OR_RETURN(const proto::Inode record, co_await metadata_.get_record(kRootInode, false));
  if (record.is_usage_complete()) co_return Status();
  // An inode may exist only in a log from before the upgrade, until a poll has awaited its recovery.
  CO_RETURN_IF_ERROR(co_await list_accounts(std::nullopt, 0));
  std::vector<InodeId> ids;
  for (const auto& [id, keys] : co_await storage::list_object_blocks(context_.blocks)) {
    if (is_inode_id(id)) ids.push_back(id);
  }
  Status status;
  co_await storage::run_for_each_index(
      context_.runtime, ids.size(), kConcurrentChargeCount, [&](size_t index) -> Task<> {
        const Status inode_status = co_await run_with_reservation(
            context_, std::bind_front(&QuotaAdmin::charge_inode, this, ids[index]));
        status.Update(inode_status);
        ++visited_count;
      });
  if (!status.ok()) co_return status;
  CO_ASSIGN_OR_RETURN(LockedInode root, co_await owner_.take_over_live(kRootInode));
  root.record.set_is_usage_complete(true);
  InodeChange change;
  change.update(root);
  co_return co_await owner_.commit(std::move(change), root);
}

Task<Status> QuotaAdmin::charge_inode(InodeId id, GrowthReservation& reservation) {
  CO_ASSIGN_OR_RETURN(LockedInodes locked, co_await owner_.take_over({id}));
  LockedInode& inode = locked.at(id);
  InodeChange change{.reservation = &reservation};
  if (inode.is_live() && !inode.record.is_charged()) change.update(inode);
  co_return co_await owner_.apply(std::move(change));
}

}  // namespace gyrefs::fs
