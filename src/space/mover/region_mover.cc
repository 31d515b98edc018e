#include "space/mover/region_mover.h"

#include "space/client/shard_io.h"

namespace gyrefs::space {
namespace {

constexpr size_t kMaxStepsPerJob = 4;
// Each attempt has another executor, because a link between two block servers may be broken.
constexpr size_t kStepAttemptCount = 3;
// Much longer than the delay between two passes of the RebuildScheduler or the RegionCompactor.
constexpr Duration kTargetAvoidanceDuration = 5min;

bool is_same_shard(const Shard& left, const Shard& right) {
  return left.disk == right.disk && left.version == right.version;
}

}  // namespace

RegionMover::RegionMover(const Environment& environment, cluster::Membership& membership, RegionTable& table,
                         ShardAllocator& allocator)
    : environment_(environment),
      membership_(membership),
      table_(table),
      allocator_(allocator),
      dispatcher_(environment, membership) {}

Task<RepairResult> RegionMover::repair_bytes(RegionHandle region, Range bytes, ShardSet shards) {
  const RegionLayout& layout = region->layout;
  bytes = bytes.intersect({0, layout.get_size()});
  if (bytes.is_empty()) co_return RepairResult();
  Job job{region, {layout, layout, shards, {}, {}}, region->get_live_rows(layout.get_rows(bytes))};
  co_await run_job(job);
  co_return job.result;
}

Task<bool> RegionMover::execute_move(std::unique_ptr<RegionMove> move, bool is_narrowed) {
  const RegionHandle region = move->get_region();
  CopyStep step{region->layout, move->get_target(), {}, {}, {}};
  for (size_t index = 0; index < step.target.shards.size(); ++index) {
    step.shards[index] = move->is_new_shard(step.target.shards[index]);
  }
  environment_.count_event("probe_space_move_started");
  std::vector<DiskId> failed_disks;
  bool is_copied = (co_await allocator_.allocate_target(*move, &failed_disks)).ok();
  Job job{region, step, move->get_rows(), 0, true};
  if (is_copied) {
    co_await run_job(job);
    is_copied = job.result.unfinished_shards.none();
  }
  if (region->is_deleted) co_return true;
  // If all of several shards are unfinished, the source is the more probable cause.
  if (job.result.unfinished_shards.count() < std::max<size_t>(2, step.shards.count())) {
    for (size_t index = 0; index < step.target.shards.size(); ++index) {
      if (job.result.unfinished_shards[index]) failed_disks.push_back(step.target.shards[index].disk);
    }
  }
  for (const DiskId disk : failed_disks) record_target_failure(disk);
  if (step.changes_encoding() && (is_copied || !failed_disks.empty()))
    record_packing_result(step.target, failed_disks);
  if (!is_copied || (GYREFS_GUARD(move_target_state) && !is_target_intact(step.target, step.shards))) {
    environment_.count_event("probe_space_move_failed");
    ++consecutive_failure_count_;
    co_return false;
  }
  moved_bytes_ += move->get_rows().get_total_length() * step.shards.count() * kSectorSize;
  ++move_count_;
  consecutive_failure_count_ = 0;
  table_.finish_move(std::move(move), is_narrowed, std::move(job.missing_rows));
  // This is part of the same transaction, so no leader sees an incomplete shard as verified.
  for (size_t index = 0; job.is_target_incomplete && index < step.target.shards.size(); ++index) {
    if (step.shards[index]) table_.set_verified_boot_id(region, index, kUnverifiedBootId);
  }
  // Every live byte has been decoded.
  if (step.changes_encoding()) table_.set_bytes_lost(region, kWholeRange, false);
  co_return true;
}

Task<bool> RegionMover::restore_retained_shard(RegionHandle region, RetainedShard shard) {
  const RangeSet live_rows = region->select_live_rows(shard.rows);
  if (live_rows.is_empty()) co_return true;
  CopyStep step{region->layout, region->layout, ShardSet().set(shard.index), {}, {}};
  step.source.shards[shard.index] = {shard.disk, shard.version};
  const DiskId target_disk = step.target.shards[shard.index].disk;
  const uint64_t boot_id = membership_.get_view().disks[target_disk].boot_id;
  // While the disk stays down, an attempt costs only one row.
  RangeSet first_row;
  first_row.insert(find_next_span(live_rows, 0, 1));
  for (const RangeSet& rows : std::array{first_row, live_rows}) {
    Job job{
        .region = region, .step = step, .rows = rows, .is_move = true, .initial_shards = step.target.shards};
    co_await run_job(job);
    if (job.result.unfinished_shards.any() || !job.missing_rows.is_empty()) co_return false;
  }
  // A restart may have lost the copied sectors, and a move may have read the target before they arrived.
  if (membership_.get_view().disks[target_disk].boot_id != boot_id || region->is_moving ||
      !std::ranges::equal(region->layout.shards, step.target.shards, is_same_shard)) {
    co_return false;
  }
  table_.release_retained_shard(region, shard);
  // This rebuilds the other invalid sectors of the rows, or records their loss.
  table_.request_verification(region);
  co_return true;
}

Task<bool> RegionMover::probe_unrecovered_row(RegionHandle region) {
  const auto entry = unrecovered_bytes_.extract(region->layout.id);
  if (entry.empty()) co_return false;
  co_return (co_await repair_bytes(region, entry.mapped(), region->layout.get_all_shards()))
      .has_unrecovered_row;
}

void RegionMover::record_target_failure(DiskId disk) {
  std::erase_if(target_failures_, [&](const TargetFailure& failure) { return failure.disk == disk; });
  target_failures_.push_back({disk, membership_.get_view().disks[disk].boot_id,
                              environment_.runtime.get_time() + kTargetAvoidanceDuration});
}

std::vector<DiskId> RegionMover::list_failed_targets() const {
  std::vector<DiskId> disks;
  for (const TargetFailure& failure : target_failures_) {
    if (GYREFS_GUARD(failed_target_avoidance) && environment_.runtime.get_time() < failure.expiry_time &&
        membership_.get_view().disks[failure.disk].boot_id == failure.boot_id) {
      disks.push_back(failure.disk);
    }
  }
  return disks;
}

void RegionMover::record_packing_result(const RegionLayout& target, const std::vector<DiskId>& failed_disks) {
  for (const Shard& shard : target.shards) {
    if (std::ranges::count(failed_disks, shard.disk) == 0) {
      packing_failures_.erase(shard.disk);
      continue;
    }
    PackingFailures& failures = packing_failures_[shard.disk];
    ++failures.count;
    failures.expiry_time =
        environment_.runtime.get_time() + LeaseTiming(environment_.config).long_disk_outage;
  }
}

std::vector<DiskId> RegionMover::list_unwritable_targets() const {
  std::vector<DiskId> disks;
  for (const auto& [disk, failures] : packing_failures_) {
    if (failures.count >= kMaxMoveFailureCount && environment_.runtime.get_time() < failures.expiry_time)
      disks.push_back(disk);
  }
  return disks;
}

Task<> RegionMover::run_job(Job& job) {
  std::vector<Task<>> workers;
  workers.reserve(kMaxStepsPerJob);
  for (size_t count = 0; count < kMaxStepsPerJob; ++count) workers.push_back(run_steps(job));
  co_await run_all(environment_.runtime, std::move(workers));
}

Task<> RegionMover::run_steps(Job& job) {
  const DiskId destination = job.step.target.shards[get_first_shard(job.step.shards)].disk;
  while (!job.is_move || job.result.unfinished_shards.none()) {
    const Range rows = find_next_span(job.rows, job.next_row, CopyStep::kMaxRowSpan);
    if (rows.is_empty()) break;
    job.next_row = rows.end;
    const Semaphore::Permit permit = co_await dispatcher_.acquire_destination(destination);
    co_await run_step(job, rows);
  }
}

Task<> RegionMover::run_step(Job& job, Range rows) {
  RepairResult& result = job.result;
  CopyStep step = job.step;
  std::optional<CopyOutcome> outcome;
  ShardSet unfinished_shards;
  StepDispatcher::Executors executors;
  size_t attempt_limit = kStepAttemptCount;
  for (size_t attempt = 0; attempt < attempt_limit && is_source_current(job); ++attempt) {
    if (attempt > 0) environment_.count_event("probe_space_copy_step_repeated");
    step.rows = get_pending_rows(job, job.rows, rows);
    if (step.rows.is_empty()) co_return;
    outcome = co_await dispatcher_.execute_step(step, executors);
    if (outcome && outcome->refused_shards.any()) {
      // The trim of a freed row refuses each write that includes it. The next attempt omits that row.
      const RangeSet refused_rows = get_pending_rows(job, outcome->refused_rows, rows);
      const bool has_freed_row = refused_rows != outcome->refused_rows && GYREFS_GUARD(freed_row_refusal);
      if (has_freed_row) ++attempt_limit;
      if (!has_freed_row || !refused_rows.is_empty()) outcome->failed_shards |= outcome->refused_shards;
    }
    unfinished_shards = outcome ? outcome->failed_shards & step.shards : step.shards;
    // The shards of an earlier layout may have been trimmed, and then look lost.
    if (!outcome || (GYREFS_GUARD(loss_source) && !is_source_current(job))) continue;
    result.repaired_sector_count += outcome->rebuilt_sector_count;
    repaired_bytes_ += outcome->rebuilt_sector_count * kSectorSize;
    if (outcome->rebuilt_sector_count > 0) environment_.count_event("probe_space_sectors_rebuilt");
    record_lost_rows(job, *outcome);
    if (!record_unrecovered_rows(job, *outcome, rows)) unfinished_shards = step.shards;
    // Another executor cannot read a disk that is down either, or recover a lost row.
    ShardSet failed_shards = outcome->failed_shards & step.shards;
    for (size_t index = 0; const Shard& shard : step.target.shards) {
      if (!membership_.get_view().disks[shard.disk].is_up()) failed_shards.reset(index);
      ++index;
    }
    if (failed_shards.none()) break;
  }
  if (job.region->is_deleted) co_return;
  result.unfinished_shards |= is_source_current(job) ? unfinished_shards : step.shards;
  result.has_unexecuted_step |= !outcome;
  if (!outcome) co_return;
  result.verified_sector_count += outcome->verified_sector_count;
  result.has_unrecovered_row |= !get_pending_rows(job, outcome->unrecovered_rows, rows).is_empty();
}

bool RegionMover::is_source_current(const Job& job) {
  return !job.region->is_deleted &&
         std::ranges::equal(job.region->layout.shards, job.initial_shards, is_same_shard);
}

RangeSet RegionMover::get_pending_rows(const Job& job, const RangeSet& rows, Range window) {
  RangeSet pending_rows;
  for (const Range& range : rows.get_ranges(window)) pending_rows.insert(range);
  // A packed layout promises the contents of all its ranges, also of those that die during the copy.
  if (job.step.changes_encoding()) return pending_rows;
  for (const Range& dead_rows : job.region->get_live_rows(window).get_gaps(window))
    pending_rows.erase(dead_rows);
  return pending_rows;
}

// A row that is live now was live throughout the step, so no trim explains its invalid sectors.
void RegionMover::record_lost_rows(const Job& job, const CopyOutcome& outcome) {
  const RegionLayout& layout = job.step.source;
  bool has_new_loss = false;
  for (const Range& rows : outcome.lost_rows.get_ranges()) {
    has_new_loss |= table_.set_bytes_lost(job.region, layout.get_bytes(rows), true);
  }
  if (has_new_loss)
    loss_log_.add_error(fmt::format("region {} has rows that cannot be recovered", layout.id));
  if (job.region->lost_bytes.is_empty()) return;
  for (const Range& rows : outcome.recoverable_rows.get_ranges()) {
    // Shards have been moved and verified without these rows.
    if (table_.set_bytes_lost(job.region, layout.get_bytes(rows), false))
      table_.request_verification(job.region);
  }
}

bool RegionMover::record_unrecovered_rows(Job& job, const CopyOutcome& outcome, Range window) {
  RangeSet rows = get_pending_rows(job, outcome.unrecovered_rows, window);
  if (job.is_move) {
    // The step is repeated, or the move fails.
    if ((outcome.failed_shards & job.step.shards).any()) return true;
    if (outcome.has_read_moved_shards) {
      job.is_target_incomplete |= !rows.is_empty();
    } else {
      for (const Range& range : rows.get_ranges()) job.missing_rows.insert(range);
    }
    return true;
  }
  // The end of a loss or of a retention causes another verification.
  for (const Range& range : outcome.lost_rows.get_ranges()) rows.erase(range);
  for (const RetainedShard& shard : job.region->layout.retained_shards) {
    for (const Range& range : shard.rows.get_ranges()) rows.erase(range);
  }
  if (rows.is_empty()) return true;
  unrecovered_bytes_[job.region->layout.id] = job.step.source.get_bytes(find_next_span(rows, 0, 1));
  return false;
}

// A disk that has restarted may have lost the copy. One that is draining may have been reported as unused.
bool RegionMover::is_target_intact(const RegionLayout& target, ShardSet shards) const {
  const cluster::ClusterView& view = membership_.get_view();
  for (size_t index = 0; const Shard& shard : target.shards) {
    if (!shards[index++]) continue;
    const cluster::DiskState& state = view.disks[shard.disk];
    if (!state.is_up() || state.boot_id != shard.verified_boot_id ||
        view.disk_table.entries[shard.disk].phase != DiskPhase::kActive) {
      return false;
    }
  }
  return true;
}

}  // namespace gyrefs::space
