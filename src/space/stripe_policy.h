#pragma once

#include "space/group_space.h"

namespace gyrefs::space {

// The most data shards of the narrow class, and of every class in a cluster that is too small for wider
// stripes.
constexpr uint32_t kNarrowDataShardCount = 4;

// The shape of each stripe class, which follows from the active disks, whether or not they are up.
// docs/internals/stripes.md has the rules.
class StripePolicy {
 public:
  // Both arguments outlive the policy, which follows the changes of `disks`.
  StripePolicy(const Config& config, const DiskTable& disks,
               std::optional<DiskId> excluded_disk = std::nullopt)
      : config_(config), disks_(disks), excluded_disk_(excluded_disk) {}

  StripeShape get_full_shape(StripeClass stripe_class) const;
  // Returns the full shape, or a narrower one if `space` has too few disks for it.
  StripeShape fit_shape(StripeClass stripe_class, const GroupSpace& space) const;
  // Returns the data sectors that fit into `space` in stripes of `stripe_class`.
  uint64_t count_data_sectors(StripeClass stripe_class, GroupSpace space) const;

  // Of several classes with the same shape, these two return the widest one.
  StripeClass select_class_for_write(uint64_t size) const;
  // Returns the narrowest class with at least `data_shard_count` data shards, or else the widest one.
  StripeClass find_class(uint32_t data_shard_count) const;

 private:
  using Shapes = std::array<StripeShape, kStripeClasses.size()>;

  Shapes compute_shapes() const;
  // Returns the stripe with fault_tolerance parity shards and up to kNarrowDataShardCount data shards.
  StripeShape get_base_shape(const GroupSpace& space) const;
  // Returns the stripe with additional parity that stores the most data, and leaves disks for its repair.
  StripeShape find_best_shape(const GroupSpace& space, uint32_t max_data_shard_count) const;

  const Config& config_;
  const DiskTable& disks_;
  const std::optional<DiskId> excluded_disk_;
  // Derived from the disk table of shapes_epoch_.
  mutable Shapes shapes_;
  mutable std::optional<Epoch> shapes_epoch_;
};

}  // namespace gyrefs::space
