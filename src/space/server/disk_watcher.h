#pragma once

#include "cluster/membership.h"

namespace gyrefs::space {

// The leader's record of the changes of the disks in the cluster view.
class DiskWatcher {
 public:
  DiskWatcher(const Environment& environment, cluster::Membership& membership);

  // Increases with each change of the disk table or of a DiskState, apart from its write counter.
  uint64_t get_change_count() const { return change_count_; }
  Condition& get_change_condition() { return changed_; }

 private:
  Task<> watch_view();

  cluster::Membership& membership_;

  uint64_t change_count_ = 0;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
