#include "space/server/release_service.h"

#include "space/extent_set.h"

namespace gyrefs::space {
namespace {

// Bounds the transactions of the region table, which a full metadata area must have space for.
constexpr size_t kFreeStepRangeCount = 256;

std::map<RegionId, RangeSet> group_by_region(
    const google::protobuf::RepeatedPtrField<proto::SpaceExtent>& extents) {
  ExtentSet set;
  for (const proto::SpaceExtent& extent : extents) set.insert(decode_extent(extent));
  return set.take_bytes_by_region();
}

}  // namespace

ReleaseService::ReleaseService(const Environment& environment, cluster::Membership& membership,
                               rpc::RpcServer& server, RegionTable& table, UsageService& usage)
    : environment_(environment),
      view_(membership.get_view()),
      table_(table),
      usage_(usage),
      service_(environment, server) {
  service_.add_method(this, &ReleaseService::handle_release);
  service_.add_method(this, &ReleaseService::handle_release_owner);
  service_.add_method(this, &ReleaseService::handle_free);
}

auto ReleaseService::handle_release(const proto::SpaceReleaseRequest& request, rpc::CallContext& context)
    -> Task<EmptyResult> {
  co_await table_.wait_for_buffer_space();
  const auto open = table_.get_open_regions().find({context.caller, request.region()});
  if (open != table_.get_open_regions().end()) {
    const RegionHandle region = open->second;
    release_region(region, group_by_region(request.kept_extents())[request.region()], request.is_final());
  }
  co_return co_await commit_table();
}

auto ReleaseService::handle_release_owner(const proto::SpaceReleaseOwnerRequest& request,
                                          rpc::CallContext& /*context*/) -> Task<EmptyResult> {
  const Incarnation owner = request.owner();
  if (view_.get_state(owner) < cluster::MemberState::kFenced) {
    co_return make_error(ClusterError::kUnavailable, fmt::format("owner {} is not fenced", owner));
  }
  std::map<RegionId, RangeSet> kept_bytes = group_by_region(request.kept_extents());
  for (const RegionHandle& region : table_.get_regions_of(owner)) {
    co_await table_.wait_for_buffer_space();
    environment_.count_event("probe_space_dead_owner_region_released");
    if (!region->is_open()) continue;
    release_region(region, request.keeps_all_bytes() ? region->live_bytes : kept_bytes[region->layout.id],
                   true);
  }
  co_return co_await commit_table();
}

auto ReleaseService::handle_free(const proto::SpaceFreeRequest& request, rpc::CallContext& /*context*/)
    -> Task<EmptyResult> {
  for (const auto& [id, bytes] : group_by_region(request.extents())) {
    const std::vector<Range> ranges = bytes.get_ranges();
    for (size_t begin = 0; begin < ranges.size(); begin += kFreeStepRangeCount) {
      // This waits until the previous steps are in a transaction.
      CO_ASSIGN_OR_RETURN(const RegionHandle region, co_await table_.load_region(id));
      const uint64_t preallocated_bytes = table_.get_totals().preallocated_bytes;
      const size_t count = std::min(kFreeStepRangeCount, ranges.size() - begin);
      if (region != nullptr) table_.free_bytes(region, std::span(ranges).subspan(begin, count));
      usage_.record_ended_preallocation(preallocated_bytes - table_.get_totals().preallocated_bytes);
      if (region == nullptr || !region->layout.is_preallocation()) ++free_count_;
    }
  }
  co_return co_await commit_table();
}

void ReleaseService::release_region(const RegionHandle& region, const RangeSet& kept_bytes, bool is_final) {
  table_.keep_bytes(region, kept_bytes);
  if (is_final) table_.close_region(region);
  usage_.record_release(*region);
}

auto ReleaseService::commit_table() -> Task<EmptyResult> {
  CO_RETURN_IF_ERROR(co_await table_.commit());
  co_return proto::SpaceEmptyReply();
}

}  // namespace gyrefs::space
