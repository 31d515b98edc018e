#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "space/extent.h"
#include "storage/object_store.h"

namespace gyrefs::space {

// The new regions and copy targets of the region table that depend on changes which may not be durable yet.
// It serves only the assertions of I3 and I10, and asks the log, not RegionTable::commit, what is durable.
class ChangeHistory {
 public:
  // The changes of one transaction.
  struct Changes {
    // The lowest id of the created regions.
    RegionId first_region = kInfinity;
    std::vector<std::pair<DiskId, Range>> copy_targets;
    storage::LogPosition position = kInfinity;
  };

  explicit ChangeHistory(const storage::Object& table_object) : object_(table_object) {}

  void record_region(RegionId id) { unlogged_.first_region = std::min(unlogged_.first_region, id); }
  void record_copy_target(DiskId disk, Range sectors) { unlogged_.copy_targets.emplace_back(disk, sectors); }
  // Returns the changes for the next transaction, which are passed to record_logged once it is applied.
  Changes take_unlogged() { return std::exchange(unlogged_, {}); }
  void record_logged(Changes changes);

  bool is_region_durable(RegionId id) const;
  // Returns true if the changes that preceded the selection of `sectors` as a copy target are durable.
  bool is_copy_target_durable(DiskId disk, Range sectors) const;

 private:
  bool has_undurable_changes(absl::FunctionRef<bool(const Changes&)> predicate) const;

  const storage::Object& object_;
  Changes unlogged_;
  // In log order.
  std::deque<Changes> logged_;
};

}  // namespace gyrefs::space
