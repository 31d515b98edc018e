#include "cluster/token_shards.h"

#include <algorithm>

namespace gyrefs::cluster {

void assign_token_shards(ClusterView& view, const std::set<std::string>& avoided_names) {
  view.token_shards.resize(kTokenShardCount);
  std::map<std::string_view, Incarnation> manager_by_name;
  for (const auto& [incarnation, member] : view.members) {
    if (member.role == MemberRole::kManager && member.state == MemberState::kActive) {
      manager_by_name[member.name] = incarnation;
    }
  }
  const auto is_avoided = [&](const auto& entry) { return avoided_names.contains(std::string(entry.first)); };
  if (!std::ranges::all_of(manager_by_name, is_avoided)) std::erase_if(manager_by_name, is_avoided);
  // The leader is the busiest manager, and its replacement takes longest.
  if (manager_by_name.size() > 2)
    std::erase_if(manager_by_name, [&](const auto& entry) { return entry.second == view.leader; });
  const auto count_shards = [&view](const auto& entry) {
    return std::ranges::count(view.token_shards, entry.second, &TokenShard::server);
  };
  for (TokenShard& shard : view.token_shards) {
    if (view.find_active_member(shard.server) != nullptr) continue;
    const auto manager = std::ranges::min_element(manager_by_name, {}, count_shards);
    const Incarnation server = manager == manager_by_name.end() ? kNoIncarnation : manager->second;
    if (server != shard.server) shard = {server, view.epoch};
  }
}

}  // namespace gyrefs::cluster
