#pragma once

#include <optional>

#include "cluster/cluster_view.h"
#include "space/stripe_policy.h"

namespace gyrefs::space {

// Indexed by DiskId.
using DiskMask = std::vector<bool>;

// The failure groups of the leader's view, and the stripe shapes that subsets of its disks allow.
class DiskTopology {
 public:
  DiskTopology(const Config& config, const cluster::ClusterView& view) : config_(config), view_(view) {}

  const FailureGroups& get_groups() const;
  bool is_active(DiskId disk) const { return view_.disk_table.entries[disk].phase == DiskPhase::kActive; }
  // Returns the disks that are active, up and not in `excluded_disks`.
  DiskMask get_usable_disks(const std::vector<DiskId>& excluded_disks) const;
  // Returns true if `disks` span the failure groups of the narrowest stripe.
  bool has_enough_groups(const DiskMask& disks) const;
  // Returns the stripe of `stripe_class` on `disks`, whether or not they have space.
  StripeShape get_shape(StripeClass stripe_class, const DiskMask& disks) const;
  // The same for all active disks, whether or not they are up.
  StripeShape get_full_shape(StripeClass stripe_class,
                             std::optional<DiskId> excluded_disk = std::nullopt) const;
  // Returns true if the active ones of `disks` are enough for a stripe of `shape`.
  bool has_disks_for(StripeShape shape, const DiskMask& disks) const;
  // Returns the data sectors of the wide class that fit into `count_sectors` sectors of each active disk.
  uint64_t count_data_sectors(absl::FunctionRef<uint64_t(DiskId)> count_sectors,
                              std::optional<DiskId> excluded_disk = std::nullopt) const;
  // Returns the part of those data sectors that fits only into stripes below the full width.
  uint64_t count_narrow_data_sectors(absl::FunctionRef<uint64_t(DiskId)> count_sectors,
                                     DiskId excluded_disk) const;

 private:
  const StripePolicy& get_policy(std::optional<DiskId> excluded_disk = std::nullopt) const;
  // Counts only the active disks.
  GroupSpace measure_space(absl::FunctionRef<uint64_t(DiskId)> count_sectors) const;

  const Config& config_;
  const cluster::ClusterView& view_;
  // By excluded disk.
  mutable std::map<std::optional<DiskId>, StripePolicy> policies_;
  // Derived from the disk table of groups_epoch_.
  mutable FailureGroups groups_;
  mutable Epoch groups_epoch_ = 0;
};

}  // namespace gyrefs::space
