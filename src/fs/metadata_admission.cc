#include "fs/metadata_admission.h"

#include "base/invariant.h"
#include "fs/inode_format.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "storage/object_store.h"

namespace gyrefs::fs {
namespace {

// Upper bound of the bytes that a call adds beyond its names and data: the headers of its log records and
// entries, a sender state, and the entries that it splits, or else a new inode.
constexpr uint64_t kCallOverhead = 256;
// The live ranges and the share of a region record that a write adds to the region table.
constexpr uint64_t kRegionTableOverhead = 64;

}  // namespace

Task<Result<block::MetadataReservation>> MetadataAdmission::reserve_for_write(
    block::MetadataUse use, InodeId inode, uint64_t byte_count, space::PreallocationCheck check) {
  // A coalesced record repeats the runs that stay inline.
  const uint64_t logged_bytes = 2 * byte_count + kCallOverhead;
  return reserve_space(
      use,
      {{block::KeySpace::kWriteLog, owner_, logged_bytes},
       {block::KeySpace::kObject, inode, storage::estimate_stored_size(byte_count + kCallOverhead)},
       {block::KeySpace::kObject, kRegionTableObject, kRegionTableOverhead}},
      std::move(check));
}

Task<Result<block::MetadataReservation>> MetadataAdmission::reserve_for_entries(InodeId inode,
                                                                                uint64_t byte_count,
                                                                                InodeId new_inode,
                                                                                uint64_t target_size) {
  Demands demands{
      {block::KeySpace::kObject, inode, storage::estimate_stored_size(byte_count + kCallOverhead)}};
  if (new_inode != 0) demands.push_back({block::KeySpace::kObject, new_inode, target_size + kCallOverhead});
  return reserve_space(block::MetadataUse::kGrowth, std::move(demands));
}

Task<Result<block::MetadataReservation>> MetadataAdmission::reserve_for_objects(
    const std::map<InodeId, uint64_t>& growth) {
  Demands demands;
  for (const auto& [id, byte_count] : growth)
    demands.push_back({block::KeySpace::kObject, id, storage::estimate_stored_size(byte_count)});
  return reserve_space(block::MetadataUse::kDeallocation, std::move(demands));
}

Task<Status> MetadataAdmission::wait_while_exhausted() {
  co_return (co_await reserve_space(block::MetadataUse::kCompaction, {})).status();
}

Task<bool> MetadataAdmission::reclaim_space() {
  co_await reclaim_space_();
  co_return true;
}

Task<Result<block::MetadataReservation>> MetadataAdmission::reserve_space(block::MetadataUse use,
                                                                          Demands demands,
                                                                          space::PreallocationCheck check) {
  GYREFS_CHECK_INVARIANT(I6, co_await MayWaitForResources());
  Backoff backoff(environment_.runtime, kPeerRetry);
  const LeaseTiming timing(environment_.config);
  const bool is_preallocated = use == block::MetadataUse::kPreallocatedWrite;
  const Duration grace_period =
      is_preallocated ? timing.preallocated_write_grace_period : timing.metadata_grace_period;
  std::optional<TimePoint>& full_time = full_times_.at(static_cast<size_t>(use));
  std::optional<TimePoint> first_refusal_time;
  while (true) {
    if (auto reservation = blocks_.try_reserve_space(use, demands)) {
      full_time.reset();
      co_return *std::move(reservation);
    }
    const Status status = co_await blocks_.request_credit(use, demands);
    if (status.ok()) continue;
    if (has_error(status, ENOSPC)) {
      if (const auto pending_check = std::exchange(check, nullptr); pending_check && co_await pending_check())
        co_return co_await reserve_space(block::MetadataUse::kPreallocatedWrite, std::move(demands));
      const TimePoint now = environment_.runtime.get_time();
      full_time = full_time.value_or(now);
      if (!first_refusal_time) {
        first_refusal_time = now;
        co_await run_with_timeout(environment_.runtime, grace_period, reclaim_space());
        continue;
      }
      // A write to a preallocated range keeps waiting while others succeed.
      const TimePoint start_time = is_preallocated ? *full_time : std::min(*full_time, *first_refusal_time);
      if (now >= start_time + grace_period) {
        environment_.count_event("metadata_enospc_count");
        co_return status;
      }
    }
    co_await backoff.wait_for_retry();
  }
}

}  // namespace gyrefs::fs
