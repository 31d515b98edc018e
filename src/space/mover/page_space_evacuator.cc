#include "space/mover/page_space_evacuator.h"

#include <absl/cleanup/cleanup.h>

#include "base/timeouts.h"
#include "block/disk_peer.h"
#include "block/metadata_usage.h"

namespace gyrefs::space {

PageSpaceEvacuator::PageSpaceEvacuator(const MoverContext& context)
    : context_(context),
      rpc_(context.environment, context.membership.get_rpc_client().get_incarnation()),
      tasks_(context.environment.tasks) {
  tasks_.spawn(run_passes());
}

Task<> PageSpaceEvacuator::run_passes() {
  // The trims, the quota and the eviction that follow one pass take less than this.
  constexpr Duration kPassInterval = 5s;
  while (true) {
    co_await context_.environment.runtime.sleep_for(kPassInterval);
    co_await context_.ledger.wait_until_complete();
    for (DiskId disk = 0; disk < context_.get_view().disks.size(); ++disk) {
      if (is_full(disk) && busy_disks_.insert(disk).second) tasks_.spawn(serve_disk(disk));
    }
  }
}

bool PageSpaceEvacuator::is_full(DiskId disk) const {
  constexpr uint64_t kFullDivisor = 16;
  return context_.get_view().disks[disk].is_up() &&
         context_.ledger.get_available_sectors(disk, WorkAreaUse::kIncluded) <
             context_.ledger.get_data_area_sectors(disk) / kFullDivisor;
}

Task<> PageSpaceEvacuator::serve_disk(DiskId disk) {
  const absl::Cleanup end_job = [&] { busy_disks_.erase(disk); };
  const Result<proto::BlockServerStatusReply> status = co_await rpc_.call<proto::BlockServerStatusReply>(
      block::get_disk_peer(context_.environment, disk), proto::BlockServerStatusRequest(),
      {.timeout = kMaxDiskLatency});
  if (!status.ok()) co_return;
  const proto::MetadataUsage& usage = status->metadata_usage();
  // A catch-up copies logs and reservations too, which the disk cannot refuse.
  const uint64_t byte_count = status->is_caught_up() ? block::get_permanent_bytes(usage) : usage.live_bytes();
  const uint64_t level = block::kShardTableLevel + (usage.has_deferred_entries() ? 0 : 2);
  if (byte_count <= block::get_level_bytes(usage, level)) co_return;
  uint64_t needed_count = (byte_count - block::get_level_bytes(usage, block::kNearlyFullLevel)) / kSectorSize;
  for (RegionId cursor = 0; needed_count > 0 && is_full(disk);
       co_await context_.environment.runtime.yield()) {
    const auto next = co_await context_.table.list_regions_on(disk, cursor, 1);
    if (!next.ok() || next->empty()) break;
    cursor = next->front();
    const RegionHandle region = co_await context_.find_region(cursor);
    if (region == nullptr) continue;
    const uint64_t row_count = region->live_row_count;
    if (!co_await evacuate_region(region, disk)) continue;
    context_.environment.count_event("probe_space_evacuated_for_pages");
    needed_count -= std::min(needed_count, row_count);
    co_await context_.commit_table();
  }
}

Task<bool> PageSpaceEvacuator::evacuate_region(RegionHandle region, DiskId disk) {
  const std::optional<size_t> index = find_shard_index(region->layout, disk);
  if (!index) co_return false;
  DiskMask disks = context_.get_target_disks();
  // A full target would only take over the shortage.
  for (DiskId target = 0; target < disks.size(); ++target) {
    if (target == disk || is_full(target)) disks[target] = false;
  }
  if (co_await context_.move_shard(region, *index, disks)) co_return true;
  if (region->is_deleted || region->is_open() || region->is_moving || region->has_unreadable_rows())
    co_return false;
  std::shared_ptr<const PackedRanges> packing = pack_live_bytes(*region);
  if (packing == nullptr) co_return false;
  std::optional<RegionLayout> target = context_.place_packed_copy(*region, disks, packing->get_packed_size());
  if (!target) co_return false;
  target->packing = std::move(packing);
  co_return co_await context_.execute_packing(context_.begin_packing(region, *std::move(target)));
}

}  // namespace gyrefs::space
