#include "space/server/shard_confirmer.h"

#include "base/timeouts.h"
#include "block/disk_peer.h"
#include "proto/block.pb.h"

namespace gyrefs::space {

ShardConfirmer::ShardConfirmer(const Environment& environment, cluster::Membership& membership,
                               RegionTable& table)
    : environment_(environment), membership_(membership), table_(table), tasks_(environment.tasks) {
  table.set_shard_listener(std::bind_front(&ShardConfirmer::add_shard, this));
  tasks_.spawn(add_recent_shards());
  tasks_.spawn(store_confirmations());
}

Task<> ShardConfirmer::add_recent_shards() {
  constexpr uint64_t kRecentRegionCount = 1024;
  const RegionId first_id = std::max(table_.get_next_region(), kRecentRegionCount) - kRecentRegionCount;
  co_await environment_.runtime.sleep_for(kWriteCounterInterval);
  bool has_unconfirmed_shards = false;
  for (DiskId disk = 0; disk < membership_.get_view().disks.size(); ++disk)
    has_unconfirmed_shards |= table_.count_unconfirmed_shards(disk) > table_.get_open_shard_count(disk);
  if (!has_unconfirmed_shards) co_return;
  const auto ids = co_await table_.list_regions(RegionIndex::kAll, first_id, kRecentRegionCount);
  for (const RegionId id : ids.value_or(std::vector<RegionId>())) {
    const RegionHandle region = (co_await table_.load_region(id)).value_or(nullptr);
    if (region == nullptr || region->is_open()) continue;
    for (const Shard& shard : region->layout.shards) add_shard(id, shard);
  }
}

void ShardConfirmer::add_shard(RegionId region, const Shard& shard) {
  if (shard.verified_boot_id != membership_.get_view().disks[shard.disk].boot_id) return;
  DiskQueue& queue = queues_[shard.disk];
  queue.regions.insert(region);
  if (const auto entry = confirmations_.find(region); entry != confirmations_.end())
    entry->second.erase(shard.disk);
  if (!std::exchange(queue.is_running, true)) tasks_.spawn(run_rounds(shard.disk));
}

Task<> ShardConfirmer::run_rounds(DiskId disk) {
  DiskQueue& queue = queues_[disk];
  while (!queue.regions.empty()) {
    co_await environment_.runtime.sleep_for(kWriteCounterInterval);
    while (!membership_.get_view().disks[disk].is_up()) co_await membership_.get_view_condition().wait();
    std::set<RegionId> regions = std::exchange(queue.regions, {});
    if (!co_await confirm_writes(disk, membership_.get_view().disks[disk].boot_id)) {
      queue.regions.merge(regions);
      continue;
    }
    const cluster::DiskState& state = membership_.get_view().disks[disk];
    for (const RegionId id : regions) {
      if (!queue.regions.contains(id)) confirmations_[id][disk] = {state.boot_id, state.content_id};
    }
    confirmation_added_.notify_all();
  }
  queue.is_running = false;
}

Task<bool> ShardConfirmer::confirm_writes(DiskId disk, uint64_t boot_id) {
  const cluster::ClusterView& view = membership_.get_view();
  proto::AdvanceWriteCounterRequest request;
  request.set_boot_id(boot_id);
  request.set_epoch(view.epoch);
  const auto reply = co_await membership_.get_rpc_client().call<proto::AdvanceWriteCounterReply>(
      block::get_disk_peer(environment_, disk), request, {.timeout = kMaxDiskLatency});
  if (!reply.ok()) co_return false;
  while (GYREFS_GUARD(write_counter_commit) && view.disks[disk].boot_id == boot_id &&
         view.disks[disk].write_counter < reply->write_counter()) {
    co_await membership_.get_view_condition().wait();
  }
  co_return view.disks[disk].boot_id == boot_id;
}

Task<> ShardConfirmer::store_confirmations() {
  // A step must leave room in the table's write buffer, for which reservations would wait.
  constexpr size_t kStepRegionCount = 256;
  for (;;) {
    while (confirmations_.empty()) co_await confirmation_added_.wait();
    for (size_t count = 0; count < kStepRegionCount && !confirmations_.empty(); ++count) {
      const RegionId id = confirmations_.begin()->first;
      const RegionHandle region = (co_await table_.load_region(id)).value_or(nullptr);
      const auto entry = confirmations_.extract(id);
      if (region != nullptr) confirm_shards(region, entry.mapped());
    }
    // A failure is permanent, and every later request reports it.
    (co_await table_.commit()).IgnoreError();
  }
}

void ShardConfirmer::confirm_shards(const RegionHandle& region,
                                    const std::map<DiskId, Confirmation>& confirmations) {
  std::map<size_t, uint64_t> content_ids;
  for (size_t index = 0; const Shard& shard : region->layout.shards) {
    const auto entry = confirmations.find(shard.disk);
    if (entry != confirmations.end() && entry->second.boot_id == shard.verified_boot_id)
      content_ids[index] = entry->second.content_id;
    ++index;
  }
  if (!content_ids.empty()) table_.set_verified_boot_ids(region, content_ids);
  confirmed_count_ += content_ids.size();
}

}  // namespace gyrefs::space
