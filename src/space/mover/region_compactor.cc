#include "space/mover/region_compactor.h"

#include "space/space_client.h"

namespace gyrefs::space {
namespace {

// The copy should not compete with the burst of writes or frees that made the region a candidate, whose data
// may also be deleted soon. The same delay follows a failure.
constexpr Duration kCompactionDelay = 30s;
constexpr Duration kCompactionPassInterval = 1s;
// A region is copied once its dead fraction is this many times the free fraction of the capacity: after the
// delay, and without it.
constexpr double kDueDeadFractionFactor = 0.5;
constexpr double kEarlyDeadFractionFactor = 4;
// After this many failures, the delay also applies while a call waits for space.
constexpr size_t kMaxPromptAttemptCount = 3;
// Applies to the narrowed regions, and to the others.
constexpr size_t kMaxCandidateCount = 4096;
// The candidates that one turn of the event loop places.
constexpr size_t kCandidatesPerTurn = 32;

// Returns the sectors that `region` takes in `shape`, relative to its present ones.
double compute_size_ratio(const Region& region, StripeShape shape) {
  const uint64_t row_count = divide_rounding_up(region.live_bytes.get_total_length(),
                                                std::max(1U, shape.data_shard_count) * kSectorPayloadSize);
  return static_cast<double>(row_count * shape.get_width()) /
         static_cast<double>(std::max<uint64_t>(1, region.get_sector_count()));
}

// The dead grade of a region also counts the dead bytes that `packing` keeps.
bool has_negligible_gain(const Region& region, const RegionLayout& target, const PackedRanges& packing) {
  return !region.is_narrowed && packing.get_packed_size() > region.live_bytes.get_total_length() &&
         target.row_count * target.shards.size() * kDeadGradeCount >
             region.get_sector_count() * (kDeadGradeCount - 1);
}

}  // namespace

RegionCompactor::RegionCompactor(const MoverContext& context)
    : context_(context), jobs_(context.environment.tasks), tasks_(context.environment.tasks) {
  tasks_.spawn(run_passes());
}

Task<bool> RegionCompactor::start_recovery() {
  const uint64_t pass_count = recovery_pass_count_ = started_pass_count_ + 1;
  request_pass();
  while (!has_jobs() && finished_pass_count_ < pass_count) co_await progressed_.wait();
  co_return has_jobs();
}

void RegionCompactor::request_pass() {
  is_pass_requested_ = true;
  pass_requested_.notify_all();
}

Task<> RegionCompactor::run_passes() {
  for (uint64_t change_count = 0;;) {
    is_pass_requested_ = false;
    ++started_pass_count_;
    co_await context_.ledger.wait_until_complete();
    if (std::exchange(change_count, context_.disk_watcher.get_change_count()) != change_count) {
      for (auto& [id, candidate] : candidates_) {
        candidate.retry_time = TimePoint::min();
        candidate.failure_count = 0;
      }
    }
    const Thresholds thresholds = compute_thresholds();
    co_await load_candidates(thresholds.due_grade);
    co_await close_due_regions(thresholds);
    co_await visit_candidates();
    ++finished_pass_count_;
    progressed_.notify_all();
    if (!is_pass_requested_)
      co_await pass_requested_.wait_until(context_.get_time() + kCompactionPassInterval);
  }
}

auto RegionCompactor::compute_thresholds() const -> Thresholds {
  if (has_waiting_call()) return {1, 1, true};
  const double free_fraction = context_.compute_free_fraction();
  const auto compute_grade = [&](double factor) {
    return std::max(1U, static_cast<uint32_t>(factor * free_fraction * kDeadGradeCount));
  };
  return {std::min(compute_grade(kDueDeadFractionFactor), kSparseDeadGrade),
          compute_grade(kEarlyDeadFractionFactor), free_fraction < kLowFreeFraction};
}

Task<> RegionCompactor::load_candidates(uint32_t min_grade) {
  size_t narrowed_count =
      std::ranges::count_if(candidates_, [](const auto& entry) { return entry.second.region->is_narrowed; });
  size_t other_count = candidates_.size() - narrowed_count;
  const TableTotals& totals = context_.table.get_totals();
  if (totals.narrowed_region_count > 0) co_await load_index(std::nullopt, narrowed_cursor_, narrowed_count);
  for (uint32_t grade = kDeadGradeCount - 1; grade >= min_grade && totals.dead_sector_count > 0; --grade)
    co_await load_index(grade, grade_cursors_.at(grade), other_count);
}

Task<> RegionCompactor::load_index(std::optional<uint32_t> grade, RegionId& cursor, size_t& candidate_count) {
  RegionTable& table = context_.table;
  while (candidate_count < kMaxCandidateCount) {
    auto listing = grade ? table.list_regions_of_grade(*grade, cursor, kRegionPageSize)
                         : table.list_regions(RegionIndex::kNarrowed, cursor, kRegionPageSize);
    const auto ids = co_await listing;
    if (!ids.ok()) co_return;
    for (const RegionId id : *ids) {
      if (candidates_.contains(id)) continue;
      const RegionHandle region = co_await context_.find_region(id);
      if (region == nullptr) continue;
      Candidate& candidate = candidates_[id];
      candidate.region = region;
      postpone_candidate(candidate);
      ++candidate_count;
    }
    cursor = ids->size() == kRegionPageSize ? ids->back() : 0;
    if (cursor == 0) co_return;
    co_await context_.environment.runtime.yield();
  }
}

void RegionCompactor::postpone_candidate(Candidate& candidate) {
  candidate.due_time = context_.get_time() + kCompactionDelay;
  candidate.live_bytes = candidate.region->live_bytes.get_total_length();
}

Task<> RegionCompactor::close_due_regions(Thresholds thresholds) {
  std::set<Incarnation> owners;
  for (const auto& [id, candidate] : candidates_) {
    const Region& region = *candidate.region;
    const bool is_due = thresholds.widens_early || candidate.due_time <= context_.get_time();
    if (!is_due || !region.is_open() || owners.contains(region.owner)) continue;
    const std::optional<RegionLayout> target = place_target(region, region.live_bytes.get_total_length());
    if (target && is_improvement(region, *target)) owners.insert(region.owner);
    co_await context_.environment.runtime.yield();
  }
  co_await request_region_closure(context_.environment.runtime, context_.membership, std::move(owners));
}

Task<> RegionCompactor::visit_candidates() {
  std::vector<std::pair<double, RegionId>> order;
  order.reserve(candidates_.size());
  for (const auto& [id, candidate] : candidates_) {
    const StripeShape shape = context_.topology.get_full_shape(candidate.region->stripe_class);
    order.emplace_back(compute_size_ratio(*candidate.region, shape), id);
  }
  std::ranges::sort(order);
  Thresholds thresholds;
  for (size_t visit_count = 0; const auto& [ratio, id] : order) {
    const size_t job_limit = context_.mover.get_job_limit() / 4;
    if (visit_count++ % kCandidatesPerTurn == 0 || jobs_.get_count() >= job_limit) {
      co_await context_.environment.runtime.yield();
      co_await jobs_.wait_for_count_below(job_limit);
      thresholds = compute_thresholds();
    }
    if (!jobs_.contains(id) && !visit_candidate(candidates_.at(id), thresholds)) candidates_.erase(id);
  }
}

bool RegionCompactor::visit_candidate(Candidate& candidate, const Thresholds& thresholds) {
  const Region& region = *candidate.region;
  const TimePoint now = context_.get_time();
  const uint32_t grade = region.get_dead_grade();
  if (region.is_deleted || (!region.is_narrowed && grade < thresholds.due_grade)) return false;
  if (region.is_open() || region.is_moving) return true;
  // A region that still loses bytes would soon need another copy.
  const bool is_shrinking =
      !region.is_narrowed && region.live_bytes.get_total_length() < candidate.live_bytes;
  if (is_shrinking && now >= candidate.due_time) postpone_candidate(candidate);
  const bool is_early = region.is_narrowed ? thresholds.widens_early : grade >= thresholds.early_grade;
  const bool retries_promptly = has_waiting_call() && candidate.failure_count < kMaxPromptAttemptCount;
  if ((now < candidate.due_time && !is_early) || (now < candidate.retry_time && !retries_promptly))
    return true;
  // The end of a job frees the work areas, and causes another pass.
  if (start_job(candidate) || has_jobs()) return true;
  candidate.retry_time = now + kCompactionDelay;
  // Other regions get their turn if this one cannot be compacted now.
  return candidates_.size() < kMaxCandidateCount;
}

bool RegionCompactor::start_job(Candidate& candidate) {
  const Region& region = *candidate.region;
  std::optional<RegionLayout> target = place_target(region, region.live_bytes.get_total_length());
  if (!target) return false;
  if (!is_improvement(region, *target)) {
    if (region.is_narrowed && target->get_shape() == context_.topology.get_full_shape(region.stripe_class))
      context_.table.set_narrowed(candidate.region, false);
    return false;
  }
  const std::shared_ptr<const PackedRanges> packing = pack_live_bytes(region);
  target = packing ? place_target(region, packing->get_packed_size()) : std::nullopt;
  if (!target || !is_improvement(region, *target) || has_negligible_gain(region, *target, *packing)) {
    // The region has too many ranges, and listing them is expensive.
    candidate.failure_count = kMaxPromptAttemptCount;
    candidate.retry_time = context_.get_time() + kCompactionDelay;
    return false;
  }
  target->packing = packing;
  jobs_.spawn(region.layout.id,
              compact_region(region.layout.id, context_.begin_packing(candidate.region, *target)));
  progressed_.notify_all();
  return true;
}

Task<> RegionCompactor::compact_region(RegionId id, std::unique_ptr<RegionMove> move) {
  const bool is_wider = move->get_target().shards.size() > move->get_region()->layout.shards.size();
  const bool is_moved = co_await context_.execute_packing(std::move(move));
  Candidate& candidate = candidates_.at(id);
  postpone_candidate(candidate);
  if (is_moved) {
    context_.environment.count_event(is_wider ? "probe_space_region_widened"
                                              : "probe_space_region_compacted");
    candidate.failure_count = 0;
    // A call that still waits asks again.
    recovery_pass_count_ = 0;
  } else {
    ++candidate.failure_count;
    candidate.retry_time = candidate.due_time;
  }
  co_await context_.commit_table();
  request_pass();
}

std::optional<RegionLayout> RegionCompactor::place_target(const Region& region, uint64_t size) const {
  const DiskMask disks = context_.get_compaction_disks();
  const StripeShape shape = context_.topology.get_shape(region.stripe_class, disks);
  const bool lacks_disks = shape != context_.topology.get_full_shape(region.stripe_class) &&
                           shape.get_width() < region.layout.shards.size();
  // The disks may be back soon, so only a call that waits justifies a copy that is widened again.
  const bool accepts_narrowing = has_waiting_call() && GYREFS_GUARD(degraded_compaction);
  if (region.has_unreadable_rows() || (lacks_disks && !accepts_narrowing)) return std::nullopt;
  return context_.place_packed_copy(region, disks, size);
}

bool RegionCompactor::is_improvement(const Region& region, const RegionLayout& target) const {
  // On disks that the narrowest class fills evenly, a narrower row displaces one of that class.
  const size_t min_width = context_.topology.get_full_shape(StripeClass::kNarrow).get_width();
  if (target.row_count * std::max(min_width, target.shards.size()) <
      region.live_row_count * std::max(min_width, region.layout.shards.size())) {
    return true;
  }
  // The additional parity must not take preallocated space.
  return region.is_narrowed &&
         target.get_shape().parity_shard_count > region.layout.get_shape().parity_shard_count &&
         clamp_balance(context_.ledger.compute_balance(context_.get_target_disks())) >
             target.row_count * target.shards.size() * kSectorPayloadSize;
}

}  // namespace gyrefs::space
