#pragma once

#include "cluster/membership.h"
#include "space/mover/copy_step.h"

namespace gyrefs::space {

// Sends the leader's CopySteps to block servers. It bounds the steps that one server executes, and the steps
// whose first shard is on one disk.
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
    size_t executed_step_count = 0;
    // Most sectors of its last verification were invalid.
    bool is_being_rebuilt = false;
  };

  std::vector<DiskId> list_candidates(const CopyStep& step, const Executors& tried_executors);
  // Returns the disk of a step that verifies one shard.
  static std::optional<DiskId> get_verified_disk(const CopyStep& step);

  Environment environment_;
  cluster::Membership& membership_;
  std::map<DiskId, DiskLoad> loads_;
  Condition step_finished_;
};

// Returns the lowest index in `shards`, which is not empty.
inline size_t get_first_shard(ShardSet shards) { return std::countr_zero(shards.to_ullong()); }

}  // namespace gyrefs::space
