#include "fs/metanode/compactor.h"

#include "base/guard.h"
#include "fs/client/metanode_client.h"
#include "fs/metanode/block_map.h"
#include "fs/metanode/sender_state.h"
#include "fs/snapshot/version_writer.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

// A backlog below the step size waits this long for more data.
constexpr Duration kCompactionDelay = 500ms;
constexpr Duration kMaxAppendDelay = 1s;
// A step moves at most Config::log_size divided by this, and the backlog is limited to log_size.
constexpr uint64_t kStepsPerLog = 4;
constexpr size_t kMaxStepRangeCount = 2048;
// Without space for extents, further ranges stay inline.
constexpr uint64_t kMaxBacklogRangeCount = 1 << 20;
// At a handover, a smaller backlog takes less space inline than in a row of its own.
constexpr uint64_t kMinPaddedSize = 2 * kKiB;
// A file that grows by at most kMinPaddedSize at a time is examined again in windows of this size.
constexpr uint64_t kWindowSize = 64 * kKiB;

// Returns the ranges in which `stored` and `original` have equal inline data.
RangeSet find_equal_ranges(const std::vector<Mapping>& stored, const MappingSet& original) {
  RangeSet ranges;
  for (const Mapping& mapping : stored) {
    if (mapping.kind != Mapping::Kind::kInline) continue;
    for (const Mapping& part : original.get_mappings(mapping.range)) {
      if (part.data.get_view() == mapping.get_slice(part.range).data.get_view()) ranges.insert(part.range);
    }
  }
  return ranges;
}

}  // namespace

void Compactor::observe_mappings(InodeId id, const std::vector<Mapping>& mappings) {
  for (const Mapping& mapping : mappings) {
    const bool is_inline = mapping.kind == Mapping::Kind::kInline;
    update_backlog(id, mapping.range, is_inline);
    has_new_data_ |= is_inline;
    // A log that grows slowly, or under changing metanodes, never has a long run in the backlog.
    const uint64_t boundary = mapping.range.end / kWindowSize * kWindowSize;
    if (is_inline && boundary > mapping.range.begin && mapping.range.get_length() <= kMinPaddedSize)
      update_backlog(id, {boundary - kWindowSize, boundary}, true);
  }
  start_compaction_if_due();
}

void Compactor::adopt_backlog(const proto::AdoptBacklogRequest& request) {
  for (const auto& range : request.ranges())
    update_backlog(request.inode(), {range.begin(), range.end()}, true);
  has_new_data_ = true;
  start_compaction_if_due();
}

void Compactor::start_compaction_if_due() {
  if (!has_new_data_ || backlog_size_ < packer_.get_row_size()) return;
  if (is_idle()) tasks_.spawn(run_compaction());
  if (backlog_size_ >= get_step_size()) backlog_filled_.notify_all();
}

uint64_t Compactor::get_step_size() const {
  return std::max(context_.config.log_size / kStepsPerLog, packer_.get_row_size());
}

void Compactor::update_backlog(InodeId id, Range range, bool is_inline) {
  if (is_inline ? backlog_range_count_ >= kMaxBacklogRangeCount : !backlog_.contains(id)) return;
  RangeSet& ranges = backlog_[id];
  backlog_size_ -= ranges.get_total_length();
  backlog_range_count_ -= ranges.get_range_count();
  is_inline ? ranges.insert(range) : ranges.erase(range);
  backlog_size_ += ranges.get_total_length();
  backlog_range_count_ += ranges.get_range_count();
  if (ranges.is_empty()) backlog_.erase(id);
}

Task<> Compactor::wait_for_capacity() {
  const TimePoint deadline = context_.runtime.get_time() + kMaxAppendDelay;
  while (is_draining_ || (backlog_size_ >= context_.config.log_size && !is_idle() && !is_blocked_)) {
    context_.count_event("compaction_wait_count");
    if (!co_await step_finished_.wait_until(deadline)) co_return;
  }
}

Task<> Compactor::drain_backlog() {
  is_draining_ = has_new_data_ = true;
  // The step in progress, and an append batch, may add to the backlog.
  remaining_step_count_ = backlog_size_ / get_step_size() + backlog_range_count_ / kMaxStepRangeCount + 3;
  if (is_idle()) tasks_.spawn(run_compaction());
  backlog_filled_.notify_all();
  co_await tasks_.join();
}

Task<> Compactor::run_compaction() {
  while (has_new_data_) {
    const TimePoint deadline = context_.runtime.get_time() + kCompactionDelay;
    while (!is_draining_ && (is_blocked_ || backlog_size_ < get_step_size())) {
      if (!co_await backlog_filled_.wait_until(deadline)) break;
    }
    // After new data, only a full step follows without a delay.
    do {
      has_new_data_ = false;
      const uint64_t min_size = is_draining_ ? kMinPaddedSize + 1 : packer_.get_row_size();
      if (backlog_size_ < min_size || remaining_step_count_ == 0) break;
      --remaining_step_count_;
      is_blocked_ = !co_await run_step();
      step_finished_.notify_all();
    } while (!is_blocked_ && !has_new_data_);
  }
}

