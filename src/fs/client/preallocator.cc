#include "fs/client/preallocator.h"

#include <absl/cleanup/cleanup.h>

#include "fs/client/file_reader.h"
#include "fs/client/metanode_client.h"
#include "fs/snapshot/version_space.h"

namespace gyrefs::fs {
namespace {

// Upper bound of the bytes of the entries of the last record of a call.
constexpr uint64_t kMaxStepSize = kMaxUnallocatedRangeCount * kMaxMappingSize;
// The most holes that an earlier record preallocates.
constexpr uint64_t kMaxStepHoleCount = 1024;
// zero_range reserves a range up to this size without counting its allocated bytes first.
constexpr uint64_t kMaxDoublyReservedSize = kMiB;

// Removes space from `unused` for as much of `holes` as it covers, and returns the preallocations.
std::vector<Mapping> assign_space(const MappingMessages& holes, std::vector<space::Extent>& unused) {
  std::vector<Mapping> preallocations;
  for (const proto::FileMapping& message : holes) {
    for (Range hole = Mapping::parse(message).range; !hole.is_empty() && !unused.empty();) {
      space::Extent& extent = unused.back();
      const space::Extent part{extent.region, extent.offset, std::min(hole.get_length(), extent.length)};
      preallocations.push_back(map_extents(hole.begin, {part}).front());
      hole.begin += part.length;
      extent.offset += part.length;
      extent.length -= part.length;
      if (extent.length == 0) unused.pop_back();
    }
  }
  return preallocations;
}

uint64_t count_unused_bytes(const std::vector<space::Extent>& unused) {
  uint64_t byte_count = 0;
  for (const space::Extent& extent : unused) byte_count += extent.length;
  return byte_count;
}

}  // namespace

Task<Status> Preallocator::preallocate(InodeReference inode, Range range, uint64_t minimum_size,
                                       CheckedMode checked_mode) {
  UnusedExtents unused;
  const Status status = co_await assign_all_holes(inode, range, minimum_size, checked_mode, unused);
  context_.extents.discard(unused);
  if (!status.ok()) co_return status;
  co_return minimum_size == 0 ? Status() : co_await publisher_.publish_size(inode, minimum_size);
}

// No token is held while the space is reserved (I6), so an attempt can find that it needs more.
Task<Status> Preallocator::zero_range(InodeReference inode, Range range, uint64_t minimum_size,
                                      CheckedMode checked_mode) {
  ReplacementSize size{.hole_bytes = range.get_length() <= kMaxDoublyReservedSize ? range.get_length() : 0};
  Status refusal;
  uint64_t refused_bytes = kInfinity;
  while (true) {
    std::optional<ReplacementSize> required;
    const Status status =
        co_await reserve_and_replace(inode, range, minimum_size, checked_mode, size, required);
    if (has_error(status, ENOSPC) && size.hole_bytes > 0) {
      // The range may have fewer holes, for example because another node has allocated it.
      refusal = status;
      refused_bytes = std::exchange(size, {}).hole_bytes;
      continue;
    }
    if (!status.ok()) co_return status;
    if (!required) break;
    if (required->hole_bytes >= refused_bytes) co_return refusal;
    // The doubling bounds the number of attempts while another call fills the preallocations of the range.
    size = {required->hole_bytes, std::min(std::max(required->allocated_bytes, 2 * size.allocated_bytes),
                                           range.get_length() - required->hole_bytes)};
  }
  if (minimum_size > 0) CO_RETURN_IF_ERROR(co_await publisher_.publish_size(inode, minimum_size));
  if (size.allocated_bytes > kMaxDoublyReservedSize) co_await reclaim_overdraft();
  co_return Status();
}

Task<Status> Preallocator::complete_zeroing(InodeReference inode, Range range, uint64_t generation) {
  CO_ASSIGN_OR_RETURN(const auto map, co_await fetch_committed_map(context_, *inode, range, /*max_count=*/1));
  if (map.generation() != generation && GYREFS_GUARD(zeroing_before_truncation)) {
    // A later truncation frees the preallocations beyond its size.
    CO_ASSIGN_OR_RETURN(const uint64_t size, co_await fetch_exact_size(context_, *inode));
    range.end = std::clamp(size, range.begin, range.end);
  }
  uint64_t byte_count = 0;
  for (Range remainder = range; !remainder.is_empty();) {
    CO_ASSIGN_OR_RETURN(const auto allocation, co_await fetch_allocation(context_, *inode, remainder));
    remainder.begin = allocation.end();
    for (const proto::FileMapping& hole : allocation.unallocated_ranges()) byte_count += hole.length();
  }
  if (byte_count == 0) co_return Status();
  CO_ASSIGN_OR_RETURN(const space::Extent extent, co_await context_.extents.preallocate(byte_count));
  UnusedExtents unused{extent};
  const Status status = co_await run_steps(inode, range, unused);
  context_.extents.discard(unused);
  co_return status;
}

Task<> Preallocator::wait_for_replacements() {
  const auto replacements = replacements_;
  for (const std::shared_ptr<Event>& finished : replacements) co_await finished->wait();
}

// No token is held while the space is reserved (I6), so the holes may change between the count and the
// record.
Task<Status> Preallocator::assign_all_holes(InodeReference inode, Range range, uint64_t minimum_size,
                                            CheckedMode checked_mode, UnusedExtents& unused) {
  Status refusal;
  uint64_t refused_bytes = kInfinity;
  while (true) {
    CO_ASSIGN_OR_RETURN(const MissingSpace missing,
                        co_await try_to_complete(inode, range, minimum_size, checked_mode, unused));
    if (missing.hole_count == 0) co_return Status();
    if (const uint64_t unused_bytes = count_unused_bytes(unused); missing.byte_count > unused_bytes) {
      if (missing.byte_count >= refused_bytes) co_return refusal;
      const auto extent = co_await context_.extents.preallocate(missing.byte_count - unused_bytes);
      if (!extent.ok()) {
        // Another node may have taken the space for the same range.
        refusal = extent.status();
        refused_bytes = missing.byte_count;
        continue;
      }
      refused_bytes = kInfinity;
      unused.push_back(*extent);
    }
    if (missing.hole_count > kMaxUnallocatedRangeCount)
      CO_RETURN_IF_ERROR(co_await run_steps(inode, missing.range, unused));
  }
}

Task<Result<Preallocator::MissingSpace>> Preallocator::try_to_complete(InodeReference inode, Range range,
                                                                       uint64_t minimum_size,
                                                                       CheckedMode checked_mode,
                                                                       UnusedExtents& unused) {
  CO_ASSIGN_OR_RETURN(const auto reservation, co_await reserve_metadata(*inode));
  CO_ASSIGN_OR_RETURN(const token::TokenPin pin,
                      co_await writer_.pin_for_logging(inode, range, checked_mode));
  co_await flusher_.flush(inode);
  MissingSpace missing{.range = range};
  MappingMessages holes;
  for (Range remainder = range; !remainder.is_empty();) {
    CO_ASSIGN_OR_RETURN(const auto allocation, co_await fetch_allocation(context_, *inode, remainder));
    CO_RETURN_IF_ERROR(co_await admission_.admit_write(inode));
    remainder.begin = allocation.end();
    for (const proto::FileMapping& hole : allocation.unallocated_ranges()) {
      missing.byte_count += hole.length();
      if (++missing.hole_count <= kMaxUnallocatedRangeCount) *holes.Add() = hole;
    }
  }
  if (missing.hole_count > kMaxUnallocatedRangeCount || missing.byte_count > count_unused_bytes(unused))
    co_return missing;
  std::vector<Mapping> preallocations = assign_space(holes, unused);
  const Status status =
      co_await writer_.log_modification(inode, range, {}, minimum_size, std::move(preallocations));
  co_await flusher_.flush(inode);
  if (!status.ok()) co_return status;
  co_return MissingSpace();
}

Task<Status> Preallocator::run_steps(InodeReference inode, Range range, UnusedExtents& unused) {
  while (!range.is_empty() && !unused.empty()) {
    // The reservation of a step takes about three units of a disk log, which a full file system may not have.
    const uint64_t max_hole_count =
        context_.blocks.get_page_space().free_bytes < context_.blocks.get_step_size()
            ? kMaxUnallocatedRangeCount
            : std::clamp<uint64_t>(context_.blocks.get_step_size() / (2 * kMaxMappingSize),
                                   kMaxUnallocatedRangeCount, kMaxStepHoleCount);
    CO_ASSIGN_OR_RETURN(const auto reservation,
                        co_await admission_.reserve_for_write(block::MetadataUse::kGrowth, inode->id,
                                                              max_hole_count * kMaxMappingSize));
    CO_ASSIGN_OR_RETURN(const token::TokenPin pin, co_await writer_.pin_for_logging(inode, range));
    co_await flusher_.flush(inode);
    CO_ASSIGN_OR_RETURN(auto allocation, co_await fetch_allocation(context_, *inode, range));
    MappingMessages& holes = *allocation.mutable_unallocated_ranges();
    if (const int count = static_cast<int>(max_hole_count); holes.size() > count) {
      allocation.set_end(holes[count].offset());
      holes.DeleteSubrange(count, holes.size() - count);
    }
    const Range step{std::exchange(range.begin, allocation.end()), allocation.end()};
    CO_RETURN_IF_ERROR(co_await admission_.admit_write(inode));
    co_await log_preallocations(inode, step, assign_space(holes, unused));
  }
  co_return Status();
}

Task<Status> Preallocator::reserve_and_replace(InodeReference inode, Range range, uint64_t minimum_size,
                                               CheckedMode checked_mode, ReplacementSize size,
                                               std::optional<ReplacementSize>& required) {
  UnusedExtents unused;
  const auto finished = std::make_shared<Event>();
  const absl::Cleanup finish_replacement = [&] {
    replacements_.remove(finished);
    finished->set();
  };
  CO_ASSIGN_OR_RETURN(const auto reservation, co_await reserve_metadata(*inode));
  CO_ASSIGN_OR_RETURN(
      const auto hole_reservation,
      co_await admission_.reserve_for_write(block::MetadataUse::kDeallocation, inode->id, kMaxStepSize));
  CO_ASSIGN_OR_RETURN(const auto version_space, co_await reserve_for_removal(context_, inode, range));
  const auto reserve_space = [&](uint64_t byte_count, bool allows_overdraft) -> Task<Status> {
    if (byte_count == 0) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto extent,
                        co_await context_.extents.preallocate(byte_count, allows_overdraft));
    unused.push_back(extent);
    co_return Status();
  };
  Status status = co_await reserve_space(size.hole_bytes, /*allows_overdraft=*/false);
  if (status.ok()) status = co_await reserve_space(size.allocated_bytes, /*allows_overdraft=*/true);
  if (status.ok()) {
    if (!unused.empty()) replacements_.push_back(finished);
    status = co_await writer_.run_zeroing(
        inode, range, checked_mode,
        replace_contents(inode, range, minimum_size, size.hole_bytes, unused, required));
  }
  context_.extents.discard(unused);
  co_return required ? Status() : status;
}

