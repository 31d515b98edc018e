#pragma once

#include <set>

#include "space/region_table_format.h"
#include "space/server/table_object.h"

namespace gyrefs::space {

// The pending trims in the region table. Each is stored in the transaction that drops its rows.
class TrimQueue {
 public:
  explicit TrimQueue(TableObject& object) : object_(object) {}

  void add_trim(const PendingTrim& trim);
  void remove_trim(const PendingTrim& trim);
  // The trim is not listed until resume_trim, or until another leader starts.
  void add_suspended_trim(const PendingTrim& trim);
  void resume_trim(const PendingTrim& trim);

  // Returns up to `max_count` trims of `disk` above `after`, in ascending order. Fewer means that there were
  // no others.
  Task<Result<std::vector<PendingTrim>>> list_trims(DiskId disk, std::optional<PendingTrim> after,
                                                    size_t max_count);
  // Increases whenever list_trims may return a further trim of `disk`. Not 0, because of earlier leaders.
  uint64_t get_addition_count(DiskId disk) const { return addition_counts_[disk]; }
  Condition& get_addition_condition() { return trim_added_; }

 private:
  void record_addition(DiskId disk);

  TableObject& object_;
  std::set<PendingTrim> suspended_trims_;
  std::vector<uint64_t> addition_counts_ = std::vector<uint64_t>(kMaxDiskCount, 1);
  Condition trim_added_;
};

}  // namespace gyrefs::space
