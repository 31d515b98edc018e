#include "space/mover/step_dispatcher.h"

#include <absl/cleanup/cleanup.h>

#include "block/disk_peer.h"

namespace gyrefs::space {
namespace {

constexpr size_t kMaxStepsPerExecutor = 3;

}  // namespace

Task<Semaphore::Permit> StepDispatcher::acquire_destination(DiskId disk) {
  return loads_[disk].destination_slots.acquire();
}

Task<std::optional<CopyOutcome>> StepDispatcher::execute_step(CopyStep step, Executors& tried_executors) {
  const auto get_step_count = [this](DiskId disk) { return loads_[disk].executed_step_count; };
  DiskId executor = 0;
  for (;; co_await step_finished_.wait()) {
    const std::vector<DiskId> candidates = list_candidates(step, tried_executors);
    if (candidates.empty()) co_return std::nullopt;
    executor = std::ranges::min(candidates, {}, get_step_count);
    if (get_step_count(executor) < kMaxStepsPerExecutor) break;
  }
  tried_executors.push_back(executor);
  ++loads_[executor].executed_step_count;
  const absl::Cleanup finish_step = [&] {
    --loads_[executor].executed_step_count;
    step_finished_.notify_all();
  };
  for (size_t index = 0; const Shard& shard : step.source.shards) {
    const cluster::DiskState& state = membership_.get_view().disks[shard.disk];
    step.slow_shards[index] = state.health == DiskHealth::kSlow;
    step.readable_shards[index++] = state.is_up();
  }
  const auto reply = co_await membership_.get_rpc_client().call<proto::SpaceCopyReply>(
      block::get_disk_peer(environment_, executor), encode_copy_step(step));
  if (!reply.ok()) co_return std::nullopt;
  CopyOutcome outcome = decode_copy_outcome(*reply);
  if (const std::optional<DiskId> disk = get_verified_disk(step)) {
    loads_[*disk].is_being_rebuilt = 2 * outcome.rebuilt_sector_count > step.rows.get_total_length();
  }
  co_return outcome;
}

// A verification reads one disk, so it belongs there. A rebuild reads k shards for each that it writes, so
// the link of a replaced disk would limit it if that disk's server executed it.
std::vector<DiskId> StepDispatcher::list_candidates(const CopyStep& step, const Executors& tried_executors) {
  const auto is_down = [this](DiskId disk) { return !membership_.get_view().disks[disk].is_up(); };
  const auto is_tried = [&](DiskId disk) { return std::ranges::count(tried_executors, disk) > 0; };
  const std::optional<DiskId> verified_disk = get_verified_disk(step);
  if (verified_disk && !loads_[*verified_disk].is_being_rebuilt && !is_down(*verified_disk) &&
      !is_tried(*verified_disk)) {
    return {*verified_disk};
  }
  std::vector<DiskId> disks;
  for (const RegionLayout* layout : {&step.source, &step.target}) {
    for (const Shard& shard : layout->shards) {
      if (!is_down(shard.disk) && shard.disk != verified_disk) disks.push_back(shard.disk);
    }
  }
  if (disks.empty() && verified_disk && !is_down(*verified_disk)) return {*verified_disk};
  if (!std::ranges::all_of(disks, is_tried)) std::erase_if(disks, is_tried);
  return disks;
}

std::optional<DiskId> StepDispatcher::get_verified_disk(const CopyStep& step) {
  if (step.changes_encoding() || step.shards.count() != 1) return std::nullopt;
  const size_t index = get_first_shard(step.shards);
  const DiskId disk = step.source.shards[index].disk;
  return disk == step.target.shards[index].disk ? std::optional(disk) : std::nullopt;
}

}  // namespace gyrefs::space
