#include "manager/lost_log.h"

#include "base/timeouts.h"
#include "cluster/damage_reporting.h"
#include "proto/token.pb.h"

namespace gyrefs::manager {
namespace {

// Adds the inodes that `member` could change. Returns false if a token server has started since its death.
Task<bool> collect_writable_inodes(const fs::NodeContext& context, Incarnation member,
                                   std::set<InodeId>& inodes) {
  const std::vector<cluster::TokenShard> token_shards = context.membership.get_view().token_shards;
  std::set<Incarnation> servers;
  for (const cluster::TokenShard& token_shard : token_shards) servers.insert(token_shard.server);
  proto::ListWritableInodesRequest request;
  request.set_holder(member);
  request.set_max_count(cluster::DamageReport::kMaxSuspectInodeCount);
  size_t complete_shard_count = 0;
  for (const Incarnation server : servers) {
    const auto reply =
        co_await context.membership.call_member<proto::ListWritableInodesReply>(server, request);
    if (!reply.ok()) co_return false;
    inodes.insert(reply->inodes().begin(), reply->inodes().end());
    complete_shard_count += reply->complete_shard_count();
  }
  co_return complete_shard_count == token_shards.size();
}

}  // namespace

Task<> record_lost_log(const fs::NodeContext& context, Incarnation member, Epoch fence_epoch) {
  const cluster::ClusterView& view = context.membership.get_view();
  context.count_event("lost_log_count");
  context.logger.error("a log of {} is damaged; run gyrefs fsck --repair", view.describe_member(member));
  cluster::DamageReport damage{.damaged_logs = {member}};
  // A manager acknowledges no change that is only in its log. A restored member has no join id, and may be a
  // node.
  const cluster::Member& owner = view.members.at(member);
  if (owner.role == cluster::MemberRole::kNode || owner.join_id == 0)
    damage.are_all_inodes_suspect = !co_await collect_writable_inodes(context, member, damage.suspect_inodes);
  const bool has_suspects = damage.are_all_inodes_suspect || !damage.suspect_inodes.empty();
  if (has_suspects && GYREFS_GUARD(suspect_inodes)) damage.suspect_epoch = fence_epoch;
  // The write log is replayed after the metadata log, and has no change of a directory.
  damage.are_directories_suspect =
      has_suspects && view.get_state(member) < cluster::MemberState::kMetadataReplayed;
  co_await cluster::update_damage_report(context.runtime, context.membership, std::move(damage));
  // Every lease that is valid afterwards came with a view that has the report.
  if (has_suspects) co_await context.runtime.sleep_for(add_drift_margin(context.config.lease_duration));
}

}  // namespace gyrefs::manager
