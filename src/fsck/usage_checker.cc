#include "fsck/usage_checker.h"

#include <fmt/format.h>

#include "fs/quota/quota_client.h"

namespace gyrefs::fsck {

Task<Status> check_usage(const fs::NodeContext& context, Findings& findings) {
  proto::QuotaReportRequest request;
  request.set_max_count(UINT32_MAX);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await fs::call_leader_service<proto::QuotaReportReply>(context, request));
  fs::UsageTable charges;
  for (const auto& [id, inode] : findings.inodes)
    fs::InodeAccounts::from_record(inode.record).add_usage(fs::get_charge(inode.record), charges);
  fs::UsageTable& corrections = findings.usage_corrections = charges;
  for (const proto::QuotaReportReply::Entry& entry : reply.entries())
    corrections.add(storage::parse_account(entry.usage()), -storage::parse_usage(entry.usage()));
  for (const auto& [account, correction] : corrections.get_entries()) {
    const fs::Usage charge = charges.get_usage(account);
    const fs::Usage usage = charge + -correction;
    findings.report.problems.push_back(
        fmt::format("{} {}: the usage is {} bytes and {} inodes, but its files have {} bytes and {} inodes",
                    storage::kAccountKindNames.at(static_cast<size_t>(account.kind)), account.id,
                    usage.byte_count, usage.inode_count, charge.byte_count, charge.inode_count));
  }
  co_return Status();
}

}  // namespace gyrefs::fsck