// A hole ends the preallocations of its own record, so they follow in a second one, under the same pin.
Task<Status> Preallocator::replace_contents(InodeReference inode, Range range, uint64_t minimum_size,
                                            uint64_t max_hole_bytes, UnusedExtents& unused,
                                            std::optional<ReplacementSize>& required) {
  co_await flusher_.flush(inode);
  CO_ASSIGN_OR_RETURN(const Replacement replacement, co_await plan_replacement(inode, range));
  const uint64_t byte_count = replacement.ranges.get_total_length();
  if (replacement.hole_bytes > max_hole_bytes || byte_count > count_unused_bytes(unused)) {
    required = ReplacementSize{replacement.hole_bytes, byte_count - replacement.hole_bytes};
    co_return make_error(EAGAIN);
  }
  const std::vector<Range> parts = replacement.ranges.get_ranges();
  CO_RETURN_IF_ERROR(co_await writer_.log_hole(inode, range, minimum_size, parts));
  CO_RETURN_IF_ERROR(co_await admission_.admit_write(inode));
  MappingMessages holes;
  for (const Range part : parts) Mapping{.range = part}.serialize(*holes.Add());
  co_await log_preallocations(inode, range, assign_space(holes, unused));
  co_return Status();
}

// Only the largest preallocated holes are kept, which bounds the size of the records.
Task<Result<Preallocator::Replacement>> Preallocator::plan_replacement(InodeReference inode, Range range) {
  Replacement replacement;
  RangeSet preallocated_holes;
  for (Range remainder = range; !remainder.is_empty();) {
    CO_ASSIGN_OR_RETURN(const auto allocation, co_await fetch_allocation(context_, *inode, remainder));
    CO_RETURN_IF_ERROR(co_await context_.check_deadline());
    remainder.begin = allocation.end();
    for (const proto::FileMapping& hole : allocation.unallocated_ranges())
      replacement.hole_bytes += hole.length();
    for (const proto::FileMapping& part : allocation.preallocated_ranges())
      preallocated_holes.insert(Mapping::parse(part).range);
  }
  // Inline data does not end a preallocation.
  for (Range remainder = range; !remainder.is_empty() && preallocated_holes.overlaps(remainder);) {
    CO_ASSIGN_OR_RETURN(const auto map, co_await fetch_committed_map(context_, *inode, remainder));
    CO_RETURN_IF_ERROR(co_await context_.check_deadline());
    remainder.begin = map.end();
    for (const proto::FileMapping& mapping : map.mappings())
      preallocated_holes.erase(Mapping::parse(mapping).range);
  }
  std::vector<Range> kept_ranges = preallocated_holes.get_ranges();
  std::ranges::sort(kept_ranges, std::greater(), &Range::get_length);
  kept_ranges.resize(std::min<size_t>(kept_ranges.size(), kMaxUnallocatedRangeCount - 1));
  replacement.ranges.insert(range);
  for (const Range kept_range : kept_ranges) replacement.ranges.erase(kept_range);
  co_return replacement;
}

// At a negative balance, any reservation makes the leader free and compact the replaced extents.
Task<> Preallocator::reclaim_overdraft() {
  const Result<space::Extent> extent = co_await context_.extents.preallocate(1);
  if (extent.ok()) context_.extents.discard(std::array{*extent});
}

Task<Result<block::MetadataReservation>> Preallocator::reserve_metadata(const CachedInode& inode) {
  return admission_.reserve_for_write(block::MetadataUse::kGrowth, inode.id, kMaxStepSize);
}

Task<> Preallocator::log_preallocations(InodeReference inode, Range range,
                                        std::vector<Mapping> preallocations) {
  if (preallocations.empty()) co_return;
  proto::WriteRecord record;
  serialize_mappings(preallocations, *record.mutable_preallocations());
  co_await writer_.log_record(inode, range, std::move(record));
  co_await flusher_.flush(inode);
}

}  // namespace gyrefs::fs
