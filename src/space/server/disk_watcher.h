#pragma once

#include "cluster/membership.h"

namespace gyrefs::space {

// The leader's record of the changes of the disks in the cluster view.
class DiskWatcher {
 public:
  DiskWatcher(const Environment& environment, cluster::Membership& membership);

  // Returns true if this leader has seen `disk` down for at least `duration`, without a restart.
  bool is_down_for(DiskId disk, Duration duration) const;
  // Increases with each change of the disk table or of a DiskState.
  uint64_t get_change_count() const { return change_count_; }
  Condition& get_change_condition() { return changed_; }

 private:
  Task<> watch_view();

  Runtime& runtime_;
  cluster::Membership& membership_;
  std::map<DiskId, TimePoint> down_times_;
  uint64_t change_count_ = 0;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
