#pragma once

#include "cluster/membership.h"
#include "space/mover/copy_step.h"

namespace gyrefs::space {

// Sends the leader's CopySteps to block servers. It counts the shard transfers in flight on each server, and
// chooses the sources and the executor of a step among those with the fewest.
class StepDispatcher {
 public:
  // The disks that have been tried for a step.
  using Executors = std::vector<DiskId>;

  StepDispatcher(const Environment& environment, cluster::Membership& membership)
      : environment_(environment), membership_(membership) {}

  // Waits until `disk`, which holds the first of a step's shards, can take another step.
  Task<Semaphore::Permit> acquire_destination(DiskId disk);
  // Executes `step` on a disk of its layouts, if possible one that is not in `tried_executors`, and adds it.
  // Returns nullopt if no block server answers.
  Task<std::optional<CopyOutcome>> execute_step(CopyStep step, Executors& tried_executors);

 private:
  struct DiskLoad {
    Semaphore destination_slots{8};
    size_t transfer_count = 0;
    // Most sectors of its last verification were invalid.
    bool is_being_rebuilt = false;
  };

  // Returns up to k readable shards from which `step` can decode its rows.
  ShardSet select_sources(const CopyStep& step);
  // Returns the disks that `step` is expected to read or write, and that are up.
  std::vector<DiskId> list_participants(const CopyStep& step);
  std::optional<DiskId> select_executor(const CopyStep& step, const std::vector<DiskId>& participants,
                                        const Executors& tried_executors);
  bool is_up(DiskId disk) const { return membership_.get_view().disks[disk].is_up(); }

  Environment environment_;
  cluster::Membership& membership_;
  std::map<DiskId, DiskLoad> loads_;
};

// Returns the lowest index in `shards`, which is not empty.
inline size_t get_first_shard(ShardSet shards) { return std::countr_zero(shards.to_ullong()); }

}  // namespace gyrefs::space
