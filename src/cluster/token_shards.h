#pragma once

#include "cluster/cluster_view.h"

namespace gyrefs::cluster {

constexpr size_t kTokenShardCount = 16;

// Gives each shard that has no active server to the active manager with the fewest shards, in view.epoch.
// Of several active members with one name, only the newest is a candidate.
void assign_token_shards(ClusterView& view);

}  // namespace gyrefs::cluster
