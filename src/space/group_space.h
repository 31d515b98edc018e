#pragma once

#include <absl/functional/function_ref.h>

#include "base/disk_table.h"
#include "space/stripe_shape.h"

namespace gyrefs::space {

// The disks of each failure group.
using FailureGroups = std::vector<std::vector<DiskId>>;

FailureGroups list_failure_groups(const DiskTable& disks);

// A number of sectors on each disk, and the stripes that fit into them.
class GroupSpace {
 public:
  // Ignores the disks for which `count_sectors` returns 0.
  GroupSpace(const FailureGroups& groups, uint32_t fault_tolerance,
             absl::FunctionRef<uint64_t(DiskId)> count_sectors);

  // Returns the most shards that a stripe with the parity of `shape` can have.
  size_t get_max_width(StripeShape shape) const { return get_slots(shape).size(); }
  // The same after the worst loss of either `group_count` failure groups or `disk_count` disks.
  size_t get_max_width_after_loss(StripeShape shape, size_t group_count, size_t disk_count) const;
  // Returns the data sectors of the most rows of `shape` that fit.
  uint64_t count_data_sectors(StripeShape shape) const;
  // Subtracts the sectors of those rows, after which `shape` does not fit.
  void subtract_rows(StripeShape shape);

 private:
  struct Group {
    void add_disk(uint64_t disk_sector_count);

    size_t disk_count = 0;
    uint64_t sector_count = 0;
    uint64_t max_disk_sector_count = 0;
  };
  // Space of which a row can take one sector: a group, or one of its two parts if it may have two shards.
  struct Slot {
    uint64_t sector_count = 0;
    size_t group_index = 0;
  };

  std::vector<Slot> get_slots(StripeShape shape) const;
  // Returns the most rows of `width` shards that fit, and keeps those `slots` that have sectors left then.
  static uint64_t fill_slots(std::vector<Slot>& slots, size_t width);

  uint32_t fault_tolerance_;
  std::vector<Group> groups_;
};

}  // namespace gyrefs::space
