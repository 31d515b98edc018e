#pragma once

#include "fs/file_system.h"
#include "fs/quota/quota_admin.h"

// The equivalents of `gyrefs project` and `gyrefs quota set`.
namespace gyrefs {

inline Task<Status> run_scan(fs::FileSystem& file_system, InodeId directory, proto::QuotaCommand::Scan scan) {
  CO_RETURN_IF_ERROR(file_system.get_quota_admin().start_scan(directory, scan));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto progress, co_await file_system.get_quota_admin().wait_for_scan(directory));
    if (progress.result) co_return *progress.result;
  }
}

inline Task<Status> set_hard_limits(fs::FileSystem& file_system, fs::Account account, fs::Usage limits) {
  proto::SetQuotaRequest request;
  serialize_usage(account, {}, *request.mutable_account());
  request.mutable_limits()->mutable_bytes()->set_hard(limits.byte_count);
  request.mutable_limits()->mutable_inodes()->set_hard(limits.inode_count);
  return file_system.get_quota_admin().set_quota(std::move(request));
}

}  // namespace gyrefs
