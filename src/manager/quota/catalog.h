#pragma once

#include <set>

#include "fs/node_context.h"
#include "fs/quota/charge.h"
#include "proto/quota.pb.h"
#include "storage/object_inspection.h"

namespace gyrefs::manager {

using fs::Account;
using fs::Usage;
using fs::UsageTable;
using LimitTable = std::map<Account, proto::QuotaLimits>;

// The contents of the object kCatalogObject. See docs/disk-format.md.
struct CatalogContents {
  static CatalogContents parse(const std::string& header, const std::vector<storage::ObjectEntry>& entries);

  // The sums of the usage totals of all retired members.
  UsageTable base_usage;
  // Those of them whose logs may still exist.
  std::set<Incarnation> retired_members;
  LimitTable limits;
  // These three are as in proto::CatalogHeader.
  Incarnation retiring_member = kNoIncarnation;
  uint64_t retired_account_count = 0;
  std::vector<uint64_t> recent_request_ids;
  // The empty key stands for the header.
  std::vector<std::string> malformed_keys;
};

// The leader's catalog. It is small, so all of it stays in memory.
class Catalog {
 public:
  explicit Catalog(const fs::NodeContext& context, storage::ObjectStore& objects)
      : context_(context), objects_(objects) {}

  // Every earlier leader's metadata log is replayed. Drops and reports what is unreadable.
  Task<> open();
  // Returns the state after the last applied transaction.
  const CatalogContents& get_contents() const { return contents_; }
  // Also true for an incarnation that has been removed from the view.
  bool is_retired(Incarnation member) const;
  // Returns once the object has the retirement of `member`.
  Task<> wait_for_retirement(Incarnation member);

  // These return once the object has the change, because a manager's log is never the only copy of one.

  // Adds the totals of members that are not retired yet, exactly once, and marks them as retired.
  Task<> retire_members(std::map<Incarnation, std::optional<UsageTable>> totals);
  // Replaces the limits of the accounts of `changes`. Those without any limit are erased.
  Task<> store_limits(LimitTable changes, uint64_t request_id = 0);
  // Replaces the blocks that have been damaged since open.
  Task<> rewrite();

 private:
  // Stores the difference between `contents_` and `contents`, and then replaces the former. The caller holds
  // `mutex_`.
  Task<> commit(CatalogContents contents, bool rewrites_all = false, bool may_overdraw = true);
  // For totals that exceed one transaction. The caller holds `mutex_`.
  Task<> retire_in_steps(Incarnation member, const UsageTable& totals, size_t step_count);
  Task<Result<std::vector<storage::ObjectEntry>>> read_entries();
  Task<> report_damage();

  fs::NodeContext context_;
  storage::ObjectStore& objects_;
  storage::Object* object_ = nullptr;
  CatalogContents contents_;
  Mutex mutex_;
  Condition retirement_finished_;
};

}  // namespace gyrefs::manager
