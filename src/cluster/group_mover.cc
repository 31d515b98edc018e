#include "cluster/group_mover.h"

#include <set>

#include "base/timeouts.h"
#include "block/disk_peer.h"
#include "block/metadata_usage.h"
#include "block/placement.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

// A move that only balances the load must leave its target this far from nearly full.
constexpr uint64_t kBalancingLevel = 36;

}  // namespace

Task<> GroupMover::run_moves() {
  const Duration interval = LeaseTiming(environment_.config).disk_table_poll_interval / 4;
  // The epoch of the last view that needed no move.
  Epoch idle_epoch = 0;
  while (true) {
    co_await environment_.runtime.sleep_for(interval);
    if (view_.epoch == idle_epoch) continue;
    const auto has_move = [](const PlacementGroup& group) { return group.move.has_value(); };
    const bool should_split = should_split_groups(view_);
    if (!should_split && std::ranges::none_of(view_.disk_table.groups, has_move) &&
        propose_moves(environment_.config, view_).empty()) {
      idle_epoch = view_.epoch;
      continue;
    }
    DiskTable table = view_.disk_table;
    if (should_split) {
      const std::vector<PlacementGroup>& groups = view_.disk_table.groups;
      table.groups.insert(table.groups.end(), groups.begin(), groups.end());
      environment_.logger.info("splitting the metadata into {} placement groups", table.groups.size());
      environment_.count_event("group_split_count");
    } else {
      std::vector<Task<>> steps;
      for (uint32_t index = 0; index < table.groups.size(); ++index) {
        if (table.groups[index].move) steps.push_back(advance_move(table, index));
      }
      co_await run_all(environment_.runtime, std::move(steps));
      if (table == view_.disk_table) co_await start_moves(table);
    }
    if (table != view_.disk_table) co_await commit_table_(std::move(table));
  }
}

Task<Result<proto::ReplicaStatusReply>> GroupMover::fetch_status(DiskId disk, uint32_t group) {
  proto::ReplicaStatusRequest request;
  request.set_replica_set(group);
  co_return co_await rpc_.call<proto::ReplicaStatusReply>(
      block::get_disk_peer(environment_, disk), request,
      {.timeout = LeaseTiming(environment_.config).probe_timeout});
}

void GroupMover::log_move(const DiskTable& table, uint32_t index, std::string_view step) const {
  const ReplicaMove& move = table.groups[index].move.value();
  environment_.logger.info("{} the move of placement group {} from {} to {}", step, index,
                           table.entries[move.source].name, table.entries[move.target].name);
}

bool GroupMover::may_drop_voter(const DiskTable& table, uint32_t index) {
  const PlacementGroup& group = table.groups[index];
  if (!group.move || !GYREFS_GUARD(voter_change_wait) ||
      index != block::Placement(environment_.config).get_set(table, block::KeySpace::kClusterRecord, 0))
    return true;
  const TimePoint now = environment_.runtime.get_time();
  const std::pair move(group.move->slot, group.slots[group.move->slot].term);
  if (std::exchange(voter_move_, move) != move) voter_move_time_ = now;
  return now >= voter_move_time_ + add_drift_margin(LeaseTiming(environment_.config).leader.duration);
}

Task<> GroupMover::advance_move(DiskTable& table, uint32_t index) {
  PlacementGroup& group = table.groups[index];
  const ReplicaMove move = group.move.value();
  ReplicaSlot& slot = group.slots[move.slot];
  if (move.is_switched) {
    if (!may_drop_voter(table, index) || !view_.disks[move.target].is_up()) co_return;
    const auto status = co_await fetch_status(move.target, index);
    if (!status.ok() || status->term() != slot.term || !status->is_caught_up()) co_return;
    log_move(table, index, "finishing");
    environment_.count_event("replica_move_count");
    group.move.reset();
    co_return;
  }
  if (can_receive_replica(view_, move.target)) {
    const auto status = co_await fetch_status(move.target, index);
    if (!status.ok()) co_return;
    if (block::get_permanent_bytes(status->usage()) <
        block::get_level_bytes(status->usage(), block::kDeallocationLevel)) {
      if (status->term() != slot.term + 1 || !status->is_copied()) co_return;
      slot = {move.target, slot.term + 1};
      group.move = {move.slot, move.source, move.target, true};
      co_return;
    }
  }
  log_move(table, index, "cancelling");
  environment_.count_event("probe_replica_move_cancelled");
  group.move.reset();
}

// Each disk takes part in one copy at a time, unless it is the source of required moves.
Task<> GroupMover::start_moves(DiskTable& table) {
  std::set<DiskId> busy_disks;
  for (const PlacementGroup& group : table.groups) {
    if (group.move && !group.move->is_switched) busy_disks.insert({group.move->source, group.move->target});
  }
  std::vector<Task<>> starts;
  std::vector<MoveProposal> proposals = propose_moves(environment_.config, view_);
  // A proposal without space must not block the others for ever.
  const auto optional_moves = std::ranges::find(proposals, false, &MoveProposal::is_required);
  for (const auto& [begin, end] :
       {std::pair(proposals.begin(), optional_moves), std::pair(optional_moves, proposals.end())}) {
    if (begin != end)
      std::rotate(begin, begin + (environment_.runtime.get_random_number() >> 1) % (end - begin), end);
  }
  for (MoveProposal& proposal : proposals) {
    const DiskId source = table.groups[proposal.group].slots[proposal.slot].disk;
    std::erase_if(proposal.targets, [&](DiskId disk) { return busy_disks.contains(disk); });
    if (proposal.targets.empty() || (!proposal.is_required && busy_disks.contains(source)) ||
        !may_drop_voter(table, proposal.group))
      continue;
    constexpr size_t kMaxTargetCount = 3;
    proposal.targets.resize(std::min(proposal.targets.size(), kMaxTargetCount));
    busy_disks.insert(proposal.targets.begin(), proposal.targets.end());
    busy_disks.insert(source);
    starts.push_back(start_move(table, std::move(proposal)));
  }
  co_await run_all(environment_.runtime, std::move(starts));
}

Task<> GroupMover::start_move(DiskTable& table, MoveProposal proposal) {
  PlacementGroup& group = table.groups[proposal.group];
  std::optional<uint64_t> group_bytes;
  for (const ReplicaSlot& slot : group.slots) {
    if (group_bytes || !view_.disks[slot.disk].is_up()) continue;
    const auto status = co_await fetch_status(slot.disk, proposal.group);
    if (status.ok() && status->is_caught_up()) group_bytes = status->live_bytes();
  }
  if (!group_bytes) co_return;
  for (const DiskId target : proposal.targets) {
    const auto status = co_await fetch_status(target, proposal.group);
    if (!status.ok()) continue;
    const uint64_t level = proposal.is_required ? block::kDeallocationLevel : kBalancingLevel;
    const proto::MetadataUsage& usage = status->usage();
    if (usage.live_bytes() + *group_bytes >=
        block::get_level_bytes(usage, level) + usage.free_page_bytes() + status->live_bytes())
      continue;
    group.move = {proposal.slot, group.slots[proposal.slot].disk, target};
    log_move(table, proposal.group, "starting");
    co_return;
  }
}

}  // namespace gyrefs::cluster
