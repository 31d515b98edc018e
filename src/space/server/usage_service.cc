#include "space/server/usage_service.h"

#include "runtime/combinators.h"

namespace gyrefs::space {
namespace {

// The replacement of a wide region costs the leader 19 allocation calls, which ShardAllocator does not pace.
constexpr Duration kRetirementInterval = 20ms;
constexpr Duration kMaxRetirementBurst = 1s;

}  // namespace

UsageService::UsageService(const Environment& environment, cluster::Membership& membership,
                           rpc::RpcServer& server, RegionTable& table, const SpaceLedger& ledger,
                           LoadMonitor& loads, const RegionPlacement& placement)
    : runtime_(environment.runtime),
      membership_(membership),
      view_(membership.get_view()),
      table_(table),
      ledger_(ledger),
      loads_(loads),
      placement_(placement),
      owner_queries_(environment, [this] { return query_owners(); }),
      service_(environment, server) {
  service_.add_method(this, &UsageService::handle_progress);
  service_.add_method(this, &UsageService::handle_usage);
}

proto::SpaceUsageReply UsageService::compute_usage(bool includes_preallocations) const {
  std::vector<uint64_t> unwritten_counts(view_.disks.size());
  for (const auto& [key, region] : table_.get_open_regions()) {
    const auto used = used_row_counts_.find(region->layout.id);
    const Range unused_rows{used == used_row_counts_.end() ? 0 : used->second, region->layout.row_count};
    const uint64_t row_count = region->get_live_rows(unused_rows).get_total_length();
    for (const Shard& shard : region->layout.shards) unwritten_counts[shard.disk] += row_count;
  }
  int64_t balance = ledger_.compute_balance(ledger_.get_counted_disks(), unwritten_counts);
  if (includes_preallocations) balance += static_cast<int64_t>(table_.get_totals().preallocated_bytes);
  proto::SpaceUsageReply usage;
  usage.set_total_bytes(ledger_.get_capacity_bytes());
  usage.set_free_bytes(std::min(usage.total_bytes(), clamp_balance(balance)));
  return usage;
}

void UsageService::record_release(const Region& region) {
  if (region.is_open()) {
    used_row_counts_[region.layout.id] = region.layout.row_count;
  } else {
    used_row_counts_.erase(region.layout.id);
  }
}

Task<Result<proto::SpaceProgressReply>> UsageService::handle_progress(
    const proto::SpaceProgressRequest& request, rpc::CallContext& context) {
  record_progress(request, context.caller);
  co_await loads_.record_latencies(request.latencies());
  proto::SpaceProgressReply reply;
  for (const RegionHandle& region : table_.get_regions_of(context.caller)) {
    const TimePoint now = runtime_.get_time();
    if (paced_retirement_time_ > now || !placement_.has_newly_overloaded_disk(region->layout)) continue;
    paced_retirement_time_ =
        std::max(paced_retirement_time_, now - kMaxRetirementBurst) + kRetirementInterval;
    reply.add_overloaded_regions(region->layout.id);
  }
  co_return reply;
}

Task<Result<proto::SpaceUsageReply>> UsageService::handle_usage(const proto::SpaceUsageRequest& request,
                                                                rpc::CallContext& context) {
  record_progress(request.progress(), context.caller);
  co_await ledger_.wait_until_complete();
  if (GYREFS_GUARD(progress_query) && queried_preallocation_bytes_ != ended_preallocation_bytes_)
    CO_RETURN_IF_ERROR(co_await owner_queries_.submit());
  proto::SpaceUsageReply usage = compute_usage();
  // The writes that ended these preallocations may be missing from the answers.
  const uint64_t unreported_bytes =
      ended_preallocation_bytes_ - queried_preallocation_bytes_.value_or(ended_preallocation_bytes_);
  usage.set_free_bytes(Range{unreported_bytes, usage.free_bytes()}.get_length());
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

Task<> UsageService::query_owners() {
  const uint64_t ended_bytes = ended_preallocation_bytes_;
  std::set<Incarnation> owners;
  for (const auto& [key, region] : table_.get_open_regions()) {
    if (!region->layout.is_preallocation()) owners.insert(region->owner);
  }
  std::vector<Task<>> queries;
  queries.reserve(owners.size());
  for (const Incarnation owner : owners) queries.push_back(query_owner(owner));
  co_await run_all(runtime_, std::move(queries));
  queried_preallocation_bytes_ = ended_bytes;
}

Task<> UsageService::query_owner(Incarnation owner) {
  constexpr Duration kQueryTimeout = 1s;
  if (const cluster::Member* const member = view_.find_active_member(owner)) {
    const auto progress = co_await membership_.get_rpc_client().call<proto::SpaceProgressRequest>(
        {member->address, owner}, proto::SpaceProgressQuery(), {.timeout = kQueryTimeout});
    if (progress.ok()) co_return record_progress(*progress, owner);
  }
  for (const RegionHandle& region : table_.get_regions_of(owner))
    used_row_counts_[region->layout.id] = region->layout.row_count;
}

}  // namespace gyrefs::space
