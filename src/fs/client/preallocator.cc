#include "fs/client/preallocator.h"

#include "fs/client/metanode_client.h"

namespace gyrefs::fs {
namespace {

// Upper bound of the bytes of the entries for one reply of the metanode.
constexpr uint64_t kMaxStepSize = kMaxUnallocatedRangeCount * 64;

}  // namespace

// No token is held while the space is reserved (I6), so the holes may change between the count and the
// record.
Task<Status> Preallocator::preallocate(InodeReference inode, Range range) {
  CO_ASSIGN_OR_RETURN(uint64_t missing_bytes, co_await count_unallocated_bytes(inode, range));
  while (missing_bytes > 0) {
    Result<space::Extent> unused = co_await context_.extents.preallocate(missing_bytes);
    if (!unused.ok()) {
      // Another node may have taken the space for the same range.
      const uint64_t refused_bytes = missing_bytes;
      CO_ASSIGN_OR_RETURN(missing_bytes, co_await count_unallocated_bytes(inode, range));
      if (missing_bytes >= refused_bytes) co_return unused.status();
      continue;
    }
    missing_bytes = 0;
    StepFunction assign_space = [&](Range /*step*/, const proto::GetAllocationReply& allocation) {
      std::vector<Mapping> preallocations;
      for (const proto::FileMapping& hole : allocation.unallocated_ranges()) {
        const space::Extent part{unused->region, unused->offset, std::min(hole.length(), unused->length)};
        if (part.length > 0) preallocations.push_back(map_extents(hole.offset(), {part}).front());
        unused->offset += part.length;
        unused->length -= part.length;
        missing_bytes += hole.length() - part.length;
      }
      return preallocations;
    };
    const Status status =
        co_await run_steps(inode, range, block::MetadataUse::kGrowth, std::move(assign_space));
    context_.extents.discard(std::array{*unused});
    if (!status.ok()) co_return status;
  }
  co_return Status();
}

Task<Status> Preallocator::deallocate(InodeReference inode, Range range) {
  if (!co_await check_preallocation(context_, inode, range)) co_return Status();
  co_return co_await run_steps(inode, range, block::MetadataUse::kDeallocation,
                               [](Range step, const proto::GetAllocationReply& /*allocation*/) {
                                 return std::vector{Mapping{.range = step}};
                               });
}

Task<Result<uint64_t>> Preallocator::count_unallocated_bytes(InodeReference inode, Range range) {
  uint64_t byte_count = 0;
  StepFunction count_bytes = [&](Range /*step*/, const proto::GetAllocationReply& allocation) {
    for (const proto::FileMapping& hole : allocation.unallocated_ranges()) byte_count += hole.length();
    return std::vector<Mapping>();
  };
  CO_RETURN_IF_ERROR(
      co_await run_steps(std::move(inode), range, block::MetadataUse::kGrowth, std::move(count_bytes)));
  co_return byte_count;
}

Task<Status> Preallocator::run_steps(InodeReference inode, Range range, block::MetadataUse use,
                                     StepFunction run_step) {
  while (!range.is_empty()) {
    CO_ASSIGN_OR_RETURN(const auto reservation,
                        co_await context_.metadata_admission.reserve_for_write(use, inode->id, kMaxStepSize));
    CO_ASSIGN_OR_RETURN(const token::TokenPin pin, co_await writer_.pin_for_logging(inode, range));
    co_await flusher_.flush(inode);
    CO_ASSIGN_OR_RETURN(const auto allocation, co_await fetch_allocation(context_, *inode, range));
    const Range step{std::exchange(range.begin, allocation.end()), allocation.end()};
    CO_RETURN_IF_ERROR(co_await context_.check_deadline());
    const std::vector<Mapping> preallocations = run_step(step, allocation);
    if (preallocations.empty()) continue;
    proto::WriteRecord record;
    serialize_mappings(preallocations, *record.mutable_preallocations());
    co_await writer_.log_record(inode, step, std::move(record));
    co_await flusher_.flush(inode);
  }
  co_return Status();
}

}  // namespace gyrefs::fs
