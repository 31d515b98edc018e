#include "space/server/usage_service.h"

namespace gyrefs::space {

UsageService::UsageService(const Environment& environment, cluster::Membership& membership,
                           rpc::RpcServer& server, RegionTable& table, const RegionPlacement& placement,
                           LoadMonitor& loads)
    : view_(membership.get_view()),
      table_(table),
      placement_(placement),
      loads_(loads),
      service_(environment, server) {
  service_.add_method(this, &UsageService::handle_progress);
  service_.add_method(this, &UsageService::handle_usage);
}

proto::SpaceUsageReply UsageService::compute_usage(bool includes_preallocations) const {
  std::vector<uint64_t> sector_counts(view_.disks.size());
  for (DiskId disk = 0; disk < sector_counts.size(); ++disk) {
    sector_counts[disk] = table_.get_unoccupied_sectors(disk);
  }
  for (const auto& [key, region] : table_.get_open_regions()) {
    const auto used = used_row_counts_.find(region->layout.id);
    const Range unused_rows{used == used_row_counts_.end() ? 0 : used->second, region->layout.row_count};
    const uint64_t row_count = region->get_live_rows(unused_rows).get_total_length();
    for (const Shard& shard : region->layout.shards) sector_counts[shard.disk] += row_count;
  }
  // The space of a disk that stays down cannot be used, so it must not keep a writer from ENOSPC.
  if (placement_.has_enough_groups(placement_.get_usable_disks({}))) {
    for (DiskId disk = 0; disk < sector_counts.size(); ++disk) {
      if (view_.disks[disk].is_long_outage) sector_counts[disk] = 0;
    }
  }
  proto::SpaceUsageReply usage;
  usage.set_total_bytes(placement_.count_total_bytes());
  const uint64_t free_bytes = std::min(usage.total_bytes(), placement_.count_usable_bytes(sector_counts));
  const uint64_t withheld_bytes = includes_preallocations ? 0 : placement_.count_withheld_bytes();
  usage.set_free_bytes(free_bytes - std::min(free_bytes, withheld_bytes));
  return usage;
}

void UsageService::record_release(const Region& region) {
  if (region.is_open()) {
    used_row_counts_[region.layout.id] = region.layout.row_count;
  } else {
    used_row_counts_.erase(region.layout.id);
  }
}

Task<Result<proto::SpaceEmptyReply>> UsageService::handle_progress(const proto::SpaceProgressRequest& request,
                                                                   rpc::CallContext& context) {
  record_progress(request, context.caller);
  loads_.record_latencies(request.latencies());
  co_return proto::SpaceEmptyReply();
}

Task<Result<proto::SpaceUsageReply>> UsageService::handle_usage(const proto::SpaceUsageRequest& request,
                                                                rpc::CallContext& context) {
  record_progress(request.progress(), context.caller);
  const proto::SpaceUsageReply usage = compute_usage();
  CO_RETURN_IF_ERROR(co_await table_.commit());
  co_return usage;
}

void UsageService::record_progress(const proto::SpaceProgressRequest& progress, Incarnation owner) {
  for (int index = 0; index < std::min(progress.regions_size(), progress.used_row_counts_size()); ++index) {
    if (!table_.get_open_regions().contains({owner, progress.regions(index)})) continue;
    uint64_t& row_count = used_row_counts_[progress.regions(index)];
    row_count = std::max(row_count, std::min(progress.used_row_counts(index), kMaxRowCount));
  }
}

}  // namespace gyrefs::space
