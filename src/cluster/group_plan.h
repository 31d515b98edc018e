#pragma once

#include "base/result.h"
#include "cluster/cluster_view.h"

// The rules for which replicas of the placement groups move, and where.
namespace gyrefs::cluster {

struct MoveProposal {
  uint32_t group = 0;
  uint32_t slot = 0;
  // The disks that may take the replica, the least loaded first.
  std::vector<DiskId> targets;
  // False if the move only balances the load.
  bool is_required = false;
};

// True if the replicas on `disk` must move: it is draining, data-only, or must be rebuilt elsewhere.
bool must_evacuate_disk(const Config& config, const ClusterView& view, DiskId disk);
bool can_receive_replica(const ClusterView& view, DiskId disk);

// Returns a proposal for each group that has no move in progress and needs one, the required ones first. A
// switched move whose target has failed for good counts as none.
std::vector<MoveProposal> propose_moves(const Config& config, const ClusterView& view);
// True if the groups are too few to give each disk a replica and an even load, and none is moving.
bool should_split_groups(const ClusterView& view);

// Fails with ENOSPC unless the other disks form enough failure groups for the replicas on `disk`.
Status check_replica_targets(const Config& config, const DiskTable& table, DiskId disk);

}  // namespace gyrefs::cluster
