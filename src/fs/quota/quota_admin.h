#pragma once

#include "fs/client/metadata_reader.h"
#include "fs/metanode/inode_owner.h"
#include "fs/quota/charge.h"
#include "proto/quota.pb.h"

namespace gyrefs::fs {

struct FileSystemUsage;

struct QuotaReport {
  struct Entry {
    Account account;
    Usage usage;
    proto::QuotaLimits limits;
    // Of a project: the path from the root of the file system, or empty if it is deleted or removed.
    std::string path;
    // Of a project: its scan has not finished.
    bool is_pending = false;
  };

  // False while inodes from before disk format 5 may be uncharged.
  bool is_complete = false;
  std::vector<Entry> entries;
};

struct ScanProgress {
  // Absent while the scan runs.
  std::optional<Status> result;
  uint64_t visited_count = 0;
};

// Serves the commands for quotas and projects on a node. The caller has checked the permissions.
class QuotaAdmin {
 public:
  QuotaAdmin(const NodeContext& context, MetadataReader& metadata, InodeOwner& owner)
      : context_(context), metadata_(metadata), owner_(owner), tasks_(context.tasks) {}

  // Returns once every member observes the limits. The id of a project account is the project's directory.
  Task<Status> set_quota(proto::SetQuotaRequest request);
  // Reports `accounts`, and the project of `inode` if it has one.
  Task<Result<QuotaReport>> report_accounts(InodeId inode, std::vector<Account> accounts);
  // Reports up to `max_count` of the accounts after `previous_account` that have usage or limits.
  Task<Result<QuotaReport>> list_accounts(std::optional<Account> previous_account, uint32_t max_count);
  // Reduces `usage` to the limits of the project of `inode`.
  Task<Result<FileSystemUsage>> apply_project_limits(InodeId inode, FileSystemUsage usage);

  // Runs `scan` in the background, until it ends or the incarnation does. Fails with EBUSY if another kind of
  // scan of `directory` is running on this node.
  Status start_scan(InodeId directory, proto::QuotaCommand::Scan scan);
  // Waits briefly for the end of the last scan of `directory`. Fails with ESRCH if there is none.
  Task<Result<ScanProgress>> wait_for_scan(InodeId directory);

 private:
  struct Scan {
    proto::QuotaCommand::Scan kind = proto::QuotaCommand::CHARGE_INODES;
    ScanProgress progress;
  };

  Task<Result<QuotaReport>> fetch_report(proto::QuotaReportRequest request);
  Task<Status> describe_project(QuotaReport::Entry& entry);
  Task<Result<std::string>> find_name(InodeId directory, InodeId inode);
  Task<> run_scan(InodeId directory, Scan& scan);
  Task<Status> remove_project(InodeId directory, uint64_t& visited_count);
  Task<Status> charge_all_inodes(uint64_t& visited_count);
  Task<Status> charge_inode(InodeId id, GrowthReservation& reservation);

  NodeContext context_;
  MetadataReader& metadata_;
  InodeOwner& owner_;
  std::map<InodeId, Scan> scans_;
  Condition scan_finished_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
