#pragma once

#include "space/mover/mover_context.h"

namespace gyrefs::space {

// Recovers the capacity that narrowed and sparse regions cost. It packs the live bytes of each into a new
// layout with the full shape of its class, its target.
//
// The space of a target is held from the creation of a narrowed region if it fits, so writers cannot take
// what the copy needs. A failed copy, or a region that stays open, releases it and tries again later.
class RegionCompactor {
 public:
  explicit RegionCompactor(const MoverContext& context);

  // Schedules the narrowed `region`. Returns true if the space of its target is held.
  bool add_narrowed_region(const RegionHandle& region);
  // Makes space for a write of `owner` that waits: ends the delays, and releases the targets that it blocks.
  void serve_waiting_writer(Incarnation owner);
  // Returns true if space will become available within a bounded time.
  bool is_recovering_space() const { return hold_count_ > 0 || jobs_.get_count() > 0; }

 private:
  struct Candidate {
    RegionHandle region;
    TimePoint due_time;
    // The live bytes when due_time was set.
    uint64_t live_bytes = 0;
    bool has_failed = false;
    // If the region is still open then, its hold is released.
    TimePoint closure_deadline = TimePoint::max();
    std::optional<SpaceHold> hold{};
  };

  Task<> run_passes();
  void request_pass();
  // Adds regions of `index` from `cursor` on, which wraps around, while there is room for candidates.
  Task<> load_candidates(RegionIndex index, uint64_t region_count, RegionId& cursor);
  Candidate& add_candidate(const RegionHandle& region);
  // Ends the delay of all regions, except after a failure.
  void end_delays();
  void postpone_candidate(Candidate& candidate);
  Task<> close_due_regions();
  // Returns false if the region needs no further attempt.
  bool visit_candidate(Candidate& candidate);
  Task<> compact_region(RegionId id, std::unique_ptr<RegionMove> move);

  // Returns the disks and the row count for `size` bytes of `region`, unless disks that are down would narrow
  // it.
  std::optional<RegionLayout> place_target(const Region& region, uint64_t size) const;
  // Returns true if `target` takes less space than `region`, or restores the parity of its class.
  bool is_improvement(const Region& region, const RegionLayout& target) const;
  bool hold_target_space(Candidate& candidate);
  // Tries that for a bounded number of the closed candidates that have no hold and have not failed.
  void hold_further_targets(bool includes_sparse_regions);
  void release_hold(Candidate& candidate);

  MoverContext context_;
  std::map<RegionId, Candidate> candidates_;
  size_t hold_count_ = 0;
  bool is_pass_requested_ = false;
  Condition pass_requested_;
  JobGroup jobs_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
