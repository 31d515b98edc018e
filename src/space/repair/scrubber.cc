#include "space/repair/scrubber.h"

#include "space/space_client.h"

namespace gyrefs::space {
namespace {

constexpr int64_t kMaxSlotCount = 1024;
constexpr Duration kMinSlotDuration = 1s;

}  // namespace

Scrubber::Scrubber(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
                   RegionTable& table, RowRepairer& repairer)
    : environment_(environment),
      membership_(membership),
      table_(table),
      repairer_(repairer),
      scrubbed_bytes_(environment.metrics.get_counter("scrubbed_bytes")),
      service_(environment, server),
      tasks_(environment.tasks) {
  service_.add_method(this, &Scrubber::handle_scrub);
  if (environment.config.scrub_interval > 0s) tasks_.spawn(run_background_scrub());
}

Task<Result<proto::SpaceScrubReply>> Scrubber::handle_scrub(const proto::SpaceScrubRequest& request,
                                                            rpc::CallContext& /*context*/) {
  Runtime& runtime = environment_.runtime;
  const std::map<RegionId, Region>& regions = table_.get_regions();
  RegionId last_id = request.last_region();
  if (last_id == 0 && !regions.empty()) {
    last_id = regions.rbegin()->first;
    std::set<Incarnation> owners;
    for (const auto& [owner, id] : table_.get_open_regions()) owners.insert(owner);
    co_await request_region_closure(runtime, membership_, std::move(owners));
  }

  const TimePoint start_time = runtime.get_time();
  const Duration time_limit(request.max_nanoseconds());
  const auto is_in_scope = [&](auto entry) { return entry != regions.end() && entry->first <= last_id; };
  proto::SpaceScrubReply reply;
  auto entry = regions.lower_bound(request.next_region());
  while (is_in_scope(entry)) {
    const RegionId id = entry->first;
    co_await scrub_region(id, reply);
    entry = regions.upper_bound(id);
    if (time_limit > 0s && runtime.get_time() - start_time >= time_limit) break;
  }
  reply.set_next_region(is_in_scope(entry) ? entry->first : last_id + 1);
  reply.set_last_region(last_id);
  for (; is_in_scope(entry); ++entry) {
    reply.set_remaining_bytes(reply.remaining_bytes() + entry->second.live_bytes.get_total_length());
  }
  reply.set_lost_bytes(table_.count_lost_bytes());
  CO_RETURN_IF_ERROR(co_await table_.commit());
  co_return reply;
}

// The interval is divided into slots, and a region belongs to the slot of its id. The first slot follows from
// the wall clock, so a new leader continues the cycle without stored progress.
Task<> Scrubber::run_background_scrub() {
  Runtime& runtime = environment_.runtime;
  const Duration interval = std::max(environment_.config.scrub_interval, kMinSlotDuration);
  const uint64_t slot_count = std::min(interval / kMinSlotDuration, kMaxSlotCount);
  const Duration slot_duration = interval / static_cast<int64_t>(slot_count);
  const std::map<RegionId, Region>& regions = table_.get_regions();
  const Duration wall_time(runtime.get_wall_time());
  TimePoint slot_end = runtime.get_time() - wall_time % slot_duration;
  for (uint64_t slot = wall_time / slot_duration % slot_count;; slot = (slot + 1) % slot_count) {
    proto::SpaceScrubReply totals;
    for (auto entry = regions.begin(); entry != regions.end();) {
      const RegionId id = entry->first;
      const uint64_t distance = (slot + slot_count - id % slot_count) % slot_count;
      if (distance == 0) co_await scrub_region(id, totals);
      entry = regions.lower_bound(id + (distance == 0 ? slot_count : distance));
    }
    slot_end += slot_duration;
    co_await runtime.sleep_until(slot_end);
  }
}

Task<> Scrubber::scrub_region(RegionId id, proto::SpaceScrubReply& totals) {
  const Region& region = *table_.find_region(id);
  const uint64_t live_bytes = region.live_bytes.get_total_length();
  RepairResult result{.unfinished_shards = region.layout.get_all_shards()};
  if (!region.is_open()) {
    result = co_await repairer_.repair_rows(id, {0, region.layout.row_count}, result.unfinished_shards);
    scrubbed_bytes_ += live_bytes;
    totals.set_scrubbed_bytes(totals.scrubbed_bytes() + live_bytes);
  }
  if (result.repaired_sector_count > 0) {
    environment_.logger.warn("scrub repaired {} sectors of region {}", result.repaired_sector_count, id);
  }
  totals.set_verified_sector_count(totals.verified_sector_count() + result.verified_sector_count);
  totals.set_repaired_sector_count(totals.repaired_sector_count() + result.repaired_sector_count);
  totals.set_incomplete_region_count(totals.incomplete_region_count() +
                                     (result.unfinished_shards.any() ? 1 : 0));
}

}  // namespace gyrefs::space
