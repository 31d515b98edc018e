#pragma once

#include <array>
#include <functional>
#include <map>

#include "block/versioned_store.h"
#include "runtime/environment.h"
#include "space/client/space_demand.h"

namespace gyrefs::fs {

// Reserves the metadata space of a call before the call takes effect, so that its flush, its checkpoint and
// its replay fit (I11). The methods fail with ENOSPC, wait while an area is congested, and are called without
// a pin (I6).
class MetadataAdmission {
 public:
  // `reclaim_space` completes the removals of this node. It may be cancelled.
  MetadataAdmission(const Environment& environment, block::VersionedStore& blocks, Incarnation owner,
                    std::function<Task<>()> reclaim_space)
      : environment_(environment), blocks_(blocks), owner_(owner), reclaim_space_(std::move(reclaim_space)) {}

  // For write records of `inode` whose mappings have `byte_count` bytes, with their inline data. The caller
  // keeps the result until the metanode has applied them. If an area is too full for `use` and `check`
  // returns true, the reservation is one for kPreallocatedWrite.
  Task<Result<block::MetadataReservation>> reserve_for_write(block::MetadataUse use, InodeId inode,
                                                             uint64_t byte_count,
                                                             space::PreallocationCheck check = {});
  // For one or two entries with `byte_count` bytes in total in `inode`, and, unless `new_inode` is 0, a new
  // inode with a symlink target of `target_size` bytes. The caller keeps the result until it has applied
  // them.
  Task<Result<block::MetadataReservation>> reserve_for_entries(InodeId inode, uint64_t byte_count,
                                                               InodeId new_inode = 0,
                                                               uint64_t target_size = 0);
  // For versions and larger headers, with the added bytes of each object in `growth`.
  Task<Result<block::MetadataReservation>> reserve_for_objects(const std::map<InodeId, uint64_t>& growth);
  // Returns true if an area has reached the last level that any call may fill.
  bool is_exhausted() const { return !blocks_.try_reserve_space(block::MetadataUse::kCompaction, {}); }
  // Returns at once unless is_exhausted. Then waits while that is temporary, or fails with ENOSPC.
  Task<Status> wait_while_exhausted();

 private:
  using Demands = absl::InlinedVector<block::SpaceDemand, 3>;

  Task<Result<block::MetadataReservation>> reserve_space(block::MetadataUse use, Demands demands,
                                                         space::PreallocationCheck check = {});
  Task<bool> reclaim_space();

  Environment environment_;
  block::VersionedStore& blocks_;
  Incarnation owner_;
  std::function<Task<>()> reclaim_space_;
  // For each use that can fail: since when every reservation has met a full area.
  std::array<std::optional<TimePoint>, static_cast<size_t>(block::MetadataUse::kTransaction)> full_times_;
};

}  // namespace gyrefs::fs