Task<bool> Compactor::run_step() {
  std::vector<Job> jobs = take_jobs();
  // The runs of all jobs are loaded first, so that they reach the packer together.
  for (const auto phase : {&Compactor::load_runs, &Compactor::move_runs}) {
    std::vector<Task<Status>> tasks;
    tasks.reserve(jobs.size());
    for (Job& job : jobs) tasks.push_back((this->*phase)(job));
    // The data of an inode that is deleted or unreadable stays where it is.
    co_await collect_all(context_.runtime, std::move(tasks));
  }
  co_return std::ranges::any_of(jobs, [](const Job& job) { return job.removed_size > 0; });
}

std::vector<Compactor::Job> Compactor::take_jobs() {
  std::vector<Job> jobs;
  uint64_t remaining_size = get_step_size();
  for (size_t count = 0; count < kMaxStepRangeCount && remaining_size > 0 && !backlog_.empty(); ++count) {
    auto entry = backlog_.lower_bound(next_id_);
    if (entry == backlog_.end()) entry = backlog_.begin();
    next_id_ = entry->first;
    Range range = entry->second.find_next_range(0).value();
    range.end = std::min(range.end, range.begin + remaining_size);
    remaining_size -= range.get_length();
    update_backlog(next_id_, range, false);
    if (jobs.empty() || jobs.back().id != next_id_) jobs.push_back({.id = next_id_});
    jobs.back().ranges.push_back(range);
    jobs.back().removed_size += range.get_length();
  }
  ++next_id_;
  return jobs;
}

// The backlog is in this node's memory only. It follows a role that this node has ceded, which fails the job.
// A role that has moved for another reason is taken back.
Task<Result<LockedInode>> Compactor::lock_inode(const Job& job) {
  co_await owner_.wait_for_log_space();
  Result<LockedInode> inode = co_await owner_.lock_live(job.id);
  if (!has_error(inode, ClusterError::kNotMetanode)) co_return inode;
  if (!owner_.has_ceded_role(job.id)) co_return co_await owner_.take_over_live(job.id);
  proto::AdoptBacklogRequest request;
  for (const Range& range : job.ranges) {
    proto::AdoptBacklogRequest::InlineRange& message = *request.add_ranges();
    message.set_begin(range.begin);
    message.set_end(range.end);
  }
  const InodeReference cached = inodes_.get(job.id);
  CO_RETURN_IF_ERROR(co_await call_metanode<proto::MetanodeAcknowledgement>(context_, *cached, request));
  co_return inode;
}

Task<Status> Compactor::load_runs(Job& job) {
  std::erase_if(job.ranges, [](const Range& range) { return range.get_length() <= kInlineDataLimit; });
  if (job.ranges.empty()) co_return Status();
  co_await log_.wait_for_space();
  CO_ASSIGN_OR_RETURN(const LockedInode inode, co_await lock_inode(job));
  for (const Range& range : job.ranges) {
    CO_ASSIGN_OR_RETURN(std::vector<Mapping> stored, co_await read_block_map(inode, range, SIZE_MAX));
    for (Mapping& mapping : stored) mapping = mapping.get_slice(mapping.range.intersect(range));
    for (Mapping& run : join_inline_runs(stored)) {
      if (run.data.size() > kInlineDataLimit) job.runs.push_back(std::move(run));
    }
  }
  job.header_version_size = estimate_header_version(inode);
  if (inode.record.preallocated_bytes() == 0) co_return Status();
  for (const Mapping& run : job.runs) {
    CO_ASSIGN_OR_RETURN(const auto preallocations,
                        co_await read_block_map(inode, run.range, SIZE_MAX, KeyPrefix::kPreallocation));
    for (const Mapping& preallocation : preallocations) job.preallocated_ranges.insert(preallocation.range);
  }
  co_return Status();
}

// A version of the header that exceeds the removed inline data raises the permanent bytes, so it must not use
// the level of kCompaction.
Task<Result<block::MetadataReservation>> Compactor::reserve_metadata(const Job& job,
                                                                     const std::vector<Mapping>& packed,
                                                                     uint64_t record_size) {
  MetadataAdmission& admission = context_.metadata_admission;
  uint64_t removed_size = 0;
  for (const Mapping& mapping : packed) removed_size += mapping.range.get_length();
  block::MetadataReservation version_space;
  if (job.header_version_size > removed_size && GYREFS_GUARD(compaction_version_reservation)) {
    const ObjectGrowth growth{{job.id, job.header_version_size}};
    CO_ASSIGN_OR_RETURN(version_space, co_await admission.reserve_for_objects(growth));
  }
  CO_ASSIGN_OR_RETURN(auto reservation, co_await admission.reserve_for_write(block::MetadataUse::kCompaction,
                                                                             job.id, record_size));
  reservation.merge(std::move(version_space));
  co_return reservation;
}

