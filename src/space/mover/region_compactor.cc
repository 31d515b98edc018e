#include "space/mover/region_compactor.h"

#include "base/timeouts.h"
#include "space/space_client.h"

namespace gyrefs::space {
namespace {

// The copy should not compete with the burst of writes or frees that made the region a candidate, whose data
// may also be deleted soon. The same delay follows a failure.
constexpr Duration kCompactionDelay = 30s;
constexpr Duration kCompactionPassInterval = 1s;
// A write that waits for space keeps the regions of its earlier pieces open. Others finish within this time.
constexpr Duration kWaitingOwnerClosureTimeout = 1s;
constexpr size_t kMaxCandidateCount = 4096;
// The candidates that one turn of the event loop places.
constexpr size_t kCandidatesPerTurn = 32;

}  // namespace

RegionCompactor::RegionCompactor(const MoverContext& context)
    : context_(context), jobs_(context.environment.tasks), tasks_(context.environment.tasks) {
  tasks_.spawn(run_passes());
}

bool RegionCompactor::add_narrowed_region(const RegionHandle& region) {
  return candidates_.size() < 2 * kMaxCandidateCount && hold_target_space(add_candidate(region));
}

void RegionCompactor::serve_waiting_writer(Incarnation owner) {
  for (const RegionHandle& region : context_.table.get_regions_of(owner)) {
    const auto entry = candidates_.find(region->layout.id);
    if (entry == candidates_.end()) continue;
    TimePoint& deadline = entry->second.closure_deadline;
    deadline = std::min(deadline, context_.get_time() + kWaitingOwnerClosureTimeout);
  }
  hold_further_targets(/*includes_sparse_regions=*/true);
  end_delays();
  request_pass();
}

void RegionCompactor::request_pass() {
  is_pass_requested_ = true;
  pass_requested_.notify_all();
}

Task<> RegionCompactor::run_passes() {
  Runtime& runtime = context_.environment.runtime;
  RegionId narrowed_cursor = 0;
  RegionId sparse_cursor = 0;
  for (;;) {
    is_pass_requested_ = false;
    co_await load_candidates(RegionIndex::kNarrowed, context_.table.get_totals().narrowed_region_count,
                             narrowed_cursor);
    co_await load_candidates(RegionIndex::kSparse, context_.table.get_totals().sparse_region_count,
                             sparse_cursor);
    if (!candidates_.empty() && context_.is_short_of_space()) end_delays();
    co_await close_due_regions();
    size_t visit_count = 0;
    for (auto entry = candidates_.begin(); entry != candidates_.end();) {
      co_await jobs_.wait_for_count_below(context_.mover.get_job_limit() / 4);
      if (jobs_.contains(entry->first) || visit_candidate(entry->second)) {
        ++entry;
      } else {
        release_hold(entry->second);
        entry = candidates_.erase(entry);
      }
      if (++visit_count % kCandidatesPerTurn == 0) co_await runtime.yield();
    }
    if (!is_pass_requested_)
      co_await pass_requested_.wait_until(runtime.get_time() + kCompactionPassInterval);
  }
}

Task<> RegionCompactor::load_candidates(RegionIndex index, uint64_t region_count, RegionId& cursor) {
  while (region_count > 0 && candidates_.size() < kMaxCandidateCount) {
    const auto ids = co_await context_.table.list_regions(index, cursor, kRegionPageSize);
    if (!ids.ok()) co_return;
    for (const RegionId id : *ids) {
      if (candidates_.contains(id)) continue;
      const RegionHandle region = co_await context_.find_region(id);
      if (region == nullptr || candidates_.contains(id)) continue;
      Candidate& candidate = add_candidate(region);
      if (region->is_narrowed) hold_target_space(candidate);
    }
    cursor = ids->size() == kRegionPageSize ? ids->back() : 0;
    if (cursor == 0) co_return;
    co_await context_.environment.runtime.yield();
  }
}

auto RegionCompactor::add_candidate(const RegionHandle& region) -> Candidate& {
  Candidate& candidate = candidates_[region->layout.id];
  candidate.region = region;
  postpone_candidate(candidate);
  return candidate;
}

void RegionCompactor::end_delays() {
  for (auto& [id, candidate] : candidates_) {
    candidate.live_bytes = 0;
    if (!candidate.has_failed) candidate.due_time = std::min(candidate.due_time, context_.get_time());
  }
}

void RegionCompactor::postpone_candidate(Candidate& candidate) {
  candidate.due_time = context_.get_time() + kCompactionDelay;
  candidate.live_bytes = candidate.region->live_bytes.get_total_length();
}

Task<> RegionCompactor::close_due_regions() {
  std::set<Incarnation> owners;
  for (const auto& [id, candidate] : candidates_) {
    if (candidate.hold && candidate.region->is_open() && candidate.due_time <= context_.get_time()) {
      owners.insert(candidate.region->owner);
    }
  }
  return request_region_closure(context_.environment.runtime, context_.membership, std::move(owners));
}

bool RegionCompactor::visit_candidate(Candidate& candidate) {
  const Region& region = *candidate.region;
  const TimePoint now = context_.get_time();
  if (region.is_deleted || (!region.is_narrowed && !region.is_sparse())) return false;
  if (now < candidate.due_time || region.is_moving) return true;
  if (region.is_open()) {
    const Duration closure_timeout = 2 * LeaseTiming(context_.environment.config).base_period;
    if (now > std::min(candidate.closure_deadline, candidate.due_time + closure_timeout))
      release_hold(candidate);
    return true;
  }
  // A region that still loses bytes would soon need another copy.
  const uint64_t live_bytes = region.live_bytes.get_total_length();
  const bool is_shrinking = !region.is_narrowed && live_bytes < candidate.live_bytes;
  postpone_candidate(candidate);
  if (is_shrinking) return true;

  release_hold(candidate);
  candidate.has_failed = false;
  std::optional<RegionLayout> target = place_target(region, live_bytes);
  // Other regions get their turn if this one cannot be compacted now.
  const bool has_room = candidates_.size() < kMaxCandidateCount;
  if (!target) return has_room;
  if (is_improvement(region, *target)) {
    const std::shared_ptr<const PackedRanges> packing = pack_live_bytes(region);
    target = packing ? place_target(region, packing->get_packed_size()) : std::nullopt;
    candidate.has_failed = !target || !is_improvement(region, *target);
    if (candidate.has_failed) return has_room;
    target->packing = packing;
    jobs_.spawn(region.layout.id,
                compact_region(region.layout.id, context_.begin_packing(candidate.region, *target)));
  } else if (target->get_shape() == context_.placement.get_full_shape(region.stripe_class)) {
    context_.table.set_narrowed(candidate.region, false);
  }
  return true;
}

Task<> RegionCompactor::compact_region(RegionId id, std::unique_ptr<RegionMove> move) {
  const bool is_wider = move->get_target().shards.size() > move->get_region()->layout.shards.size();
  const bool is_moved = co_await context_.execute_packing(std::move(move));
  if (is_moved)
    context_.environment.count_event(is_wider ? "probe_space_region_widened"
                                              : "probe_space_region_compacted");
  Candidate& candidate = candidates_.at(id);
  candidate.has_failed = !is_moved;
  postpone_candidate(candidate);
  // The freed space goes to the next target before a writer can take it.
  if (is_moved) hold_further_targets(/*includes_sparse_regions=*/false);
  request_pass();
  co_await context_.commit_table();
}

std::optional<RegionLayout> RegionCompactor::place_target(const Region& region, uint64_t size) const {
  const DiskMask disks = context_.get_target_disks();
  const StripeShape shape = context_.placement.get_shape(region.stripe_class, disks);
  const bool lacks_disks = shape != context_.placement.get_full_shape(region.stripe_class) &&
                           shape.get_width() < region.layout.shards.size();
  if (region.has_unreadable_rows() || lacks_disks) return std::nullopt;
  return context_.placement.place_whole_region(region.stripe_class, disks, size);
}

bool RegionCompactor::is_improvement(const Region& region, const RegionLayout& target) const {
  const RegionPlacement& placement = context_.placement;
  // On disks that the narrowest class fills evenly, a narrower row displaces one of that class.
  const size_t min_width = placement.get_full_shape(StripeClass::kNarrow).get_width();
  if (target.row_count * std::max(min_width, target.shards.size()) <
      region.live_row_count * std::max(min_width, region.layout.shards.size())) {
    return true;
  }
  // The additional parity must not take preallocated space.
  return region.is_narrowed &&
         target.get_shape().parity_shard_count > region.layout.get_shape().parity_shard_count &&
         placement.count_available_bytes(context_.get_target_disks()) >
             placement.count_withheld_bytes() + target.row_count * target.shards.size() * kSectorPayloadSize;
}

bool RegionCompactor::hold_target_space(Candidate& candidate) {
  const Region& region = *candidate.region;
  if (candidate.hold) return true;
  if (region.is_deleted || region.is_moving) return false;
  const std::optional<RegionLayout> target = place_target(region, region.live_bytes.get_total_length());
  if (!target || !is_improvement(region, *target)) return false;
  candidate.hold.emplace(context_.table.hold_space(target->get_disks(), target->row_count));
  ++hold_count_;
  return true;
}

void RegionCompactor::hold_further_targets(bool includes_sparse_regions) {
  size_t attempt_count = 0;
  for (auto& [id, candidate] : candidates_) {
    const Region& region = *candidate.region;
    if (candidate.hold || candidate.has_failed || region.is_open()) continue;
    if (!region.is_narrowed && !includes_sparse_regions) continue;
    hold_target_space(candidate);
    if (++attempt_count == kCandidatesPerTurn) return;
  }
}

void RegionCompactor::release_hold(Candidate& candidate) {
  if (candidate.hold) --hold_count_;
  candidate.hold.reset();
}

}  // namespace gyrefs::space
