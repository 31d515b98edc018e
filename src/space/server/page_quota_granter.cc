#include "space/server/page_quota_granter.h"

#include "block/disk_peer.h"
#include "runtime/backoff.h"

namespace gyrefs::space {

PageQuotaGranter::PageQuotaGranter(const Environment& environment, cluster::Membership& membership,
                                   RegionTable& table, const RegionPlacement& placement)
    : environment_(environment),
      membership_(membership),
      table_(table),
      placement_(placement),
      rpc_(environment, membership.get_rpc_client().get_incarnation()),
      tasks_(environment.tasks) {
  tasks_.spawn(watch_disks());
}

Task<> PageQuotaGranter::watch_disks() {
  for (DiskId disk = 0;; co_await membership_.get_view_condition().wait()) {
    while (disk < membership_.get_view().disks.size()) tasks_.spawn(serve_disk(disk++));
  }
}

// One call is always outstanding, and the block server answers it when something has changed.
Task<> PageQuotaGranter::serve_disk(DiskId disk) {
  proto::PageQuotaRequest request;
  uint64_t known_count = 0;
  Backoff backoff(environment_.runtime, kPeerRetry);
  while (true) {
    while (!membership_.get_view().disks[disk].is_up()) co_await membership_.get_view_condition().wait();
    const Result<proto::PageQuotaReply> reply =
        co_await rpc_.call<proto::PageQuotaReply>(block::get_disk_peer(environment_, disk), request);
    const bool has_progress =
        reply.ok() && std::exchange(known_count, reply->sector_count()) != reply->sector_count();
    if (reply.ok()) {
      request.set_sector_count(raise_quota(disk, *reply));
      request.set_has_preallocation_deficit(has_preallocation_deficit());
      request.set_is_catching_up(reply->is_catching_up());
      reported_quotas_[disk] =
          std::max(reply->sector_count(), reply->is_catching_up() ? reported_quotas_[disk] : 0);
      // File data must not take the sectors of the metadata that the disk has yet to copy.
      if (reply->is_catching_up())
        table_.set_page_quota(disk, std::max(request.sector_count(), estimate_quota(disk)));
    }
    if (has_progress) backoff.reset();
    co_await backoff.wait_for_retry();
  }
}

uint64_t PageQuotaGranter::raise_quota(DiskId disk, const proto::PageQuotaReply& demand) {
  const uint64_t sector_count = demand.sector_count();
  table_.set_page_quota(disk, sector_count);
  uint64_t added_count = std::min(Range{sector_count, demand.needed_sector_count()}.get_length(),
                                  table_.get_available_sectors(disk));
  const uint64_t urgent_count =
      std::min(Range{sector_count, demand.urgent_sector_count()}.get_length(), added_count);
  for (; added_count > urgent_count; added_count = std::max(added_count / 2, urgent_count)) {
    table_.set_page_quota(disk, sector_count + added_count);
    if (!has_preallocation_deficit()) break;
  }
  table_.set_page_quota(disk, sector_count + added_count);
  return sector_count + added_count;
}

uint64_t PageQuotaGranter::estimate_quota(DiskId disk) const {
  const std::vector<PlacementGroup>& groups = membership_.get_view().disk_table.groups;
  std::vector<uint64_t> replica_counts(membership_.get_view().disks.size());
  for (const PlacementGroup& group : groups) {
    for (const ReplicaSlot& slot : group.slots) ++replica_counts.at(slot.disk);
  }
  uint64_t sector_count = 0;
  for (const PlacementGroup& group : groups) {
    if (!group.find_slot(disk)) continue;
    uint64_t replica_sector_count = 0;
    for (const ReplicaSlot& slot : group.slots)
      replica_sector_count =
          std::max(replica_sector_count, reported_quotas_[slot.disk] / replica_counts[slot.disk]);
    sector_count += replica_sector_count;
  }
  return sector_count;
}

bool PageQuotaGranter::has_preallocation_deficit() const {
  const uint64_t withheld_bytes = placement_.count_withheld_bytes();
  return withheld_bytes > 0 &&
         placement_.count_available_bytes(placement_.get_usable_disks({})) < withheld_bytes;
}

}  // namespace gyrefs::space
