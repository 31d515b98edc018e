#include "space/mover/step_dispatcher.h"

#include <absl/cleanup/cleanup.h>

#include "block/disk_peer.h"

namespace gyrefs::space {
namespace {

// Returns the disk of a step that verifies one shard.
std::optional<DiskId> get_verified_disk(const CopyStep& step) {
  if (step.changes_encoding() || step.shards.count() != 1) return std::nullopt;
  const size_t index = get_first_shard(step.shards);
  const DiskId disk = step.source.shards[index].disk;
  return disk == step.target.shards[index].disk ? std::optional(disk) : std::nullopt;
}

}  // namespace

Task<Semaphore::Permit> StepDispatcher::acquire_destination(DiskId disk) {
  return loads_[disk].destination_slots.acquire();
}

Task<std::optional<CopyOutcome>> StepDispatcher::execute_step(CopyStep step, Executors& tried_executors) {
  for (size_t index = 0; const Shard& shard : step.source.shards)
    step.readable_shards[index++] = is_up(shard.disk);
  step.preferred_shards = select_sources(step);
  std::vector<DiskId> transfer_ends = list_participants(step);
  const std::optional<DiskId> executor = select_executor(step, transfer_ends, tried_executors);
  if (!executor) co_return std::nullopt;
  tried_executors.push_back(*executor);

  // The executor is the other end of every transfer. Its own shard crosses no link.
  std::erase(transfer_ends, *executor);
  transfer_ends.insert(transfer_ends.end(), std::max<size_t>(transfer_ends.size(), 1), *executor);
  for (const DiskId disk : transfer_ends) ++loads_[disk].transfer_count;
  const absl::Cleanup finish_step = [&] {
    for (const DiskId disk : transfer_ends) --loads_[disk].transfer_count;
  };
  const auto reply = co_await membership_.get_rpc_client().call<proto::SpaceCopyReply>(
      block::get_disk_peer(environment_, *executor), encode_copy_step(step));
  if (!reply.ok()) co_return std::nullopt;
  CopyOutcome outcome = decode_copy_outcome(*reply);
  if (const std::optional<DiskId> disk = get_verified_disk(step)) {
    loads_[*disk].is_being_rebuilt = 2 * outcome.rebuilt_sector_count > step.rows.get_total_length();
  }
  co_return outcome;
}

ShardSet StepDispatcher::select_sources(const CopyStep& step) {
  const ShardSet candidates = step.readable_shards & ~(step.changes_encoding() ? ShardSet() : step.shards);
  // Whether the disk is slow, its transfer count, and the shard index.
  std::vector<std::tuple<bool, size_t, size_t>> ranking;
  for (size_t index = 0; index < step.source.shards.size(); ++index) {
    if (!candidates[index]) continue;
    const DiskId disk = step.source.shards[index].disk;
    const bool is_slow = membership_.get_view().disks[disk].health == DiskHealth::kSlow;
    ranking.emplace_back(is_slow, loads_[disk].transfer_count, index);
  }
  std::ranges::sort(ranking);
  ranking.resize(std::min<size_t>(ranking.size(), step.source.data_shard_count));
  ShardSet sources;
  for (const auto& [is_slow, transfer_count, index] : ranking) sources.set(index);
  return sources;
}

std::vector<DiskId> StepDispatcher::list_participants(const CopyStep& step) {
  const std::optional<DiskId> verified_disk = get_verified_disk(step);
  const bool needs_decoding = step.changes_encoding() || (step.shards & ~step.readable_shards).any() ||
                              (verified_disk && loads_[*verified_disk].is_being_rebuilt);
  const ShardSet read_shards = needs_decoding ? step.preferred_shards : step.shards;
  std::vector<DiskId> disks;
  for (const auto& [layout, shards] : {std::pair(&step.source, read_shards), {&step.target, step.shards}}) {
    for (size_t index = 0; const Shard& shard : layout->shards) {
      if (shards[index++] && is_up(shard.disk) && std::ranges::count(disks, shard.disk) == 0)
        disks.push_back(shard.disk);
    }
  }
  return disks;
}

// A participant saves one transfer. Any other disk of the layouts may have a working link that they lack.
std::optional<DiskId> StepDispatcher::select_executor(const CopyStep& step,
                                                      const std::vector<DiskId>& participants,
                                                      const Executors& tried_executors) {
  std::vector<DiskId> disks = step.source.get_disks();
  std::ranges::copy(step.target.get_disks(), std::back_inserter(disks));
  std::erase_if(disks, [this](DiskId disk) { return !is_up(disk); });
  if (disks.empty()) return std::nullopt;
  return std::ranges::min(disks, {}, [&](DiskId disk) {
    return std::tuple(std::ranges::count(tried_executors, disk), std::ranges::count(participants, disk) == 0,
                      loads_[disk].transfer_count);
  });
}

}  // namespace gyrefs::space
