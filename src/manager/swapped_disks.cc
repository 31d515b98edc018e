#include "manager/swapped_disks.h"

#include "base/timeouts.h"
#include "cluster/peer_monitor.h"
#include "runtime/combinators.h"
#include "storage/object_blocks.h"

namespace gyrefs::manager {
namespace {

Task<bool> is_region_table_lost(block::VersionedStore& blocks) {
  // This key is always absent. A read of the root block can need space that only the recovery frees.
  const block::BlockKey probe_key{block::KeySpace::kObject, kRegionTableObject, kInfinity - 1};
  if ((co_await blocks.read(probe_key)).total_loss_count == 0) co_return false;
  const storage::ObjectRoot root = co_await storage::read_object_root(blocks, kRegionTableObject);
  co_return !root.header.has_value();
}

// Returns true if a replica set has lost every complete replica, and that is not acknowledged.
Task<bool> has_total_loss(block::VersionedStore& blocks, size_t set_count) {
  // Consecutive owners of logs have consecutive sets. These owners are above every incarnation.
  constexpr uint64_t kFirstProbeOwner = uint64_t{1} << 40;
  for (size_t index = 0; index < set_count; ++index) {
    const block::BlockKey probe_key{block::KeySpace::kWriteLog, kFirstProbeOwner + index, 0};
    if ((co_await blocks.read(probe_key)).total_loss_count != 0) co_return true;
  }
  co_return false;
}

// If the leader must wait for a node, returns only once no replica set reports a total loss.
Task<Status> check_metadata(const fs::NodeContext& context) {
  const cluster::ClusterView& view = context.membership.get_view();
  const bool has_node = std::ranges::any_of(
      view.members, [](const auto& entry) { return entry.second.role == cluster::MemberRole::kNode; });
  const bool is_table_lost = co_await is_region_table_lost(context.blocks);
  if (!is_table_lost) {
    if (!has_node) co_return Status();
    if (!co_await has_total_loss(context.blocks, view.disk_table.groups.size())) co_return Status();
  }
  context.logger.error(
      "{} is lost; if disks were swapped by mistake, stop every manager and block server, and put them back "
      "before any mount, fsck or acknowledge-metadata-loss. Each of these makes the loss final, and recovery "
      "and rebuilds wait for one",
      is_table_lost ? "the region table" : "a replica set");
  do {
    co_await context.runtime.sleep_for(context.config.lease_duration);
  } while (co_await has_total_loss(context.blocks, view.disk_table.groups.size()));
  co_return Status();
}

// A node that died with the previous leader stays active until its lease ends, so the view is not sufficient.
Task<Status> wait_for_responsive_node(const fs::NodeContext& context) {
  const LeaseTiming timing(context.config);
  const cluster::ClusterView& view = context.membership.get_view();
  const auto is_active_node = [](const auto& entry) {
    const cluster::Member& member = entry.second;
    return member.role == cluster::MemberRole::kNode && member.state == cluster::MemberState::kActive;
  };
  for (;; co_await context.runtime.sleep_for(timing.retry_interval)) {
    const auto node = std::find_if(view.members.rbegin(), view.members.rend(), is_active_node);
    if (node == view.members.rend()) continue;
    const auto reply = co_await cluster::probe_member(context.membership.get_rpc_client(), view, node->first,
                                                      {}, timing.probe_timeout);
    if (reply.ok()) co_return Status();
  }
}

}  // namespace

Task<> wait_while_disks_may_be_swapped(const fs::NodeContext& context) {
  // Only the first leader has no expelled predecessor, and nothing to recover. A restored record may lack
  // them.
  const auto is_active = [](const auto& entry) {
    return entry.second.state == cluster::MemberState::kActive;
  };
  const cluster::ClusterView& view = context.membership.get_view();
  if (!view.damage.needs_repair && std::ranges::all_of(view.members, is_active)) co_return;
  (co_await run_until_first(context.runtime, check_metadata(context), wait_for_responsive_node(context)))
      .IgnoreError();
}

}  // namespace gyrefs::manager
