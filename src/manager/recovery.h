#pragma once

#include <set>

#include "cluster/cluster_manager.h"
#include "fs/node_instance.h"

namespace gyrefs::manager {

// Takes fenced members through the remaining steps of recovery, on the leader. Each step is recorded in the
// cluster record, and a successor repeats the step that was in progress (I12).
class Recovery {
 public:
  // Every earlier leader is fenced.
  Recovery(fs::NodeInstance& node, cluster::ClusterManager& manager);

 private:
  using Members = std::vector<Incarnation>;

  Task<> dispatch_members();
  Task<> replay_metadata(Members members);
  Task<> replay_writes(Members members);
  Task<> retire_logs(Members members);
  Task<Status> replay_member_metadata(Incarnation member, Epoch epoch);
  Task<Status> replay_member_writes(Incarnation member, Epoch epoch);
  // Runs `step` for each member, until it has succeeded, and then advances the member to `state`.
  Task<> run_step(Members members, Task<Status> (Recovery::*step)(Incarnation, Epoch),
                  cluster::MemberState state, std::string_view description);

  fs::NodeInstance& node_;
  const fs::NodeContext& context_;
  cluster::ClusterManager& manager_;
  Incarnation self_;
  // The state from which each member's latest step started.
  std::map<Incarnation, cluster::MemberState> dispatched_states_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::manager