Task<Status> Compactor::move_runs(Job& job) {
  const auto check = [&]() -> Task<RangeSet> { co_return job.preallocated_ranges; };
  const std::vector<Mapping> packed = co_await packer_.pack_runs(job.runs, std::ref(check), is_draining_);
  RangeSet unpacked;
  for (const Mapping& run : job.runs) unpacked.insert(run.range);
  proto::WriteRecord record;
  serialize_mappings(packed, *record.mutable_mappings());
  std::vector<space::Extent> extents;
  collect_extents(record.mappings(), extents);
  Result<block::MetadataReservation> reservation = make_error(ENOSPC);
  if (!packed.empty()) reservation = co_await reserve_metadata(job, packed, record.ByteSizeLong());
  if (reservation.ok()) {
    for (const Mapping& mapping : packed) unpacked.erase(mapping.range);
  } else {
    context_.extents.discard(extents);
  }
  for (const Range& range : unpacked.get_ranges()) update_backlog(job.id, range, true);
  job.removed_size -= unpacked.get_total_length();
  if (!reservation.ok()) co_return reservation.status();

  co_return co_await log_extents(job.id, packed,
                                 [&](uint64_t sequence) { return replace_runs(job, packed, sequence); });
}

Task<Result<bool>> Compactor::store_runs(InodeId id, std::vector<Mapping> runs, ExtentEditor edit) {
  co_await log_.wait_for_space();
  const auto reservation = co_await context_.metadata_admission.reserve_for_write(
      block::MetadataUse::kCompaction, id, 3 * runs.size() * kMaxMappingSize);
  if (!reservation.ok()) co_return false;
  const auto find_preallocated_ranges = []() -> Task<RangeSet> { co_return RangeSet(); };
  const std::vector<Mapping> packed =
      co_await packer_.pack_runs(std::move(runs), find_preallocated_ranges, /*allows_padding=*/true);
  if (packed.empty()) co_return false;
  const auto commit = [&](uint64_t sequence) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(LockedInodes locked, co_await owner_.take_over({id}));
    LockedInode& inode = locked.at(id);
    InodeChange change{.kind = ChangeKind::kCommitted};
    CO_RETURN_IF_ERROR(co_await record_compaction(inode, change, sequence));
    CO_RETURN_IF_ERROR(co_await edit(inode, change, packed));
    co_return co_await owner_.commit(std::move(change), inode);
  };
  CO_RETURN_IF_ERROR(co_await log_extents(id, packed, std::ref(commit)));
  co_return true;
}

Task<Status> Compactor::log_extents(InodeId id, const std::vector<Mapping>& packed,
                                    std::function<Task<Status>(uint64_t)> commit) {
  proto::WriteRecord record;
  serialize_mappings(packed, *record.mutable_mappings());
  record.set_kind(proto::WriteRecord::COMPACTION);
  record.set_inode(id);
  record.set_sequence(log_.get_next_position());
  co_await log_.append(record);
  const Status status = co_await commit(record.sequence());
  if (!status.ok()) {
    std::vector<space::Extent> extents;
    collect_extents(record.mappings(), extents);
    co_await context_.extents.free(std::move(extents));
  }
  log_.retire(record.sequence());
  co_return status;
}

Task<Status> Compactor::record_compaction(LockedInode& inode, InodeChange& change, uint64_t sequence) {
  const Incarnation incarnation = context_.membership.get_incarnation();
  CO_ASSIGN_OR_RETURN(proto::SenderState sender,
                      co_await load_sender_state(context_, inode, change, incarnation));
  sender.set_compaction_sequence(sequence);
  store_sender_state(inode, change, incarnation, sender);
  co_return Status();
}

// Changes nothing if it fails.
Task<Status> Compactor::replace_runs(const Job& job, const std::vector<Mapping>& packed, uint64_t sequence) {
  MappingSet original;
  for (const Mapping& run : job.runs) original.overwrite(run);
  CO_ASSIGN_OR_RETURN(LockedInode inode, co_await lock_inode(job));
  MappingSet outdated;
  std::vector<Mapping> replacements;
  for (const Mapping& mapping : packed) {
    CO_ASSIGN_OR_RETURN(const auto stored, co_await read_block_map(inode, mapping.range, SIZE_MAX));
    outdated.overwrite(mapping);
    for (const Range& range : GYREFS_GUARD(compaction_comparison)
                                  ? find_equal_ranges(stored, original).get_ranges(mapping.range)
                                  : std::vector{mapping.range}) {
      outdated.erase(range, &replacements);
    }
  }
  InodeChange change{.kind = ChangeKind::kCommitted};
  CO_RETURN_IF_ERROR(co_await record_compaction(inode, change, sequence));
  CO_RETURN_IF_ERROR(co_await relocate_mappings(inode, change, replacements));
  add_pending_frees(inode, change, outdated.get_mappings());
  context_.count_event("inline_compaction_count");
  co_return co_await owner_.commit(std::move(change), inode);
}

}  // namespace gyrefs::fs
