#pragma once

#include <set>

#include "cluster/cluster_view.h"

namespace gyrefs::cluster {

constexpr size_t kTokenShardCount = 16;

// Gives each shard that has no active server to the active manager with the fewest shards, in view.epoch.
// Of several active members with one name, only the newest is a candidate. The managers in `avoided_names`
// get shards only if there is no other, and the leader only if there are fewer than two others.
void assign_token_shards(ClusterView& view, const std::set<std::string>& avoided_names = {});

}  // namespace gyrefs::cluster
