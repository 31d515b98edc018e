#pragma once

#include "space/mover/job_group.h"
#include "space/mover/region_mover.h"
#include "space/region_placement.h"
#include "space/server/disk_watcher.h"

namespace gyrefs::space {

// The number of region ids that the data mover takes from an index at once.
constexpr size_t kRegionPageSize = 256;
// With less of the capacity free, the cluster is short of space.
constexpr double kLowFreeFraction = 0.25;

// What the parts of the DataMover share. Copied freely; the referents outlive the copies.
struct MoverContext {
  Environment environment;
  cluster::Membership& membership;
  const DiskTopology& topology;
  RegionTable& table;
  SpaceLedger& ledger;
  const RegionPlacement& placement;
  ShardAllocator& allocator;
  DiskWatcher& disk_watcher;
  RegionMover& mover;

  const cluster::ClusterView& get_view() const { return membership.get_view(); }
  TimePoint get_time() const { return environment.runtime.get_time(); }
  bool is_draining(DiskId disk) const {
    return get_view().disk_table.entries[disk].phase == DiskPhase::kDraining;
  }
  // Returns the balance of the usable disks, relative to the capacity.
  double compute_free_fraction() const;
  // While this holds, widening and rebalancing have no delay, and no region should be narrowed by choice.
  bool is_short_of_space() const { return compute_free_fraction() < kLowFreeFraction; }
  // Returns the disks that may receive the shards of a move.
  DiskMask get_target_disks() const;
  // Returns those without RegionMover::list_unwritable_targets, if enough failure groups remain.
  DiskMask get_compaction_disks() const;
  // Both call the RegionPlacement, with the disks to which a move has failed only if the others do not
  // suffice.
  std::optional<Shard> place_moved_shard(const Region& region, size_t shard_index, DiskMask disks) const;
  std::optional<RegionLayout> place_packed_copy(const Region& region, DiskMask disks, uint64_t size) const;
  // Returns nullptr if the region is deleted or its record is unreadable.
  Task<RegionHandle> find_region(RegionId id) const;
  // Moves one shard of the closed `region` to the best of `disks`. Returns false if none fits or the copy
  // fails.
  Task<bool> move_shard(RegionHandle region, size_t shard_index, DiskMask disks) const;
  // Returns those of `disks` that have no space for a shard of `region` in the stripe that the others allow.
  std::vector<DiskId> list_full_disks(const Region& region, DiskMask disks) const;
  // Returns a packed layout for `region` without `removed_disk`, if the other active disks have too few
  // failure groups for its present stripe, and space for that of its class. Full disks do not count if the
  // ledger needs narrow stripes.
  std::optional<RegionLayout> place_narrower_layout(const Region& region, DiskId removed_disk) const;
  // Begins a move of the closed `region` to `target`, which has a packing.
  std::unique_ptr<RegionMove> begin_packing(const RegionHandle& region, RegionLayout target) const;
  // Executes such a move. Returns false if the copy fails.
  Task<bool> execute_packing(std::unique_ptr<RegionMove> move) const;
  // A failure is permanent, and every later request reports it.
  Task<> commit_table() const { (co_await table.commit()).IgnoreError(); }
};

// Returns the live bytes, with some dead ones if their list is too long. Returns null if even the list of the
// live rows is.
std::shared_ptr<const PackedRanges> pack_live_bytes(const Region& region);

// Returns the index of the shard of `layout` on `disk`.
std::optional<size_t> find_shard_index(const RegionLayout& layout, DiskId disk);

}  // namespace gyrefs::space
