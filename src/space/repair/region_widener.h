#pragma once

#include "space/region_placement.h"
#include "space/repair/region_copier.h"

namespace gyrefs::space {

// Restores the capacity that narrowed regions cost, by copying each to a wider stripe, its target.
//
// A target is pinned from the creation of its region if it fits, so writers cannot take the space that
// the copy needs. A failed copy, or a region that stays open, gives its target up and tries again later.
class RegionWidener {
 public:
  RegionWidener(const Environment& environment, cluster::Membership& membership, RegionTable& table,
                const RegionPlacement& placement);

  // Schedules the narrowed region `id`. Returns true if it has a target.
  bool add_region(RegionId id);
  // While this holds, regions are widened without a delay, and none should be narrowed by choice.
  bool is_short_of_space() const;
  // Makes space for a write of `owner` that waits: ends the delays, and gives up the targets that it blocks.
  void serve_waiting_writer(Incarnation owner);
  // Returns true if a target is pinned, so that space will become available within a bounded time.
  bool has_targets() const { return target_count_ > 0; }
  uint64_t get_widened_count() const { return widened_count_; }

 private:
  struct Candidate {
    TimePoint due_time;
    bool has_failed = false;
    // If the region is still open then, it gives its target up.
    TimePoint closure_deadline = TimePoint::max();
    std::optional<RegionTarget> target{};
  };

  // Ends the delay of all regions, except after a failure.
  void expedite();
  Task<> run_passes();
  Task<> close_due_regions();
  // Returns true if the region needs no further attempt.
  Task<bool> process_candidate(RegionId id, Candidate& candidate);
  // Returns true if the region has the layout of `target` now, or is deleted.
  Task<bool> widen_region(RegionTarget target);
  bool is_target_intact(const RegionLayout& layout) const;
  bool pin_target(const Region& region, Candidate& candidate);
  // Returns the target, whose sectors the caller unpins.
  RegionTarget take_target(Candidate& candidate);
  void unpin_target(Candidate& candidate);
  DiskMask get_target_disks() const;

  Environment environment_;
  cluster::Membership& membership_;
  RegionTable& table_;
  const RegionPlacement& placement_;
  block::BlockClient blocks_;
  DiskObserver health_;
  RegionCopier copier_;
  // Only run_passes erases entries.
  std::map<RegionId, Candidate> candidates_;
  size_t target_count_ = 0;
  uint64_t widened_count_ = 0;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
