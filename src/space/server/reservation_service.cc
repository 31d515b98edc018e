#include "space/server/reservation_service.h"

#include <absl/strings/str_cat.h>

#include "base/invariant.h"
#include "runtime/combinators.h"
#include "space/space_client.h"

namespace gyrefs::space {
namespace {

constexpr uint64_t kMinRotatedRegionSize = 1 * kMiB;
constexpr uint64_t kMaxRegionSize = 256 * kMiB;
constexpr size_t kMaxRegionsPerReply = 32;
// With less than this fraction of the capacity available, nothing is reserved ahead of need.
constexpr uint64_t kLowSpaceDivisor = 64;
// With less than this fraction of the capacity free, ENOSPC does not wait for it to become available.
constexpr uint64_t kNegligibleSpaceDivisor = 256;
constexpr Duration kReclaimRetryDelay = 500ms;

std::map<RegionId, RangeSet> group_by_region(
    const google::protobuf::RepeatedPtrField<proto::SpaceExtent>& extents) {
  std::map<RegionId, RangeSet> bytes;
  for (const proto::SpaceExtent& extent : extents) {
    bytes[extent.region()].insert(get_byte_range(decode_extent(extent)));
  }
  return bytes;
}

}  // namespace

ReservationService::ReservationService(const Environment& environment, cluster::Membership& membership,
                                       rpc::RpcServer& server, RegionTable& table,
                                       const RegionPlacement& placement, RegionWidener& widener)
    : environment_(environment),
      membership_(membership),
      table_(table),
      placement_(placement),

      widener_(widener),
      reclamation_(environment, [this] { return reclaim_from_members(); }),
      service_(environment, server) {
  service_.add_method(this, &ReservationService::handle_reserve);
  service_.add_method(this, &ReservationService::handle_release);
  service_.add_method(this, &ReservationService::handle_free);
  service_.add_method(this, &ReservationService::handle_drained);
  service_.add_method(this, &ReservationService::handle_release_owner);
  service_.add_method(this, &ReservationService::handle_reclaim);
  service_.add_method(this, &ReservationService::handle_progress);
  service_.add_method(this, &ReservationService::handle_usage);
}

proto::SpaceUsageReply ReservationService::compute_usage() const {
  std::vector<uint64_t> sector_counts(membership_.get_view().disks.size());
  for (DiskId disk = 0; disk < sector_counts.size(); ++disk) {
    sector_counts[disk] = table_.get_disk_space(disk).get_unoccupied_count();
  }
  for (const auto& [owner, id] : table_.get_open_regions()) {
    const Region& region = *table_.find_region(id);
    const auto used = used_row_counts_.find(id);
    const Range unused_rows{used == used_row_counts_.end() ? 0 : used->second, region.layout.row_count};
    const uint64_t row_count = region.get_live_rows(unused_rows).get_total_length();
    for (const Shard& shard : region.layout.shards) sector_counts[shard.disk] += row_count;
  }
  // The space of a disk that stays down cannot be used, so it must not keep a writer from ENOSPC.
  if (placement_.has_enough_groups(placement_.get_usable_disks({}))) {
    for (DiskId disk = 0; disk < sector_counts.size(); ++disk) {
      if (membership_.get_view().disks[disk].is_long_outage) sector_counts[disk] = 0;
    }
  }
  proto::SpaceUsageReply usage;
  usage.set_total_bytes(placement_.count_total_bytes());
  usage.set_free_bytes(std::min(usage.total_bytes(), placement_.count_usable_bytes(sector_counts)));
  return usage;
}

Task<Result<proto::SpaceReserveReply>> ReservationService::handle_reserve(
    const proto::SpaceReserveRequest& request, rpc::CallContext& context) {
  const Incarnation owner = context.caller;
  if (membership_.get_view().get_state(owner) != cluster::MemberState::kActive || owner == kNoIncarnation ||
      request.attempt() <= last_attempts_[owner]) {
    co_return make_error(ClusterError::kSuperseded,
                         absl::StrCat("attempt ", request.attempt(), " of ", owner, " is obsolete"));
  }
  last_attempts_[owner] = request.attempt();

  const auto list_granted_regions = [&] { return table_.get_regions_of(owner, request.last_region()); };
  std::vector<DiskId> excluded_disks(request.failed_disks().begin(), request.failed_disks().end());
  const DiskMask usable_disks = placement_.get_usable_disks(excluded_disks);
  excluded_disks.insert(excluded_disks.end(), request.slow_disks().begin(), request.slow_disks().end());
  if (!list_granted_regions().empty()) environment_.count_event("probe_space_reserve_repeated");
  for (const DiskMask& disks : {placement_.get_usable_disks(excluded_disks), usable_disks}) {
    if (list_granted_regions().empty()) create_regions(request, owner, disks, usable_disks);
  }

  proto::SpaceReserveReply reply;
  for (const RegionId id : list_granted_regions()) {
    *reply.add_layouts() = encode_layout(table_.find_region(id)->layout);
  }
  if (reply.layouts().empty() && request.required_bytes() > 0) {
    widener_.serve_waiting_writer(owner);
    reply.set_awaits_widening(widener_.has_targets());
  }
  reply.set_lacks_disks(!placement_.has_enough_groups(usable_disks));
  CO_RETURN_IF_ERROR(co_await table_.commit());
  for (const proto::SpaceLayout& layout : reply.layouts())
    GYREFS_CHECK_INVARIANT(I10, table_.is_region_durable(layout.region()));
  co_return reply;
}

void ReservationService::create_regions(const proto::SpaceReserveRequest& request, Incarnation owner,
                                        const DiskMask& disks, const DiskMask& usable_disks) {
  const uint64_t available_bytes = placement_.count_available_bytes(disks);
  if (request.required_bytes() == 0 && available_bytes < placement_.count_total_bytes() / kLowSpaceDivisor)
    return;
  const uint64_t share = available_bytes / (2 * (table_.get_open_regions().size() + 2));
  uint64_t remaining_bytes = std::max(request.required_bytes(), std::min(request.desired_bytes(), share));
  const uint64_t region_size = std::clamp(
      divide_rounding_up(remaining_bytes,
                         get_rotation_length(environment_.config, membership_.get_view().disk_table)),
      kMinRotatedRegionSize, kMaxRegionSize);
  for (size_t count = 0; count < kMaxRegionsPerReply && remaining_bytes > 0; ++count) {
    const std::optional<RegionLayout> layout =
        placement_.place_region(disks, std::min(region_size, remaining_bytes));
    if (!layout || !create_region(*layout, owner, disks, usable_disks)) return;
    remaining_bytes -= std::min(remaining_bytes, layout->get_size());
  }
}

bool ReservationService::create_region(const RegionLayout& layout, Incarnation owner, const DiskMask& disks,
                                       const DiskMask& usable_disks) {
  const size_t usable_width = placement_.get_stripe_width(usable_disks);
  bool avoids_slow_disk = false;
  if (layout.shards.size() < usable_width) {
    if (placement_.has_space_for_widest_stripe(usable_disks)) {
      if (widener_.is_short_of_space()) return false;
      avoids_slow_disk = true;
    } else if (disks != usable_disks || widener_.has_targets()) {
      // A full disk narrows the stripe. Narrowed regions may be what fills it, so their widening comes first.
      return false;
    }
  }
  const bool is_narrowed = avoids_slow_disk || usable_width < placement_.get_full_stripe_width();
  const RegionId id = table_.create_region(layout, owner, is_narrowed).layout.id;
  if (!is_narrowed || widener_.add_region(id) || !avoids_slow_disk) return true;
  table_.keep_bytes(id, {});
  close_region(id);
  return false;
}

auto ReservationService::handle_release(const proto::SpaceReleaseRequest& request, rpc::CallContext& context)
    -> Task<EmptyResult> {
  const RegionId id = request.region();
  const Region* region = table_.find_region(id);
  if (region == nullptr || !region->is_open() || region->owner != context.caller) {
    co_return co_await commit_table();
  }
  for (const proto::SpaceRowsInDoubt& rows : request.rows_in_doubt()) {
    if (rows.shard() >= region->layout.shards.size() || rows.first_row() >= rows.end_row() ||
        rows.end_row() > region->layout.row_count) {
      co_return make_error(EINVAL, absl::StrCat("rows_in_doubt is outside of region ", id));
    }
    const Shard& shard = region->layout.shards[rows.shard()];
    table_.add_quarantine(
        {context.caller, id, shard.disk, shard.get_sectors({rows.first_row(), rows.end_row()})});
  }
  used_row_counts_[id] = region->layout.row_count;
  table_.keep_bytes(id, group_by_region(request.kept_extents())[id]);
  if (request.is_final()) close_region(id);
  co_return co_await commit_table();
}

auto ReservationService::handle_free(const proto::SpaceFreeRequest& request, rpc::CallContext& /*context*/)
    -> Task<EmptyResult> {
  for (const proto::SpaceExtent& extent : request.extents()) {
    table_.free_bytes(extent.region(), get_byte_range(decode_extent(extent)));
  }
  ++free_count_;
  return commit_table();
}

auto ReservationService::handle_drained(const proto::SpaceDrainedRequest& request, rpc::CallContext& context)
    -> Task<EmptyResult> {
  table_.remove_quarantines({context.caller, request.region(), request.disk()},
                            {context.caller, request.region(), request.disk() + 1});
  return commit_table();
}

auto ReservationService::handle_release_owner(const proto::SpaceReleaseOwnerRequest& request,
                                              rpc::CallContext& /*context*/) -> Task<EmptyResult> {
  const Incarnation owner = request.owner();
  if (membership_.get_view().get_state(owner) < cluster::MemberState::kFenced) {
    co_return make_error(ClusterError::kUnavailable, absl::StrCat("owner ", owner, " is not fenced"));
  }
  std::map<RegionId, RangeSet> kept_bytes = group_by_region(request.kept_extents());
  for (const RegionId id : table_.get_regions_of(owner)) {
    environment_.count_event("probe_space_dead_owner_region_released");
    if (!request.keeps_all_bytes()) table_.keep_bytes(id, kept_bytes[id]);
    close_region(id);
  }
  table_.remove_quarantines({owner}, {owner + 1});
  last_attempts_.erase(owner);
  co_return co_await commit_table();
}

Task<Result<proto::SpaceReclaimReply>> ReservationService::handle_reclaim(
    const proto::SpaceReclaimRequest& request, rpc::CallContext& context) {
  proto::SpaceReclaimReply reply;
  // The factor covers stripes that turn out narrower than count_available_bytes assumes.
  const uint64_t required_bytes = 2 * request.required_bytes();
  const DiskMask disks =
      placement_.get_usable_disks({request.failed_disks().begin(), request.failed_disks().end()});
  const uint64_t earlier_free_count = free_count_;
  bool is_incomplete = false;
  // The flushes of the first round give the metanodes extents to free in the second.
  for (int round = 0; round < 2; ++round) {
    (co_await reclamation_.submit()).IgnoreError();
    if (placement_.count_available_bytes(disks) >= required_bytes) co_return reply;
    is_incomplete |= is_reclamation_incomplete_;
  }
  // A late member or a recovery may free space. Recovery runs on the leader, whose own writes do not wait.
  const bool awaits_members =
      context.caller != membership_.get_incarnation() && (is_incomplete || has_unrecovered_member());
  // Other writers have taken the freed space, but if they overwrite, a further round frees as much again.
  const bool has_recent_frees = free_count_ != earlier_free_count;
  reply.set_is_full(!awaits_members && !has_recent_frees &&
                    compute_usage().free_bytes() <
                        required_bytes + placement_.count_total_bytes() / kNegligibleSpaceDivisor);
  if (!reply.is_full()) {
    environment_.count_event("probe_space_enospc_deferred");
    co_await environment_.runtime.sleep_for(kReclaimRetryDelay);
  }
  CO_RETURN_IF_ERROR(co_await table_.commit());
  co_return reply;
}

auto ReservationService::handle_progress(const proto::SpaceProgressRequest& request,
                                         rpc::CallContext& context) -> Task<EmptyResult> {
  record_progress(request, context.caller);
  co_return proto::SpaceEmptyReply();
}

Task<Result<proto::SpaceUsageReply>> ReservationService::handle_usage(const proto::SpaceUsageRequest& request,
                                                                      rpc::CallContext& context) {
  record_progress(request.progress(), context.caller);
  const proto::SpaceUsageReply usage = compute_usage();
  CO_RETURN_IF_ERROR(co_await table_.commit());
  co_return usage;
}

void ReservationService::close_region(RegionId id) {
  table_.close_region(id);
  used_row_counts_.erase(id);
}

void ReservationService::record_progress(const proto::SpaceProgressRequest& progress, Incarnation owner) {
  for (int index = 0; index < std::min(progress.regions_size(), progress.used_row_counts_size()); ++index) {
    if (!table_.get_open_regions().contains({owner, progress.regions(index)})) continue;
    uint64_t& row_count = used_row_counts_[progress.regions(index)];
    row_count = std::max(row_count, std::min(progress.used_row_counts(index), kMaxRowCount));
  }
}

auto ReservationService::commit_table() -> Task<EmptyResult> {
  CO_RETURN_IF_ERROR(co_await table_.commit());
  co_return proto::SpaceEmptyReply();
}

Task<> ReservationService::reclaim_from_members() {
  environment_.count_event("probe_space_reclamation");
  // A recovery that ends during the round leaves cleanup work that the round has not requested.
  const bool had_unrecovered_member = has_unrecovered_member();
  std::vector<Task<bool>> calls;
  for (const auto& [incarnation, member] : membership_.get_view().members) {
    if (member.state == cluster::MemberState::kActive)
      calls.push_back(reclaim_from_member(incarnation, member.role));
  }
  const std::vector<bool> results = co_await collect_all(environment_.runtime, std::move(calls));
  is_reclamation_incomplete_ = had_unrecovered_member || std::ranges::count(results, false) > 0;
}

Task<bool> ReservationService::reclaim_from_member(Incarnation member, cluster::MemberRole role) {
  const Status status = co_await request_region_return(membership_, member, true);
  if (has_error(status, ETIMEDOUT)) co_return false;
  // A manager has an ExtentStore only while it needs one.
  if (!has_error(status, ClusterError::kUnreachable) || role != cluster::MemberRole::kNode) co_return true;
  membership_.report_unreachable(member);
  co_return false;
}

bool ReservationService::has_unrecovered_member() const {
  return std::ranges::any_of(membership_.get_view().members, [](const auto& entry) {
    return entry.second.state != cluster::MemberState::kActive &&
           entry.second.state != cluster::MemberState::kRecovered;
  });
}

}  // namespace gyrefs::space
